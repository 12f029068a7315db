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

	"berth.dev/berth/internal/backup"
	"berth.dev/berth/internal/wire"
)

// onWrite calls itself at each note.
type onWrite func()

func (f onWrite) Write(p []byte) (int, error) {
	f()
	return len(p), nil
}

func TestABackupThatBeganFirstDoesNotReplaceALaterOne(t *testing.T) {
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
	err := second.Backup(t.Context(), path, 1e3, backup.Options{})
	letEnd()
	if err := errors.Join(err, <-ended); err != nil {
		t.Fatal(err)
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
				unlock, err := tryLock(path)
				if err != nil {
					t.Error(err)
				}
				if unlock == nil {
					continue
				}
				if holders.Add(1) > 1 || !exists(path) {
					t.Error("two hold the lock")
				}
				holders.Add(-1)
				unlock()
			}
		})
	}
	commands.Wait()
}

func TestTheWaitForANameCanBeInterruptedAndLosesNoFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	if err := os.WriteFile(path+".lock", []byte("somebody's"), 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	s := &Session{Notes: onWrite(interrupt)}
	unlock, err := s.lockName(ctx, path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := s.lockName(ctx, path); !errors.Is(err, context.Canceled) {
		t.Errorf("the second got %v", err)
	}
	unlock()
	if !exists(path + ".lock") {
		t.Error("it removed a file that was not its own")
	}
}
