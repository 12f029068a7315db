package directory

import (
	"crypto/sha256"
	"slices"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A repeated create that finds the disk full may have an earlier attempt on its way, which could arrive once there is room.
// So before the shard says that none has created or will, it fences the key: no get-or-create makes its actor while any attempt
// can live. No other datacenter knows of that, so a client that has tried another must stay in doubt.
//
// Each fence is a small record in the store's reserve, and stops only its own key. Its end is an age of the shard, so that a
// change of leader does not start it again.
//
// Disks that go back lose those records, perhaps with no witness. So a shard that rejoins fences every key, but with a fence that
// can be passed by naming its number. Only whoever still waits for a request's answer does that, and so has not been told "no".

// maxCreateFences bounds the room that they take. Beyond it a repeat stays in doubt: a fence for many keys at once would let
// one caller stop the creates of others.
const maxCreateFences = 1 << 10

// fencePrefix starts the keys of fences in lead.Progress.
const fencePrefix = "fence/"

// everyKey is the name of the fence that follows a rejoin. No fenceName is so short.
const everyKey = "*"

// createLife is how long after a request began an attempt at it may still make a claim. A deadline may not count the time
// that its frame took, so the attempt may be held up on its way to a gateway, on its way here, and in a read.
var createLife = clock.Outlast(wire.MaxTimeout + 3*wire.MaxFrameAge)

// fenceName is short, and unlike wire.HashKey, nobody can make up a key that has another's.
func fenceName(key string) string {
	sum := sha256.Sum256([]byte(key))
	return string(sum[:16])
}

// createFences is a shard's fences.
type createFences struct {
	d     *Directory
	t     *lead.Term
	until map[string]time.Duration // the age at which each ends, by fenceName
}

func loadCreateFences(d *Directory) *createFences {
	f := &createFences{d: d, t: d.t, until: map[string]time.Duration{}}
	f.t.Scan(lead.Progress, fencePrefix, nil, func(name, until []byte) bool {
		f.until[string(name)] = time.Duration(lead.ParseNumber(until))
		return true
	})
	f.dropEnded()
	return f
}

func (f *createFences) dropEnded() {
	var ended []string
	for name, until := range f.until {
		if until <= f.t.Age() {
			ended = append(ended, name)
		}
	}
	slices.Sort(ended)
	for _, name := range ended {
		delete(f.until, name)
		f.t.Delete(lead.Progress, fencePrefix+name)
	}
}

// needNone lets a call's query through, since that is no attempt at a get-or-create.
func (f *createFences) needNone(q *Query) *wire.Error {
	if q.Need != Routable && len(f.until) > 0 && f.t.Age() < f.until[fenceName(q.Key)] {
		return wire.Errorf(wire.CodeDiskFull, "a disk of the key's shard was full a moment ago, and creates of this key resume within about %.0f s", createLife.Seconds())
	}
	return nil
}

// fenceEveryKey is part of the end of a rejoin.
func (f *createFences) fenceEveryKey() { f.save(everyKey, f.t.Age()+createLife) }

// RejoinFence returns the number with which hosts fence every call for as long, or 0. The disks may have lost the receipt of
// a call that was answered, and another attempt at it must not run. It is small enough to be added to any other fence.
func (d *Directory) RejoinFence() uint64 {
	if d.t.Age() >= d.fences.until[everyKey] {
		return 0
	}
	return d.own().Nonce >> 3
}

// needPassed refuses an attempt at a get-or-create that may be from before the last rejoin. The number is the nonce
// of the present life. The life itself would not do, since disks that go back may take the same one again.
func (f *createFences) needPassed(q *Query) *wire.Error {
	if q.Need == Routable || q.Import != nil || q.Fence == f.d.own().Nonce || f.t.Age() >= f.until[everyKey] {
		return nil
	}
	return &wire.Error{Code: wire.CodeUnavailable, Detail: "the key's shard has just rejoined", Fence: f.d.own().Nonce}
}

// refuse fails a query for a key that has no actor and no version in flight.
//
// Only a disk that is full now starts a fence, or repeats that met one could keep it up for ever. And if the key's last
// actor has only just ended, an earlier attempt may have created it.
func (f *createFences) refuse(q *Query, record *wire.Record, err *wire.Error) {
	full := err.Code == wire.CodeDiskFull && f.t.DiskSpace().RefusesGrowth()
	if !q.Repeat || !full || time.Duration(f.d.Since(record.VacatedAt))*time.Millisecond < createLife || !f.fence(q.Key) {
		q.fail(err)
		return
	}
	f.t.Note("fenced a key against creates")
	err.EndsDoubt = true
	f.t.Confirm(func() { q.Done(Result{Err: err}) }) // a leader that has been deposed can fence nothing
}

// fence reports false if there are too many fences for one more.
func (f *createFences) fence(key string) bool {
	name, until := fenceName(key), f.t.Age()+createLife
	if f.until[name] >= until {
		return true
	}
	if len(f.until) >= maxCreateFences {
		f.dropEnded()
	}
	if _, renewed := f.until[name]; !renewed && len(f.until) >= maxCreateFences {
		return false
	}
	f.save(name, until+time.Second) // so that a flood of refusals writes only once a second
	return true
}

func (f *createFences) save(name string, until time.Duration) {
	f.until[name] = until
	f.t.PutValue(lead.Progress, fencePrefix+name, []byte(lead.Number(uint64(until))))
}
