package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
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
	Unchanged int       `json:"unchanged"`
	// MadeSince counts the keys that had no actor then. They are left alone.
	MadeSince int      `json:"made_since"`
	Failed    int      `json:"failed"`
	Gaps      []string `json:"gaps,omitempty"`
	// UndoAt is the time as of which the archive has what was overwritten.
	UndoAt time.Time `json:"undo_at,omitzero"`
}

// rewinder is one such restore.
type rewinder struct {
	*Session
	Rewind
	archives []archive.Archive
	moment   *archive.Moment
	here     *wire.BackedUp
	cluster  status.Status

	outcome             Rewound
	overwrite, recreate []*target
}

// target is a key that had an actor at the time.
type target struct {
	state *archive.State
	// written says that the chosen version has written it since, as far as the archive knows.
	written bool
	now     *wire.Change
}

// Rewind puts actors back as they were at a time. It reads all of their states, and archives those that they have now, before it
// changes any. An actor that exists is overwritten, and any other is imported.
func (s *Session) Rewind(ctx context.Context, archives []archive.Archive, options Rewind) error {
	r := &rewinder{Session: s, Rewind: options, archives: archives, outcome: Rewound{At: archive.Time(options.At), DryRun: options.DryRun}}
	began := time.Now()
	if err := r.plan(ctx); err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	var err error
	if r.DryRun {
		r.list()
	} else if len(r.overwrite)+len(r.recreate) > 0 {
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
	r.outcome.Gaps = r.moment.Gaps(time.Now(), r.concerns)
	for _, d := range r.cluster.Datacenters {
		if !r.foreign() && r.moment.PlaceOf(d.Name) == nil {
			r.outcome.Gaps = append(r.outcome.Gaps, fmt.Sprintf("%s has no archive here, so its actors are left out", d.Name))
		}
	}
	r.nameGaps(r.outcome.Gaps...)
	targets, err := r.targets(ctx)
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

func (r *rewinder) decide(key string, t *target) {
	lives := t.now != nil && !t.now.Destroyed
	switch {
	case !t.written && (!lives || r.foreign() || t.now.HostVersion != *r.WrittenBy):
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
	r.outcome.Restored, r.outcome.Recreated = len(r.overwrite), len(r.recreate)
}

// carryOut returns errUnfinished if it fails after it may have changed an actor.
func (r *rewinder) carryOut(ctx context.Context) error {
	err := r.Confirm(fmt.Sprintf("This puts %d actors back as they were at %s, and makes %d anew. Their alarms will ring again.",
		len(r.overwrite), r.outcome.At.Format(archive.TimeFormat), len(r.recreate)))
	if err != nil {
		return err
	}
	overwrites, imports := newUnarchived(r.moment.Reader, false), newUnarchived(r.moment.Reader, true)
	defer overwrites.close()
	defer imports.close()
	toImport, err := r.read(ctx, imports, r.recreate, func(t *target) string { return t.state.Id })
	if err != nil {
		return err
	}
	toOverwrite, err := r.read(ctx, overwrites, r.overwrite, func(t *target) string { return t.now.Id })
	if err != nil {
		return err
	}
	preserved, err := r.preserve(ctx)
	if err != nil {
		return fmt.Errorf("the present states could not be archived first: %w", err)
	}
	// Imports go first, or an alarm that is put back could call a destroyed actor's key, and so create an empty one.
	if err = r.importFiles(ctx, toImport); err == nil {
		err = r.overwriteFrom(ctx, toOverwrite, preserved)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errUnfinished, err)
	}
	return nil
}

// read takes states from the archive, in about the order in which they lie there.
func (r *rewinder) read(ctx context.Context, into *unarchived, targets []*target, idOf func(*target) string) (backups, error) {
	slices.SortFunc(targets, func(a, b *target) int {
		x, y := a.state.Content, b.state.Content
		return cmp.Or(cmp.Compare(x.GetNonce(), y.GetNonce()), cmp.Compare(x.GetOffset(), y.GetOffset()))
	})
	bar := r.newBar("Reading", len(targets))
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

// preserve archives what is about to be overwritten, each actor where its home is archived. It returns the keys for which it has.
func (r *rewinder) preserve(ctx context.Context) (map[string]bool, error) {
	byHome, preserved := map[string][]*target{}, map[string]bool{}
	for _, t := range r.overwrite {
		byHome[t.now.Home] = append(byHome[t.now.Home], t)
	}
	bar := r.newBar("Archiving", len(r.overwrite))
	defer bar.end()
	for home, targets := range byHome {
		var keys []string
		for _, t := range targets {
			keys = append(keys, t.state.Key)
		}
		to := archive.Archive{Place: cmp.Or(r.moment.PlaceOf(home), targets[0].state.Place()), Key: r.archives[0].Key}
		archiver := &archive.Archiver{Archive: to, Ask: r.asking(), Now: time.Now}
		var (
			pass   *archive.Summary
			unread map[string]string
		)
		err := untilFirst(ctx, func() (err error) {
			pass, unread, err = archiver.Preserve(ctx, home, keys)
			return err
		})
		if err != nil && !retryable(err) {
			return nil, err
		}
		for _, key := range keys {
			if reason, failed := unread[key]; err != nil || failed {
				r.fail(key, "its present state could not be archived first: "+cmp.Or(reason, fmt.Sprint(err)))
			} else {
				preserved[key] = false
			}
		}
		if bar.add(len(keys)); err == nil && pass.At.After(r.outcome.UndoAt) {
			r.outcome.UndoAt = pass.At
		}
	}
	if bar.end(); len(preserved) > 0 {
		fmt.Fprintf(r.Notes, "Their present states are archived. To undo this, restore them with --at %s\n", r.outcome.UndoAt.Format(archive.TimeFormat))
	}
	return preserved, nil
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
	m.homeFor = func(old string) string {
		if d := r.cluster.Named(old); r.AsNew.Homes[old] == "" && !r.foreign() && d.Evacuation == nil && (d.State == status.OK || d.State == status.Degraded) {
			return old
		}
		return r.AsNew.Homes[old]
	}
	err = m.importNewest(ctx, files, r.AsNew.SkipFailed)
	o := m.outcome
	r.outcome.Recreated, r.outcome.Unchanged = o.Restored, r.outcome.Unchanged+o.RestoredBefore+o.Destroyed
	r.outcome.Failed += o.Failed + o.Taken
	return err
}

// overwriteFrom is given the keys that it may overwrite, as restorer is.
func (r *rewinder) overwriteFrom(ctx context.Context, files backups, keys map[string]bool) (err error) {
	m := &restorer{Session: r.Session, token: rand.Uint64() | 1, overwrite: keys, failed: map[string]bool{}, bar: r.newBar("Putting back", len(keys))}
	m.outcome.Elsewhere = map[string]int{}
	for i := 0; i < len(files) && err == nil; i++ {
		err = m.run(ctx, files[i], r.Pace)
	}
	m.bar.end()
	r.outcome.Restored, r.outcome.Failed = m.outcome.Restored, r.outcome.Failed+len(m.failed)
	for key, done := range keys {
		if err == nil && !done && !m.failed[key] {
			r.fail(key, "it has been destroyed or restored meanwhile")
		}
	}
	return err
}

func (r *rewinder) newBar(label string, total int) *bar {
	if !r.ProgressBar || total == 0 {
		return nil
	}
	b := &bar{out: r.Notes, label: label, total: total}
	b.add(0)
	return b
}
