package directory

import (
	"time"

	"berth.dev/berth/internal/clock"
	"berth.dev/berth/internal/timer"
	"berth.dev/berth/internal/wire"
)

// A repeated create that finds the disk full may have an earlier attempt on its way, which could arrive once there is room.
// So before the shard says that none has created or will, it fences the key: it creates no actor for it while any attempt
// can live. All of a request's attempts come to one datacenter, so no other need know.
//
// A full disk has no room for the keys. They stay in memory, and Progress says only that there are some. A leader that
// finds that fences every key.

// maxCreateFences is how many keys are told apart. Beyond that, every key is fenced.
const maxCreateFences = 4 << 10

// createLife is how long after a request began an attempt at it may still make a claim.
var createLife = clock.Outlast(wire.MaxTimeout + wire.MaxFrameAge)

type createFences struct {
	until    map[uint64]time.Duration // by the hash of the key
	allUntil time.Duration
	lift     timer.Timer // when the last is over
}

func (d *Directory) loadCreateFences() {
	f := &d.fences
	f.lift.Fire = func() {
		f.until, d.t.Progress.CreatesFenced = nil, false
		d.t.SaveProgress()
	}
	if d.t.Progress.CreatesFenced {
		f.allUntil = d.t.Now + createLife
		d.t.Timers.Set(&f.lift, f.allUntil)
	}
}

func (d *Directory) needNoFence(key string) *wire.Error {
	if f := &d.fences; d.t.Progress.CreatesFenced && d.t.Now < max(f.allUntil, f.until[wire.HashKey(key)]) {
		return wire.Errorf(wire.CodeDiskFull, "a disk of the key's shard was full a moment ago, and creates resume within %.0f s", createLife.Seconds())
	}
	return nil
}

// refuseCreate fails a query for a key that has no actor and no version in flight.
//
// Only a disk that is full now starts a fence, or repeats that met one could keep it up for ever. And if the key's last
// actor has only just ended, an earlier attempt may have created it.
func (d *Directory) refuseCreate(q *Query, record *wire.Record, err *wire.Error) {
	full := err.Code == wire.CodeDiskFull && d.t.DiskSpace().RefusesGrowth()
	if !q.Repeat || !full || time.Duration(d.Since(record.VacatedAt))*time.Millisecond < createLife {
		q.fail(err)
		return
	}
	d.t.Note("fenced a key against creates")
	d.fenceCreates(q.Key)
	err.EndsDoubt = true
	d.t.Confirm(func() { q.Done(Result{Err: err}) }) // a leader that has been deposed can fence nothing
}

func (d *Directory) fenceCreates(key string) {
	f, until := &d.fences, d.t.Now+createLife
	if len(f.until) >= maxCreateFences {
		f.until, f.allUntil = nil, until
	}
	if f.until == nil {
		f.until = map[uint64]time.Duration{}
	}
	f.until[wire.HashKey(key)] = until
	d.t.Timers.Set(&f.lift, until)
	if !d.t.Progress.CreatesFenced {
		d.t.Progress.CreatesFenced = true
		d.t.SaveProgress()
	}
}
