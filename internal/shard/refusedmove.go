package shard

import (
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/home"
	"berth.dev/berth/internal/wire"
)

// A repeated move that finds a disk full may have an earlier attempt on its way, which could arrive once there is room.
// But each attempt names the version that it moves. So the home first gives the actor its next version where it is, and then
// none of them can do anything. Unlike a fence, that is on a majority, and holds up no other move.

// refuseChange answers a change of b that has failed.
func (a *ask) refuseChange(b *wire.Binding, err *wire.Error) {
	refuse := func() { a.tell(directory.Result{Err: err}) }
	if a.Op != wire.Op_MOVE || !a.Repeat || err.Code != wire.CodeDiskFull || a.Home == b.Home || a.l.dir.Binding(a.Key).GetVersion() != b.Version {
		refuse()
		return
	}
	token := a.l.t.Random() | 1
	decided := func(r directory.Result) {
		if r.Binding.GetVersion() == b.Version {
			refuse()
		} else if r.Binding.GetVersion() == b.Version+1 && r.Binding.Token == token {
			a.l.t.Note("ended the doubt of a refused move")
			a.tell(directory.Result{Err: &wire.Error{Code: err.Code, Detail: err.Detail, EndsDoubt: true}})
		} else {
			a.change(r) // the next version may be an earlier attempt's work
		}
	}
	a.l.home.Change(home.Change{
		Op: wire.Op_MOVE, Binding: b, Target: b.Home, Token: token, Fresh: true, NewVersion: true,
		Failed: func(*wire.Error) { refuse() }, Done: func(uint64) { refuse() },
		Retry: func() { a.query(directory.Routable, decided) }, Expires: a.expires,
	})
}
