package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/ops/archive"
	"berth.dev/berth/internal/wire"
)

const (
	// maxOvertaken is how often in a row work on an archive is done again, because another process has committed first.
	maxOvertaken = 8
	// passRetry is how soon a pass that has failed is made again, unless the next is due sooner.
	passRetry = 10 * time.Second
)

// asking returns how an archive asks the cluster.
func (s *Session) asking() archive.Ask {
	failing := new(outages)
	return func(ctx context.Context, question *wire.Backup) (*wire.BackedUp, error) {
		a := s.ask(ctx, question, failing)
		return a.answer, a.err
	}
}

// untilFirst repeats work that another process has overtaken.
func untilFirst(ctx context.Context, work func() error) error {
	for tries := 1; ; tries++ {
		err := work()
		if !errors.Is(err, archive.ErrOvertaken) || tries == maxOvertaken || sleep(ctx, rand.N(time.Duration(tries)*retryEvery)) != nil {
			return err
		}
	}
}

// Archive makes a pass of the node's datacenter at every interval until it is interrupted, or only one if that is 0.
// If the first fails for a reason that will not pass, it ends. After that it only logs failures, and tries again.
func (s *Session) Archive(ctx context.Context, to archive.Archive, every, keep time.Duration) error {
	if manifest, err := s.manifest(); err == nil && len(manifest.Datacenters()) > 1 && s.url()+s.DC == "" {
		return errors.New("say with --dc which datacenter to archive") // or it would be whichever answers
	}
	a := &archive.Archiver{Archive: to, Ask: s.asking(), Now: time.Now, Every: every, Keep: keep}
	if every == 0 {
		return s.archiveOnce(ctx, a)
	}
	var tidying errgroup.Group
	tidying.SetLimit(1)
	defer func() { _ = tidying.Wait() }() // it logs its own failures
	for first := true; ; first = false {
		next := time.Now().Add(every)
		err := logPass(ctx, a)
		switch {
		case ctx.Err() != nil:
			return nil
		case err == nil:
			tidying.TryGo(func() error {
				if err := a.Tidy(ctx); err != nil && ctx.Err() == nil {
					slog.Error("old passes could not be folded or removed", "error", err)
				}
				return nil
			})
		case errors.Is(err, archive.ErrOvertaken):
			slog.Info("another archive of this datacenter has made the pass")
		case first && !retryable(err):
			return err
		default:
			slog.Error("the archive has failed, and will try again", "error", err)
			next = time.Now().Add(min(every, passRetry))
		}
		if sleep(ctx, time.Until(next)) != nil {
			return nil
		}
	}
}

func logPass(ctx context.Context, a *archive.Archiver) error {
	pass, err := a.Pass(ctx)
	if err != nil {
		return err
	}
	for _, f := range pass.Failures {
		slog.Warn("an actor could not be archived", "key", f.Key, "reason", f.Reason)
	}
	slog.Info("archived", "dc", pass.Datacenter, "actors", pass.Actors, "failed", pass.Failed, "bytes", pass.StoredBytes,
		"listed_shards", pass.ListedShards, "took", pass.At.Sub(pass.Began))
	return nil
}

func (s *Session) archiveOnce(ctx context.Context, a *archive.Archiver) error {
	var pass *archive.Summary
	err := untilFirst(ctx, func() (err error) {
		pass, err = a.Pass(ctx)
		return err
	})
	if err != nil {
		return fmt.Errorf("no pass was stored: %w", err)
	}
	if err = a.Tidy(ctx); err != nil {
		err = fmt.Errorf("the pass is stored, but older ones could not be folded or removed: %w", err)
	}
	if s.nameFailures(pass.Failures); pass.Failed > 0 {
		err = errors.Join(err, fmt.Errorf("%d actors could not be archived, and the pass has all the others", pass.Failed))
	}
	return errors.Join(err, s.report(pass, "Archived %d changed actors of %s (%s stored), as of %s, in %.1f s.", pass.Actors,
		printable(pass.Datacenter), size(uint64(pass.StoredBytes)), pass.At.Format(archive.TimeFormat), pass.At.Sub(pass.Began).Seconds()))
}

func printArchives(out io.Writer, cluster *status.Status) {
	for _, d := range cluster.Datacenters {
		if d.Archive != nil {
			wrap(out, "NOTE", fmt.Sprintf("The newest pass of the archive of %s is %v old.", d.Name, d.Archive.Age()))
			fmt.Fprintln(out)
		}
	}
}
