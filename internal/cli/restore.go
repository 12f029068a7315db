package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"berth.dev/berth/internal/backup"
	"berth.dev/berth/internal/httpapi"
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
	Destroyed      int      `json:"destroyed"`
	Failed         int      `json:"failed"`
}

// Hold says whether actors that have lost their state wait for a restore.
func (s *Session) Hold(ctx context.Context, on bool) error {
	path, done := httpapi.ReleasePath, "Actors that have lost their state no longer wait for a restore."
	if on {
		path, done = httpapi.HoldPath, "Actors that have lost their state wait for a restore, until `berth restore release`."
	}
	if _, _, err := s.do(ctx, request{method: http.MethodPost, path: path}); err != nil {
		return fmt.Errorf("not done in every shard, so run this again: %w", repeatable(err))
	}
	return s.report(map[string]bool{"hold": on}, "%s", done)
}

// Restore checks the whole of a backup, and only then offers its actors. Orphans go to the node's datacenter.
func (s *Session) Restore(ctx context.Context, path string, pace Pace) error {
	file, contents, err := s.openVerified(path)
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	defer file.Close()
	began, r := time.Now(), &restorer{Session: s, token: rand.Uint64() | 1, outcome: Outcome{Backup: contents}}
	r.outcome.Failed = contents.Failed
	err = r.run(ctx, file, pace)
	o := r.outcome
	switch {
	case err != nil:
		err = fmt.Errorf("the restore is unfinished, and it is safe to run it again: %w", err)
	case o.Failed > 0:
		err = fmt.Errorf("%d actors could not be restored, and it is safe to run the restore again", o.Failed)
	}
	return errors.Join(err, s.report(o, `The backup has %v. In %.1f s:
%8d restored
%8d had been restored before
%8d had not lost their state
%8d had lost some or all of it, but have newer state than the backup
%8d have been destroyed
%8d failed`, contents, time.Since(began).Seconds(), o.Restored, o.RestoredBefore, o.Intact, o.Newer, o.Destroyed, o.Failed))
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
	token   uint64
	failing outages

	mu      sync.Mutex
	outcome Outcome
}

func (r *restorer) run(ctx context.Context, file *os.File, pace Pace) error {
	offers, ctx := errgroup.WithContext(ctx)
	offers.SetLimit(MaxOffers)
	room := semaphore.NewWeighted(maxOfferedBytes)
	var p pacer
	err := backup.AwakeFirst(file, func(header *wire.BackupHeader, bundle *wire.Bundle) error {
		backup.OmitUnrestorable(header, bundle) // these were named when the file was verified
		size := backup.Size(bundle)
		weight := int64(min(size, maxOfferedBytes))
		if err := room.Acquire(ctx, weight); err != nil {
			return err
		}
		if err := p.wait(ctx, max(float64(size)/1e6/pace.Megabytes, float64(len(bundle.Actors))/pace.Actors)); err != nil {
			return err
		}
		offers.Go(func() error {
			defer room.Release(weight)
			offer := backup.NewOffer(header, r.token, bundle, r.count)
			offer.File = file
			return r.offer(ctx, offer)
		})
		return nil
	})
	return cmp.Or(offers.Wait(), err)
}

// offer fails the actors that make no progress, and goes on with the rest. It returns only errors that concern the whole
// restore, such as a bad token or the wrong cluster.
func (r *restorer) offer(ctx context.Context, o *backup.Offer) error {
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
	switch o := &r.outcome; v.Kind {
	case wire.Verdict_RESTORED:
		o.Restored++
	case wire.Verdict_RESTORED_BEFORE:
		o.RestoredBefore++
	case wire.Verdict_INTACT:
		o.Intact++
	case wire.Verdict_DESTROYED:
		o.Destroyed++
	case wire.Verdict_NEWER:
		o.Newer++
		fmt.Fprintf(r.Notes, "newer: %q\n", key)
	default:
		o.Failed++
		r.nameFailure(key, v.Error.GetDetail())
	}
}
