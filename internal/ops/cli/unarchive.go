package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"berth.dev/berth/internal/ops/archive"
	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/wire"
)

// Choice names actors by their whole keys, or by how those start. If it names none, it stands for all.
type Choice struct{ Prefixes, Keys []string }

func (c Choice) concerns(namespace string) bool {
	named := slices.Concat(c.Prefixes, c.Keys)
	return len(named) == 0 || slices.ContainsFunc(named, func(key string) bool { return wire.NamespaceOf(key) == namespace })
}

// each visits the histories of the chosen keys, several at once.
func (c Choice) each(ctx context.Context, r *archive.Reader, visit func(key string, h archive.History) error) error {
	if len(c.Prefixes) > 0 || len(c.Keys) == 0 {
		if err := r.Each(ctx, c.Prefixes, visit); err != nil {
			return err
		}
	}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(c.Keys))) {
		if slices.ContainsFunc(c.Prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
			continue
		}
		h, err := r.History(key)
		if err == nil && len(h) == 0 {
			err = notFound("the archive has nothing of %q", key)
		} else if err == nil {
			err = visit(key, h)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// unarchived gathers archived states in backups' files: one for each home, and time up to which they are complete.
// Several goroutines may add to it.
type unarchived struct {
	reader      *archive.Reader
	listsBlanks bool // as in archive.File

	mu    sync.Mutex
	files map[homeAndTime]*unarchivedFile
}

type homeAndTime struct {
	home string
	time uint64
}

type unarchivedFile struct {
	*archive.File
	scratch *os.File
	header  *wire.BackupHeader
	tally   backup.Tally
}

func newUnarchived(r *archive.Reader, listsBlanks bool) *unarchived {
	return &unarchived{reader: r, listsBlanks: listsBlanks, files: map[homeAndTime]*unarchivedFile{}}
}

// add is archive.File.Add.
func (u *unarchived) add(state *archive.State, id string) error {
	f, err := u.fileFor(state)
	if err != nil {
		return err
	}
	return f.Add(state, id)
}

func (u *unarchived) fileFor(state *archive.State) (f *unarchivedFile, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	key := homeAndTime{state.Home, state.Complete}
	if f = u.files[key]; f == nil {
		f = &unarchivedFile{header: u.reader.Header(state)}
		if f.scratch, err = scratchFile(); err != nil {
			return nil, err
		}
		if f.File, err = archive.NewFile(f.scratch, f.header); err != nil {
			return nil, errors.Join(err, f.scratch.Close())
		}
		u.files[key], f.ListsBlanks = f, u.listsBlanks
	}
	f.tally.Actors, f.tally.Bytes = f.tally.Actors+1, f.tally.Bytes+int(state.Bytes)
	return f, err
}

func (u *unarchived) end() (files backups, _ error) {
	for _, f := range u.files {
		if err := f.End(); err != nil {
			return nil, err
		}
		files = append(files, verified{File: f.scratch, contents: contentsOf(f.header, f.tally)})
	}
	slices.SortFunc(files, func(a, b verified) int { return b.contents.Taken.Compare(a.contents.Taken) })
	return files, nil
}

func (u *unarchived) close() {
	for _, f := range u.files {
		_ = f.scratch.Close() // it has no name, so nothing of it is kept
	}
}

// RestoreNewest is Restore of the newest states that some archives have. So it overwrites nothing that an actor has written.
func (s *Session) RestoreNewest(ctx context.Context, archives []archive.Archive, choice Choice, pace Pace, asNew AsNew) error {
	m, err := openMoment(ctx, archives, archive.Latest)
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	s.nameGaps(m.Gaps(time.Now(), choice.concerns)...)
	states := newUnarchived(m.Reader, true)
	defer states.close()
	var (
		mu      sync.Mutex
		lacking int
	)
	err = choice.each(ctx, m.Reader, func(key string, h archive.History) error {
		state, err := m.Newest(h)
		if err != nil || state == nil {
			return err
		}
		if state.Exists() {
			return states.add(state, state.Id)
		}
		mu.Lock()
		defer mu.Unlock()
		lacking++
		s.nameFailure(key, state.Gap)
		return nil
	})
	var files backups
	if err == nil {
		files, err = states.end()
	}
	if err == nil && len(files) == 0 {
		err = errors.New("the archive has the state of no such actor")
	}
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	if err = s.restoreAll(ctx, files, pace, asNew); lacking > 0 {
		err = errors.Join(err, fmt.Errorf("the archive has no state of %d actors", lacking))
	}
	return err
}
