package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"berth.dev/berth/internal/base/budget"
	"berth.dev/berth/internal/base/durable"
	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/wire"
)

// stuckAfter outlasts an election and the lease of a dead host, one after the other. Tests shorten it.
var stuckAfter = 30 * time.Second

const (
	retryEvery = 100 * time.Millisecond
	// maxQuestions is how many shards a backup asks at once. A node reads for one at a time, so most only hide a round trip.
	maxQuestions = 12
	// backupDue is when a backup counts as overdue, and gets more of a busy node's budget. An operator is waiting for it.
	backupDue = 10 * time.Second
	// longestRest is well within the time for which a leader keeps a backup's place in a large actor.
	longestRest = time.Second
	// stdio, as a file's name, is the standard output or input.
	stdio = "-"
	// incompleteSuffix is added to the name of a backup that lacks actors, if it would otherwise replace a file.
	incompleteSuffix = ".incomplete"
	// afterLossSuffix is added to the name of a backup that may lack writes which the file of that name has.
	afterLossSuffix = ".after-loss"
)

// Contents describes a backup.
type Contents struct {
	Cluster    string    `json:"cluster"`
	Datacenter string    `json:"datacenter"`
	Taken      time.Time `json:"taken"`
	Export     bool      `json:"export,omitempty"`
	backup.Tally
}

func contentsOf(h *wire.BackupHeader, tally backup.Tally) Contents {
	return Contents{h.Cluster, h.Datacenter, time.UnixMilli(int64(h.Taken)).UTC(), h.Export, tally}
}

func (c Contents) String() string {
	return fmt.Sprintf("%d actors (%.1f MB) of %s, as of %s", c.Actors, float64(c.Bytes)/1e6, printable(c.Datacenter), c.Taken.Format(time.RFC3339))
}

// Backup writes that of the node's datacenter. A file of that name is replaced only by one of the same datacenter that is complete and durable.
// If some actors cannot be read, Backup writes all the others, names the failures and returns an error.
func (s *Session) Backup(ctx context.Context, path string, megabytesPerSecond float64, options backup.Options) error {
	if manifest, err := s.manifest(); err == nil && manifest.Control == "" && s.url()+s.DC == "" {
		return errors.New("no backup was made: say with --dc which datacenter to back up") // or it would be whichever answers
	}
	var taker *backup.Taker
	began, wanted := time.Now(), path
	take := func(out io.Writer) (err error) {
		taker, err = s.take(ctx, out, megabytesPerSecond, options)
		return err
	}
	var (
		err    error
		needed *wire.Omission
	)
	name := func() (name string, err error) {
		name, needed, err = s.nameFor(ctx, path, taker)
		return name, err
	}
	if path == stdio {
		file := s.Out
		s.Out = s.Notes
		err = take(file)
	} else if path, err = durable.FileAt(path); err == nil {
		path, err = s.writeFile(ctx, path, take, name)
	} else if errors.Is(err, durable.ErrNotRegular) {
		err = fmt.Errorf("%w; to write to the standard output, use -", err)
	}
	if err != nil {
		return fmt.Errorf("no backup was made: %w", err)
	}
	if err := s.askAll(ctx, backup.NewNotice(taker), unpaced); err != nil {
		fmt.Fprintf(s.Notes, "The cluster was not told of this backup, so actors that have moved here stay in their former homes' backups too: %v\n", err)
	}
	contents := contentsOf(&taker.Header, taker.Tally)
	switch {
	case contents.Failed > 0:
		err = fmt.Errorf("%d actors could not be backed up, and %q has all the others", contents.Failed, path)
	case needed != nil:
		err = fmt.Errorf("%q is kept, since %q may need it (%s), and this backup is in %q: "+
			"run `berth restore` with the kept file if you want writes that were lost, and then `berth restore release` for the datacenter that lost them; "+
			"if `berth status` reports no loss and every datacenter answers, the restore needs --overwrite, and the file is kept until you move it",
			wanted, needed.Key, printable(needed.Reason), path)
	}
	return errors.Join(err, s.report(contents, "Backed up %v, in %.1f s.", contents, time.Since(began).Seconds()))
}

func (s *Session) nameFailures(failures []*wire.Omission) {
	for _, f := range failures {
		s.nameFailure(f.Key, f.Reason)
	}
}

func (s *Session) nameFailure(key, reason string) {
	fmt.Fprintf(s.Notes, "failed: %q: %s\n", key, printable(reason))
}

func (s *Session) take(ctx context.Context, out io.Writer, megabytesPerSecond float64, options backup.Options) (*backup.Taker, error) {
	buffered := bufio.NewWriterSize(out, wire.PageBytes)
	options.ByLeadersClock = true
	taker := backup.NewTaker(buffered, wire.Millis(time.Now()), options)
	var p pacer
	pace := func(m *wire.BackedUp) error { return p.wait(ctx, float64(len(m.Data))/1e6/megabytesPerSecond) }
	if err := s.askAll(ctx, onBudget{taker, time.Now()}, pace); err != nil {
		return nil, err
	}
	s.nameFailures(taker.Omitted)
	return taker, buffered.Flush()
}

// onBudget has the nodes count a backup as background work. Each answer then says how long its shard is to be left alone.
type onBudget struct {
	asker
	began time.Time
}

func (b onBudget) Next() *wire.Backup {
	question := b.asker.Next()
	if question != nil {
		question.Debt = new(float32(budget.DebtAfter(time.Since(b.began), backupDue)))
	}
	return question
}

func unpaced(*wire.BackedUp) error { return nil }

// asker is a backup.Taker, a backup.Checker or a backup.Notice.
type asker interface {
	Next() *wire.Backup
	Take(question *wire.Backup, answer *wire.BackedUp) error
	Fail(question *wire.Backup, why error) error
}

// askAll asks questions, several at once, until there are no more. It calls pace after each answer.
func (s *Session) askAll(ctx context.Context, asker asker, pace func(*wire.BackedUp) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failing := new(outages)
	answers := make(chan answered, maxQuestions)
	for underWay := 0; ; underWay-- {
		for ; underWay < maxQuestions; underWay++ {
			question := asker.Next()
			if question == nil {
				break
			}
			go func() {
				a := s.ask(ctx, question, failing)
				if a.err == nil {
					a.err = sleep(ctx, min(time.Duration(a.answer.RestUs)*time.Microsecond, longestRest))
				}
				answers <- a
			}()
		}
		if underWay == 0 {
			return nil
		}
		a := <-answers
		if a.err == nil {
			a.err = errors.Join(asker.Take(a.question, a.answer), pace(a.answer))
		} else if ctx.Err() == nil { // an interrupted backup must not end its file
			a.err = asker.Fail(a.question, a.err)
		}
		if a.err != nil {
			return a.err
		}
	}
}

type answered struct {
	question *wire.Backup
	answer   *wire.BackedUp
	err      error
}

func (s *Session) ask(ctx context.Context, question *wire.Backup, failing *outages) answered {
	begun := question.Datacenter != "" // or else the node may simply be the wrong one
	for {
		answer := new(wire.BackedUp)
		err := s.exchange(ctx, httpapi.BackupPath, question, answer)
		down := failing.record(question.Datacenter, question.Shard, err)
		if err == nil && answer.Error != nil {
			err = errors.New(answer.Error.Detail)
		}
		if p, ok := errors.AsType[*Problem](err); ok && p.Code == wire.CodeOverloaded {
			begun = true // it must wait for other backups
		}
		if !begun || !retryable(err) || down || sleep(ctx, retryEvery) != nil {
			return answered{question, answer, err}
		}
	}
}

// outages knows since when each shard has failed every request. Once a shard has had its time, later requests to it get
// only one attempt. Otherwise each would wait in turn, and hold up the work for all other shards.
type outages struct {
	mu    sync.Mutex
	since map[shardAt]time.Time
}

type shardAt struct {
	datacenter string
	shard      uint32
}

// record takes the outcome of a request, and reports whether its shard has been failing for stuckAfter.
func (o *outages) record(datacenter string, shard uint32, err error) (down bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	at := shardAt{datacenter, shard}
	since, failing := o.since[at]
	switch {
	case err == nil:
		delete(o.since, at)
	case failing:
		return time.Since(since) > stuckAfter
	case o.since == nil:
		o.since = map[shardAt]time.Time{at: time.Now()}
	default:
		o.since[at] = time.Now()
	}
	return false
}

// nameFor returns the name under which to keep a backup that was asked for at path. One that is not complete replaces no file,
// since that may have the only copy of the actors that it lacks. Nor does any replace what is not an earlier one of its datacenter,
// or one that an actor may still need, which it then names.
func (s *Session) nameFor(ctx context.Context, path string, taker *backup.Taker) (name string, needed *wire.Omission, err error) {
	contents := contentsOf(&taker.Header, taker.Tally)
	if contents.Failed > 0 {
		return nameBeside(path, incompleteSuffix), nil, nil
	}
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, os.ErrNotExist), err == nil && info.Size() == 0: // as mktemp leaves it
		return path, nil, nil
	case err != nil:
		return "", nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return "", nil, err
	}
	defer file.Close()
	earlier, err := backup.NewReader(bufio.NewReader(file))
	if err != nil {
		return "", nil, fmt.Errorf("%q is kept, since it cannot be read as an earlier backup: %w", path, err)
	}
	if h := earlier.Header; h.Cluster != contents.Cluster || h.Datacenter != contents.Datacenter {
		return "", nil, fmt.Errorf("%q is kept, since it is a backup of %s in cluster %s, and the node that answered is of %s in cluster %s",
			path, printable(h.Datacenter), printable(h.Cluster), printable(contents.Datacenter), printable(contents.Cluster))
	}
	needed, err = s.check(ctx, backup.NewChecker(taker, earlier))
	if err != nil {
		return "", nil, fmt.Errorf("%q is kept, since it could not be checked: %w", path, err)
	}
	if needed != nil {
		return nameBeside(path, afterLossSuffix), needed, nil
	}
	return path, nil, nil
}

// check returns an actor that may need the file which is about to be replaced, or nil.
func (s *Session) check(ctx context.Context, checker *backup.Checker) (*wire.Omission, error) {
	err := s.askAll(ctx, checker, unpaced)
	return checker.Needed, errors.Join(err, checker.Err)
}

// nameBeside returns path if there is no such file, or else adds the suffix, and a number if that is taken too.
func nameBeside(path, suffix string) string {
	name := path
	for n := 1; exists(name); n++ {
		if name = path + suffix; n > 1 {
			name += fmt.Sprint("-", n)
		}
	}
	return name
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// writeFile writes a file durably beside path, and then gives it the name that it is told, which it returns.
func (s *Session) writeFile(ctx context.Context, path string, write func(io.Writer) error, name func() (string, error)) (string, error) {
	lock, err := s.lockName(ctx, path)
	if err != nil {
		return "", err
	}
	defer lock.release()
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return "", err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return "", err
	}
	if path, err = name(); err != nil {
		return "", err
	}
	if !lock.holds() {
		return "", fmt.Errorf("%q was removed meanwhile, so another command may have written a later file", lock.file.Name())
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return "", err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return "", err
	}
	return path, errors.Join(dir.Sync(), dir.Close())
}

// Verify reads a backup to its end, and names each actor that a restore would fail to take from it. It needs no cluster.
func (s *Session) Verify(path string) error {
	file, err := openInput(path)
	if err != nil {
		return err
	}
	defer file.Close()
	contents, err := s.verify(file)
	if err != nil {
		return err
	}
	if contents.Failed > 0 {
		err = fmt.Errorf("the backup is incomplete: %d actors cannot be restored from it", contents.Failed)
		return errors.Join(err, s.report(contents, "The backup has %v, in cluster %s.", contents, printable(contents.Cluster)))
	}
	return s.report(contents, "The backup is whole: %v, in cluster %s.", contents, printable(contents.Cluster))
}

func openInput(path string) (*os.File, error) {
	if path == stdio {
		return os.Stdin, nil
	}
	return os.Open(path)
}

// verify names each actor that cannot be restored from the file, and returns an error only if the file itself is bad.
func (s *Session) verify(in io.Reader) (Contents, error) {
	r, err := backup.NewReader(bufio.NewReader(in))
	var tally backup.Tally
	for err == nil {
		r.LeaveParts = true
		var bundle *wire.Bundle
		if bundle, err = r.Next(); err == nil {
			backup.OmitUnrestorable(r.Header, bundle)
			s.nameFailures(bundle.Omitted)
			tally.Count(bundle)
		}
	}
	if !errors.Is(err, io.EOF) {
		return Contents{}, err
	}
	return contentsOf(r.Header, tally), nil
}

// exchange asks a question that it is always safe to repeat.
func (s *Session) exchange(ctx context.Context, path string, question, answer wire.Message) error {
	header := http.Header{"Content-Type": {"application/octet-stream"}}
	_, body, err := s.do(ctx, request{method: http.MethodPost, path: path, header: header, body: wire.Marshal(question)})
	if err != nil {
		return repeatable(err)
	}
	return answer.UnmarshalVT(body)
}

// pacer spaces work out. It does not make up for lost time, since whatever cost that is short of breath.
type pacer struct{ free time.Time }

// wait returns once the last work's seconds have passed, and books those of the next.
func (p *pacer) wait(ctx context.Context, seconds float64) error {
	wait := max(0, time.Until(p.free))
	p.free = time.Now().Add(wait + time.Duration(seconds*float64(time.Second)))
	return sleep(ctx, wait)
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err()
}
