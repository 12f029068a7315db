package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/wire"
)

const (
	// MaxOffers is how many bundles are under way at once. Each takes a wide-area round trip to adopt
	// its orphans, and another for each datacenter whose callers have adopted any already.
	// It also bounds the queue that callers find at leaders which cannot keep the pace.
	MaxOffers       = 48
	maxOfferedBytes = 64 << 20
)

// Pace bounds a restore, each second. An orphan costs every datacenter as much as a create does.
type Pace struct{ Megabytes, Actors float64 }

// Outcome counts what a restore did with a backup's actors.
type Outcome struct {
	Backup         Contents `json:"backup"`
	Restored       int      `json:"restored"`
	RestoredBefore int      `json:"restored_before"`
	Intact         int      `json:"intact"`
	Newer          int      `json:"newer"`
	WrittenSince   int      `json:"written_since"`
	Destroyed      int      `json:"destroyed"`
	Failed         int      `json:"failed"`
	// Elsewhere counts, by home, those of Restored that had a home already, and in another datacenter than the node's.
	Elsewhere map[string]int `json:"restored_elsewhere,omitempty"`
}

// Hold sets a hold by hand, or else ends that and releases the actors of every loss so far, or of only one datacenter's.
func (s *Session) Hold(ctx context.Context, on, afresh bool, only string) error {
	path, done := httpapi.ReleasePath, "The losses so far are accepted. Actors that were not restored go on with older state, or with none. One that has none, and no hook for lost state, answers `state_lost`, and lost alarms wake nobody: to end both, run this again with --afresh."
	if afresh {
		done = "The losses so far are accepted. Actors that were not restored go on with older state, or with none, with or without a hook. Each is now woken once, to be told."
	}
	if on {
		path, done = httpapi.HoldPath, "Actors that have older state wait for a restore too, until `berth restore release`. A datacenter that is cut off learns that only after the heal."
	}
	var body []byte
	if !on {
		body, _ = json.Marshal(map[string]any{"datacenter": only, "afresh": afresh}) // these always encode
	}
	if only != "" {
		done = strings.Replace(done, "losses", "losses of "+only, 1)
	}
	if _, _, err := s.do(ctx, request{method: http.MethodPost, path: path, body: body}); err != nil {
		return fmt.Errorf("not done in every shard, so run this again: %w", repeatable(err))
	}
	return s.report(map[string]bool{"hold": on}, "%s", done)
}

// Restore checks the whole of each backup, and only then offers their actors. Orphans go to the node's datacenter.
// The newest file goes first, since an actor serves as soon as it is restored, and a write then shuts a newer file out.
// The actors of another cluster are imported instead.
func (s *Session) Restore(ctx context.Context, paths []string, pace Pace, asNew AsNew) error {
	files, err := s.openAll(paths)
	defer files.close()
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	return s.restoreAll(ctx, files, pace, asNew)
}

func (s *Session) restoreAll(ctx context.Context, files backups, pace Pace, asNew AsNew) error {
	// A node that cannot say which cluster it is in has an older release, or will fail the restore too.
	if here, err := s.identify(ctx); asNew.Always || err == nil && here.Cluster != "" && here.Cluster != files[0].contents.Cluster {
		return s.importAll(ctx, files, pace, asNew)
	}
	if len(asNew.Homes) > 0 {
		return errors.New("nothing was restored: --home is only for a backup of another cluster, or with --as-new")
	}
	turns, err := outdatedLast(files)
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	var failures error
	failed := map[string]bool{}
	for _, f := range turns {
		finished, err := s.restore(ctx, f, pace, nil, failed)
		if failures = errors.Join(failures, err); !finished {
			return failures
		}
	}
	if failures == nil {
		fmt.Fprintln(s.Notes, "Once you have restored every backup that you need, run `berth restore release DATACENTER --afresh` for the datacenter that had the loss.")
	}
	return failures
}

// backups are of one cluster, and the newest is first.
type backups []verified

// openAll returns the files that it has opened, even with an error.
func (s *Session) openAll(paths []string) (files backups, _ error) {
	for _, path := range paths {
		file, contents, err := s.openVerified(path)
		if err != nil {
			return files, fmt.Errorf("%s: %w", path, err)
		}
		files = append(files, verified{File: file, contents: contents})
		if contents.Cluster != files[0].contents.Cluster {
			return files, fmt.Errorf("%s and %s are of different clusters", paths[0], path)
		}
	}
	slices.SortStableFunc(files, func(a, b verified) int { return b.contents.Taken.Compare(a.contents.Taken) })
	return files, nil
}

func (files backups) close() {
	for _, f := range files {
		_ = f.Close() // it was only read
	}
}

func (files backups) readers() (readers []io.ReadSeeker, actors int) {
	for _, f := range files {
		readers, actors = append(readers, f.File), actors+f.contents.Actors+f.contents.Blank
	}
	return readers, actors
}

type verified struct {
	*os.File
	contents Contents
	// skip, unless it is nil, picks the actors that are offered in the file's other turn.
	skip func(*wire.ActorState) bool
}

// outdatedLast gives a file a second turn, after all the others, for the actors of which an older file has newer state.
// If those went first, they would serve with the older state, and a write would shut the newer out.
func outdatedLast(files backups) (backups, error) {
	outdated, err := backup.Outdated(files.readers())
	turns := slices.Clone(files)
	for i, ids := range outdated {
		if len(ids) > 0 {
			again := files[i]
			again.contents.Failed = 0 // the first turn counts them
			turns[i].skip = func(a *wire.ActorState) bool { return ids[a.Id] }
			again.skip = func(a *wire.ActorState) bool { return !ids[a.Id] }
			turns = append(turns, again)
		}
	}
	return turns, err
}

// restore offers one file's actors, and reports whether it got to the last. See restorer for the two maps.
func (s *Session) restore(ctx context.Context, f verified, pace Pace, overwrite, failed map[string]bool) (finished bool, err error) {
	began, r := time.Now(), &restorer{Session: s, token: rand.Uint64() | 1, outcome: Outcome{Backup: f.contents, Elsewhere: map[string]int{}}}
	r.outcome.Failed, r.overwrite, r.failed = f.contents.Failed, overwrite, failed
	err = r.run(ctx, f, pace)
	finished = err == nil
	o := r.outcome
	switch {
	case !finished:
		err = fmt.Errorf("the restore is unfinished, and it is safe to run it again: %w", err)
	case o.Failed > 0:
		err = fmt.Errorf("%d actors could not be restored, and it is safe to run the restore again", o.Failed)
	}
	if o.WrittenSince > 0 {
		err = errors.Join(err, fmt.Errorf("%d actors needed the backup, but have written since their loss, and were not restored", o.WrittenSince))
	}
	var elsewhere strings.Builder
	for _, home := range slices.Sorted(maps.Keys(o.Elsewhere)) {
		fmt.Fprintf(&elsewhere, ", %d of them in %s, which was already their home", o.Elsewhere[home], home)
	}
	return finished, errors.Join(err, s.report(o, `The backup has %v. In %.1f s:
%8d restored%s
%8d had been restored before
%8d had not lost their state
%8d had lost some or all of it, but have newer state than the backup
%8d needed the backup, but have written since their loss
%8d have been destroyed
%8d failed`, f.contents, time.Since(began).Seconds(), o.Restored, &elsewhere,
		o.RestoredBefore, o.Intact, o.Newer, o.WrittenSince, o.Destroyed, o.Failed))
}

// openVerified keeps a copy of what cannot be read twice.
func (s *Session) openVerified(path string) (_ *os.File, contents Contents, err error) {
	file, err := openInput(path)
	if err != nil {
		return nil, contents, err
	}
	var in io.Reader = file
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		defer file.Close()
		if file, err = os.CreateTemp("", "berth-restore-*"); err != nil {
			return nil, contents, err
		}
		_ = os.Remove(file.Name()) // it lasts for as long as it is open
		in = io.TeeReader(in, file)
	}
	if contents, err = s.verify(in); err != nil {
		return nil, contents, errors.Join(err, file.Close())
	}
	return file, contents, nil
}

type restorer struct {
	*Session
	token uint64
	// If overwrite is not nil, only the actors with its keys are offered, and each is set to true once it has been overwritten.
	overwrite map[string]bool
	replaces  map[string]*wire.Change // as in backup.Offer
	bar       *bar

	mu      sync.Mutex
	outcome Outcome
	failed  map[string]bool // the keys of the actors whose offers have failed, in this turn or an earlier one
	changed []string        // the keys of those that had another state than the one to be replaced
}

func (r *restorer) run(ctx context.Context, file verified, pace Pace) error {
	offers, ctx := r.newOffers(ctx, pace)
	err := backup.AwakeFirst(file, func(header *wire.BackupHeader, bundle *wire.Bundle) error {
		backup.OmitUnrestorable(header, bundle) // these were named when the file was verified
		r.keepNamed(bundle)
		if file.skip != nil {
			bundle.Actors = slices.DeleteFunc(bundle.Actors, file.skip)
		}
		r.omitFailed(bundle)
		offer := backup.NewOffer(header, r.token, bundle, r.count)
		offer.File, offer.Overwrite, offer.Replaces = file, r.overwrite != nil, r.replaces
		return offers.start(ctx, offer, bundle)
	})
	return cmp.Or(offers.group.Wait(), err)
}

// offers bounds and paces the bundles that are under way.
type offers struct {
	*Session
	group   *errgroup.Group
	room    *semaphore.Weighted
	pace    Pace
	pacer   pacer
	failing outages
}

func (s *Session) newOffers(ctx context.Context, pace Pace) (*offers, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(MaxOffers)
	return &offers{Session: s, group: group, room: semaphore.NewWeighted(maxOfferedBytes), pace: pace}, ctx
}

func (r *offers) start(ctx context.Context, offer *backup.Offer, bundle *wire.Bundle) error {
	size := backup.Size(bundle)
	weight := int64(min(size, maxOfferedBytes))
	if err := r.room.Acquire(ctx, weight); err != nil {
		return err
	}
	if err := r.pacer.wait(ctx, max(float64(size)/1e6/r.pace.Megabytes, float64(len(bundle.Actors))/r.pace.Actors)); err != nil {
		return err
	}
	r.group.Go(func() error {
		defer r.room.Release(weight)
		return r.offer(ctx, offer)
	})
	return nil
}

// omitFailed offers no older state to an actor whose newest could not be restored. Its home may be back by now. The actor would
// then serve with the older state, and a write would shut the newest out before the operator has run the restore again.
func (r *restorer) omitFailed(bundle *wire.Bundle) {
	r.mu.Lock()
	defer r.mu.Unlock()
	bundle.Actors = slices.DeleteFunc(bundle.Actors, func(a *wire.ActorState) bool {
		if r.failed[a.Key] {
			r.outcome.Failed++
			r.nameFailure(a.Key, "its newer state in another file could not be restored, so this one was not tried")
		}
		return r.failed[a.Key]
	})
}

// offer fails the actors that make no progress, and goes on with the rest. It returns only errors that concern the whole
// restore, such as a bad token or the wrong cluster.
func (r *offers) offer(ctx context.Context, o *backup.Offer) error {
	deadline := time.Now().Add(stuckAfter)
	for question := o.Next(); question != nil; question = o.Next() {
		answer := new(wire.Restored)
		err := r.exchange(ctx, httpapi.RestorePath, question, answer)
		if err != nil && !retryable(err) {
			return err
		}
		down := r.failing.record(question.Datacenter, question.Shard, err)
		progress := o.Take(answer.Verdicts)
		switch {
		case progress:
			deadline = time.Now().Add(stuckAfter)
		case down || time.Now().After(deadline):
			o.GiveUp(cmp.Or(err, errBusy).Error())
		case sleep(ctx, retryEvery) != nil:
			return ctx.Err()
		}
	}
	return nil
}

var errBusy = errors.New("it does not stop, is busy with another change, or is between homes")

// count names each actor that stays without what the backup has of it, since someone may have to mend that by hand.
func (r *restorer) count(key string, v *wire.Verdict) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if v.Kind == wire.Verdict_CHANGED {
		r.changed = append(r.changed, key)
		return
	}
	r.bar.add(1)
	switch o := &r.outcome; v.Kind {
	case wire.Verdict_RESTORED:
		o.Restored++
		if v.Home != "" {
			o.Elsewhere[v.Home]++
		}
		if r.overwrite != nil {
			r.overwrite[key] = true
		}
	case wire.Verdict_RESTORED_BEFORE:
		o.RestoredBefore++
	case wire.Verdict_INTACT:
		o.Intact++
	case wire.Verdict_DESTROYED:
		o.Destroyed++
	case wire.Verdict_NEWER:
		o.Newer++
		fmt.Fprintf(r.Notes, "newer: %q\n", key)
	case wire.Verdict_WRITTEN_SINCE:
		o.WrittenSince++
		r.nameFailure(key, "the backup has writes that it lost, but it has written since, and is left as it is")
	case wire.Verdict_UNORDERED:
		o.Failed++
		r.nameFailure(key, "nothing shows whether the backup or its own state is the newer, so it is left as it is: --overwrite chooses the backup")
	default:
		o.Failed++
		r.failed[key] = true
		r.nameFailure(key, v.Error.GetDetail())
	}
}
