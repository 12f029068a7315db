package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/ops/archive"
	"berth.dev/berth/internal/wire"
)

// unarchivedAtOnce is how many states are read from an archive side by side.
const unarchivedAtOnce = 32

// Rewind says which actors to put back, and as of when.
type Rewind struct {
	Choice
	At uint64
	// Undo has each go back instead to how it stood just before a restore first changed it after that time.
	Undo bool
	// WrittenBy, unless it is nil, leaves out the actors that no host of that version has written since.
	WrittenBy *uint64
	DryRun    bool
	Pace      Pace
	AsNew     AsNew
	// Confirm is asked before anything is changed, and is told what would be.
	Confirm     func(plan string) error
	ProgressBar bool
}

// Rewound counts what became of the chosen keys, or with DryRun what would.
type Rewound struct {
	At        time.Time `json:"at"`
	DryRun    bool      `json:"dry_run,omitempty"`
	Restored  int       `json:"restored"`
	Recreated int       `json:"recreated"`
	// Destroyed counts the actors that the restores which are undone had made.
	Destroyed int `json:"destroyed,omitempty"`
	Unchanged int `json:"unchanged"`
	// MadeSince counts the keys that had no actor then. They are left alone.
	MadeSince int      `json:"made_since"`
	Failed    int      `json:"failed"`
	Gaps      []string `json:"gaps,omitempty"`
	// Undo is the time with which this restore is undone.
	Undo time.Time `json:"undo,omitzero"`
}

// rewinder is one such restore.
type rewinder struct {
	*Session
	Rewind
	archives []archive.Archive
	moment   *archive.Moment
	here     *wire.BackedUp
	cluster  status.Status

	outcome                      Rewound
	overwrite, recreate, destroy []*target
}

// target is a key that had an actor at the time, or that a restore which is undone may have changed.
type target struct {
	state *archive.State
	// written says that the chosen version has written it since, as far as the archive knows.
	written bool
	now     *wire.Change
}

func (t *target) lives() bool    { return t.now != nil && !t.now.Destroyed }
func (t *target) idThen() string { return t.state.Id }
func (t *target) idNow() string  { return t.now.Id }

// Rewind puts actors back as they were at a time. It reads all of their states before it changes any, and archives the state
// that it replaces (replace.go). An actor that exists is overwritten, and any other is imported.
func (s *Session) Rewind(ctx context.Context, archives []archive.Archive, options Rewind) error {
	r := &rewinder{Session: s, Rewind: options, archives: archives, outcome: Rewound{At: archive.Time(options.At), DryRun: options.DryRun}}
	began := time.Now()
	if err := r.plan(ctx); err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	var err error
	if r.DryRun {
		r.list()
	} else if len(r.overwrite)+len(r.recreate)+len(r.destroy) > 0 {
		if err = r.carryOut(ctx); err != nil && !errors.Is(err, errUnfinished) {
			return fmt.Errorf("nothing was restored: %w", err)
		}
	}
	o, heading, would := r.outcome, fmt.Sprintf("In %.1f s", time.Since(began).Seconds()), ""
	if r.DryRun {
		heading, would = "Nothing was changed", "would be "
	}
	if err == nil && o.Failed > 0 {
		err = fmt.Errorf("%d actors cannot be restored, and it is safe to run the restore again", o.Failed)
	}
	if r.Undo {
		return errors.Join(err, s.report(o, `%s. As before the restores since %s:
%8d %sput back
%8d %smade again, under new IDs
%8d %sdestroyed, since those restores made them
%8d had not been changed by those, or are back already
%8d failed`, heading, o.At.Format(archive.TimeFormat), o.Restored, would, o.Recreated, would, o.Destroyed, would, o.Unchanged, o.Failed))
	}
	return errors.Join(err, s.report(o, `%s. As of %s:
%8d %sput back
%8d %smade again, under new IDs
%8d have not changed since
%8d had no actor then, and are left alone
%8d failed`, heading, o.At.Format(archive.TimeFormat), o.Restored, would, o.Recreated, would, o.Unchanged, o.MadeSince, o.Failed))
}

var errUnfinished = errors.New("the restore is unfinished, and it is safe to run it again")

func (r *rewinder) fail(key, reason string) {
	r.outcome.Failed++
	r.nameFailure(key, reason)
}

// plan finds out what to do with each key.
func (r *rewinder) plan(ctx context.Context) (err error) {
	if r.moment, err = openMoment(ctx, r.archives, r.At); err != nil {
		return err
	}
	if !r.moment.Begun() {
		return fmt.Errorf("the archive has no whole pass from before %s", r.outcome.At.Format(archive.TimeFormat))
	}
	if r.here, err = archive.Terms(ctx, r.asking()); err != nil {
		return err
	}
	if r.cluster, err = r.Cluster(ctx); err != nil {
		return err
	}
	if r.Undo && r.foreign() {
		return errors.New("only a restore from the cluster's own archive can be undone")
	}
	r.outcome.Gaps = r.moment.Gaps(time.Now(), r.concerns)
	for _, d := range r.cluster.Datacenters {
		if !r.foreign() && r.moment.PlaceOf(d.Name) == nil {
			r.outcome.Gaps = append(r.outcome.Gaps, fmt.Sprintf("%s has no archive here, so its actors are left out", d.Name))
		}
	}
	r.nameGaps(r.outcome.Gaps...)
	find := r.targets
	if r.Undo {
		find = r.targetsOfUndo
	}
	targets, err := find(ctx)
	if err != nil {
		return err
	}
	keys := slices.Sorted(maps.Keys(targets))
	present, err := archive.LookUp(ctx, r.asking(), r.here, keys)
	if err != nil {
		return err
	}
	for _, key := range keys {
		targets[key].now = present[key]
		r.decide(key, targets[key])
	}
	return nil
}

// foreign reports whether the actors are to be made as those of another cluster are, and none is to be overwritten.
func (r *rewinder) foreign() bool { return r.AsNew.Always || r.moment.Cluster != r.here.Cluster }

func (r *rewinder) targets(ctx context.Context) (map[string]*target, error) {
	var mu sync.Mutex
	targets, seen := map[string]*target{}, false
	err := r.each(ctx, r.moment.Reader, func(key string, h archive.History) error {
		state := r.moment.Choose(h)
		written := r.WrittenBy == nil || r.moment.WrittenBy(*r.WrittenBy, h)
		mu.Lock()
		defer mu.Unlock()
		if seen = true; state != nil && state.Kind != wire.ArchiveRecord_DESTROYED {
			targets[key] = &target{state: state, written: written}
		} else if last := h.InOrder(); written && last[len(last)-1].Kind != wire.ArchiveRecord_DESTROYED {
			r.outcome.MadeSince++
		}
		return nil
	})
	if err == nil && !seen {
		err = notFound("the archive has no such actor")
	}
	return targets, err
}

func (r *rewinder) targetsOfUndo(ctx context.Context) (map[string]*target, error) {
	var mu sync.Mutex
	targets := map[string]*target{}
	err := r.each(ctx, r.moment.OfRestores(), func(key string, h archive.History) error {
		if state := r.moment.BeforeRestores(h); state != nil {
			mu.Lock()
			defer mu.Unlock()
			targets[key] = &target{state: state, written: true}
		}
		return nil
	})
	if err == nil && len(targets) == 0 {
		err = notFound("the archive has no restore of such an actor since then")
	}
	return targets, err
}

func (r *rewinder) decide(key string, t *target) {
	lives := t.lives()
	switch {
	case !t.written && (!lives || r.foreign() || t.now.HostVersion != *r.WrittenBy):
	case r.Undo && t.state.Untouched(t.now):
		r.outcome.Unchanged++
	case t.state.Kind == wire.ArchiveRecord_DESTROYED:
		r.destroy = append(r.destroy, t)
	case t.state.Gap != "":
		r.fail(key, "the archive has a gap: "+t.state.Gap)
	case !lives || r.foreign():
		r.recreate = append(r.recreate, t)
	case t.now.Orphan:
		r.fail(key, "its home has been lost, so first restore it without --at")
	case t.state.StillIs(t.now):
		r.outcome.Unchanged++
	default:
		r.overwrite = append(r.overwrite, t)
	}
}

func (r *rewinder) list() {
	for _, t := range r.overwrite {
		fmt.Fprintf(r.Notes, "put back: %q\n", t.state.Key)
	}
	for _, t := range r.recreate {
		fmt.Fprintf(r.Notes, "make again: %q\n", t.state.Key)
	}
	for _, t := range r.destroy {
		fmt.Fprintf(r.Notes, "destroy: %q\n", t.state.Key)
	}
	r.outcome.Restored, r.outcome.Recreated, r.outcome.Destroyed = len(r.overwrite), len(r.recreate), len(r.destroy)
}

// carryOut returns errUnfinished if it fails after it may have changed an actor.
func (r *rewinder) carryOut(ctx context.Context) error {
	at := r.outcome.At.Format(archive.TimeFormat)
	plan := fmt.Sprintf("This puts %d actors back as they were at %s, and makes %d anew.", len(r.overwrite), at, len(r.recreate))
	if r.Undo {
		plan = fmt.Sprintf("This undoes the restores since %s: it puts %d actors back, makes %d anew, and destroys %d.", at, len(r.overwrite), len(r.recreate), len(r.destroy))
	}
	if err := r.Confirm(plan + " Their alarms will ring again."); err != nil {
		return err
	}
	overwrites, imports := newUnarchived(r.moment.Reader, false), newUnarchived(r.moment.Reader, true)
	defer overwrites.close()
	defer imports.close()
	toImport, err := r.read(ctx, imports, r.recreate, (*target).idThen, r.newBar("Reading", len(r.recreate)))
	if err != nil {
		return err
	}
	toOverwrite, err := r.read(ctx, overwrites, r.overwrite, (*target).idNow, r.newBar("Reading", len(r.overwrite)))
	if err != nil {
		return err
	}
	preserved, err := r.prepareUndo(ctx)
	if err != nil {
		return fmt.Errorf("the present states could not be archived first: %w", err)
	}
	// Imports go first, or an alarm that is put back could call a destroyed actor's key, and so create an empty one.
	if err = r.importFiles(ctx, toImport); err == nil {
		err = r.replace(ctx, toOverwrite, preserved)
	}
	if err == nil {
		err = r.destroyMade(ctx)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errUnfinished, err)
	}
	return nil
}

// read takes states from the archive, in about the order in which they lie there.
func (r *rewinder) read(ctx context.Context, into *unarchived, targets []*target, idOf func(*target) string, bar *bar) (backups, error) {
	slices.SortFunc(targets, func(a, b *target) int {
		x, y := a.state.Content, b.state.Content
		return cmp.Or(cmp.Compare(x.GetNonce(), y.GetNonce()), cmp.Compare(x.GetOffset(), y.GetOffset()))
	})
	defer bar.end()
	group, ctx := errgroup.WithContext(ctx)
	for some := range slices.Chunk(targets, len(targets)/unarchivedAtOnce+1) {
		group.Go(func() error {
			for _, t := range some {
				if err := cmp.Or(ctx.Err(), into.add(t.state, idOf(t))); err != nil {
					return err
				}
				bar.add(1)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return into.end()
}

// homeFor returns where an actor is made again, or "" for the node's datacenter.
func (r *rewinder) homeFor(old string) string {
	if d := r.cluster.Named(old); r.AsNew.Homes[old] == "" && !r.foreign() && d.Evacuation == nil && (d.State == status.OK || d.State == status.Degraded) {
		return old
	}
	return r.AsNew.Homes[old]
}

func (r *rewinder) importFiles(ctx context.Context, files backups) error {
	if len(files) == 0 {
		return nil
	}
	m, err := r.newImporter(ctx, r.Pace)
	if err != nil {
		return err
	}
	m.again, m.bar = !r.foreign(), r.newBar("Making again", len(r.recreate))
	defer m.bar.end()
	m.homeFor = r.homeFor
	err = m.importNewest(ctx, files, r.AsNew.SkipFailed)
	o := m.outcome
	r.outcome.Recreated, r.outcome.Unchanged = o.Restored, r.outcome.Unchanged+o.RestoredBefore+o.Destroyed
	r.outcome.Failed += o.Failed + o.Taken
	return err
}

// destroyMade ends the actors that the restores which are undone have made. It archives them first, as late as it can.
func (r *rewinder) destroyMade(ctx context.Context) error {
	bar := r.newBar("Destroying", len(r.destroy))
	defer bar.end()
	for some := range slices.Chunk(r.destroy, maxClaimed) {
		preserved, err := r.preserve(ctx, some, nil)
		if err != nil {
			return err
		}
		var group errgroup.Group
		group.SetLimit(MaxOffers)
		failures := make([]error, len(some))
		for i, t := range some {
			if failures[i] = errMoved; preserved.States[t.state.Key] != nil {
				group.Go(func() error {
					namespace, name, key := wire.SplitKey(t.state.Key)
					_, _, failures[i] = r.act(ctx, Action{Actor: Actor{namespace, name, key}, ID: t.now.Id}, http.MethodDelete, "", nil)
					return ctx.Err()
				})
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for i, t := range some {
			if _, named := preserved.Unread[t.state.Key]; failures[i] == nil {
				r.outcome.Destroyed++
			} else if !named {
				r.fail(t.state.Key, "it could not be destroyed: "+failures[i].Error())
			}
		}
		bar.add(len(some))
	}
	return nil
}

var errMoved = errors.New("it has moved meanwhile")

func (r *rewinder) newBar(label string, total int) *bar {
	if !r.ProgressBar || total == 0 {
		return nil
	}
	b := &bar{out: r.Notes, label: label, total: total}
	b.add(0)
	return b
}
