package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	// History expires in steps of this part of what is kept, since each step copies the states that have not changed.
	expirySteps = 8
	// longestGrace is how long a reader may take before what it reads can be removed.
	longestGrace = time.Hour
)

// Ask has a cluster answer a question. It repeats one for as long as that is worth while.
type Ask func(context.Context, *wire.Backup) (*wire.BackedUp, error)

// Archiver adds to an archive.
type Archiver struct {
	Archive
	Ask Ask
	// Now reads the wall clock.
	Now func() time.Time
	// Every is how often a pass is due, or 0 if there is to be only one.
	Every time.Duration
	// Keep is how far back states can be restored.
	Keep time.Duration

	passing sync.Mutex
	checked atomic.Bool // the place has been found fit
}

// Summary describes a pass.
type Summary struct {
	Datacenter string    `json:"datacenter"`
	Began      time.Time `json:"began"`
	// At is the earliest time as of which all that it stored can be restored.
	At          time.Time `json:"at"`
	Actors      int       `json:"actors"`
	Destroyed   int       `json:"destroyed"`
	StoredBytes int64     `json:"stored_bytes"`
	// ListedShards counts those that had no log of their changes, and so listed all their keys.
	ListedShards int `json:"listed_shards"`
	Failed       int `json:"failed"`
	// Failures has the first few of the actors that it could not read.
	Failures []*wire.Omission `json:"-"`
}

// Time converts a time of the archive's.
func Time(millis uint64) time.Time { return time.UnixMilli(int64(millis)).UTC() }

// Terms asks which cluster and datacenter a node is in, and what may be archived.
func Terms(ctx context.Context, ask Ask) (*wire.BackedUp, error) {
	here, err := ask(ctx, &wire.Backup{Terms: true, From: []byte{0xff}}) // an older leader reads from there, and finds nothing
	if err == nil && here.Terms == nil {
		err = errors.New("the node has a release that cannot be archived: upgrade the cluster, and run `berth upgrade finish`")
	}
	return here, err
}

// open returns every series of the place, and the one of a name, which may be yet to begin.
func (a *Archiver) open(v *vault, here *wire.BackedUp, name string) (all []*series, named *series, err error) {
	if all, err = v.allSeries(); err != nil {
		return nil, nil, err
	}
	for _, s := range all {
		if s.head.Cluster != here.Cluster {
			return nil, nil, fmt.Errorf("%v has the archive of another cluster, %s, so name another place", a.Place, s.head.Cluster)
		}
	}
	if !a.checked.Load() {
		if err := v.needExclusiveCreates(); err != nil {
			return nil, nil, err
		}
		a.checked.Store(true)
	}
	if i := slices.IndexFunc(all, func(s *series) bool { return s.head.Series == name }); i >= 0 {
		return all, all[i], nil
	}
	if named, err = v.series(name); err != nil {
		return nil, nil, err
	} else if named.head.Seq > 0 {
		return nil, nil, ErrOvertaken
	}
	named.head.Cluster, named.head.Shards = here.Cluster, here.Shards
	return append(all, named), named, nil
}

// Pass stores the actors of the node's datacenter that have changed since the last. It first erases, from every series of the place,
// the namespaces that may not be there.
func (a *Archiver) Pass(ctx context.Context) (*Summary, error) {
	a.passing.Lock()
	defer a.passing.Unlock()
	here, err := Terms(ctx, a.Ask)
	if err != nil {
		return nil, err
	}
	v := a.vault(ctx)
	all, own, err := a.open(v, here, mainPrefix+here.Datacenter)
	if err != nil {
		return nil, err
	}
	for _, s := range all {
		if err := s.obey(here.Terms, wire.Millis(a.Now())); err != nil && (s == own || !errors.Is(err, ErrOvertaken)) {
			return nil, err
		}
	}
	p := a.newPass(own, here)
	if err := p.whole(); err != nil {
		return nil, err
	}
	// If the report is lost, the status shows the archive as older than it is until the next.
	report := &wire.ArchiveReport{Began: p.began, EveryMs: uint64(a.Every.Milliseconds()), Unread: uint64(p.summary.Failed)}
	_, _ = a.Ask(ctx, &wire.Backup{Datacenter: here.Datacenter, Archived: report})
	return &p.summary, nil
}

// Tidy folds the series of the node's datacenter, and those of restores. It removes what has expired or is not needed.
// It may run beside Pass.
func (a *Archiver) Tidy(ctx context.Context) error {
	here, err := Terms(ctx, a.Ask)
	if err != nil {
		return err
	}
	all, own, err := a.open(a.vault(ctx), here, mainPrefix+here.Datacenter)
	if err != nil {
		return err
	}
	now := min(wire.Millis(a.Now()), here.Terms.Now) // so one clock that has jumped ahead erases nothing
	keep := uint64(a.Keep.Milliseconds())
	horizon := now - min(now, keep)
	horizon -= horizon % max(1, keep/expirySteps)
	for _, s := range all {
		if s.head.Seq == 0 || s != own && !s.isUndo() {
			continue
		}
		if err := s.fold(horizon, &a.passing); err != nil && !errors.Is(err, ErrOvertaken) { // the rival folds it, or else the next pass
			return err
		}
		if err := s.sweep(a.Now(), min(longestGrace, a.Keep/expirySteps)); err != nil {
			return err
		}
	}
	return nil
}
