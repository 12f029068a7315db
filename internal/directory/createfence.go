package directory

import (
	"time"

	"berth.dev/berth/internal/clock"
	"berth.dev/berth/internal/wire"
)

// A repeated create that finds the disk full may have an earlier attempt on its way, which could arrive once there is room.
// So before the shard says that none has created or will, it fences the key: no get-or-create makes its actor while any attempt
// can live. No other datacenter knows of that, so a client that has tried another must stay in doubt.
//
// A full disk has no room for the keys. They stay in memory, and Progress says only when the last fence ends. A later leader
// fences every key until then. Times are ages of the shard, so that a change of leader does not start them again.

// maxCreateFences is how many keys are told apart. Beyond that, every key is fenced.
const maxCreateFences = 4 << 10

// createLife is how long after a request began an attempt at it may still make a claim. A deadline may not count the time
// that its frame took, so the attempt may be held up on its way to a gateway, on its way here, and in a read.
var createLife = clock.Outlast(wire.MaxTimeout + 3*wire.MaxFrameAge)

type createFences struct {
	until    map[uint64]time.Duration // by the hash of the key
	allUntil time.Duration
}

func (d *Directory) loadCreateFences() {
	d.fences.allUntil = time.Duration(d.t.Progress.CreatesFencedUntil)
}

// needNoFence lets a call's query through, since that is no attempt at a get-or-create.
func (d *Directory) needNoFence(q *Query) *wire.Error {
	if f := &d.fences; q.Need != Routable && d.t.Age() < max(f.allUntil, f.until[wire.HashKey(q.Key)]) {
		return wire.Errorf(wire.CodeDiskFull, "a disk of the key's shard was full a moment ago, and creates resume within about %.0f s", createLife.Seconds())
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
	f, until := &d.fences, d.t.Age()+createLife
	saved := time.Duration(d.t.Progress.CreatesFencedUntil)
	if len(f.until) >= maxCreateFences && d.t.Age() < saved {
		f.allUntil = until
	}
	if f.until == nil || len(f.until) >= maxCreateFences || d.t.Age() >= saved {
		f.until = map[uint64]time.Duration{}
	}
	f.until[wire.HashKey(key)] = until
	if saved < until {
		d.t.Progress.CreatesFencedUntil = int64(until + time.Second) // so that a flood of refusals writes only once a second
		d.t.SaveProgress()
	}
}
