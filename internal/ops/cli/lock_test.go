package cli

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/wire"
)

// onWrite calls itself at each note.
type onWrite func()

func (f onWrite) Write(p []byte) (int, error) {
	f()
	return len(p), nil
}

func TestABackupThatBeganFirstDoesNotReplaceALaterOne(t *testing.T) {
	t.Run("the second waits", func(t *testing.T) { overlapBackups(t, false) })
	t.Run("the lock is removed", func(t *testing.T) { overlapBackups(t, true) })
}

func overlapBackups(t *testing.T, removeLock bool) {
	page := func(value string) wire.Message {
		actor := actorWith("k", &wire.Entry{Key: []byte("u"), Value: []byte(value)})
		data := wire.Marshal(&wire.Bundle{Home: "a", Beat: 5, Actors: []*wire.ActorState{actor}})
		return &wire.BackedUp{Cluster: "one", Datacenter: "a", Shards: 1, Beat: 5, Data: data}
	}
	begun, mayEnd := make(chan struct{}), make(chan struct{})
	begin, letEnd := sync.OnceFunc(func() { close(begun) }), sync.OnceFunc(func() { close(mayEnd) })
	first, _ := sessionAt(t, func([]byte) wire.Message {
		begin()
		<-mayEnd
		return page("the earlier write")
	})
	second, _ := sessionAt(t, func([]byte) wire.Message { return page("the later write") })
	second.Notes = onWrite(letEnd) // it says that it waits

	dir := t.TempDir()
	path := filepath.Join(dir, "backup")
	ended := make(chan error)
	go func() { ended <- first.Backup(t.Context(), path, 1e3, backup.Options{}) }()
	<-begun
	if removeLock {
		_ = os.Remove(path + lockSuffix)
	}
	err := second.Backup(t.Context(), path, 1e3, backup.Options{})
	letEnd()
	if firstErr := <-ended; err != nil || (firstErr != nil) != removeLock {
		t.Errorf("the first ended with %v, and the second with %v", firstErr, err)
	}
	if file, err := os.ReadFile(path); !bytes.Contains(file, []byte("the later write")) {
		t.Errorf("the file lacks a write that a backup had put there: %v", err)
	}
	if files, err := os.ReadDir(dir); len(files) != 1 {
		t.Errorf("the folder has %v, %v", files, err)
	}
}

func TestOneCommandAtATimeHasAName(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup.lock")
	var (
		holders  atomic.Int32
		commands sync.WaitGroup
	)
	for range 8 {
		commands.Go(func() {
			for range 500 {
				lock, err := tryLock(path)
				if err != nil {
					t.Error(err)
				}
				if lock == nil {
					continue
				}
				if holders.Add(1) > 1 || !exists(path) {
					t.Error("two hold the lock")
				}
				holders.Add(-1)
				lock.release()
			}
		})
	}
	commands.Wait()
}

func TestTheWaitForANameCanBeInterrupted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	jobs, err := tryLock(path + ".lock") // as flock(1) takes it
	if err != nil {
		t.Fatal(err)
	}
	defer jobs.release()
	ctx, interrupt := context.WithCancel(t.Context())
	s := &Session{Notes: onWrite(interrupt)}
	lock, err := s.lockName(ctx, path)
	if err != nil {
		t.Fatalf("it waited for the lock of the job that runs it: %v", err)
	}
	defer lock.release()
	if _, err := s.lockName(ctx, path); !errors.Is(err, context.Canceled) {
		t.Errorf("the second got %v", err)
	}
}

// Root may write any file, so this shows nothing when root runs it.
func TestALockThatCannotBeWrittenIsTaken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup"+lockSuffix)
	if err := os.WriteFile(path, nil, 0o444); err != nil {
		t.Fatal(err)
	}
	lock, err := tryLock(path)
	if lock == nil {
		t.Fatalf("it was not: %v", err)
	}
	lock.release()
}
