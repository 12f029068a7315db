package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
)

// lockName waits until no other command is writing a file of that name, and keeps others waiting until unlock is called.
// Otherwise the backup that began first could end last, and replace a file that has later writes.
func (s *Session) lockName(ctx context.Context, path string) (unlock func(), err error) {
	for told := false; ; told = true {
		if unlock, err = tryLock(path + ".lock"); err != nil {
			return nil, fmt.Errorf("cannot lock %q: %w", path, err)
		} else if unlock != nil {
			return unlock, nil
		}
		if !told {
			fmt.Fprintf(s.Notes, "Waiting for another command that is writing %q.\n", path)
		}
		if err := sleep(ctx, retryEvery); err != nil {
			return nil, err
		}
	}
}

// tryLock returns nil if another has the lock. A file that a killed command has left holds nobody up.
func tryLock(path string) (unlock func(), err error) {
	lock, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, lock.Close()
		}
		return nil, errors.Join(err, lock.Close())
	}
	locked, err := lock.Stat()
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	// Its last holder may have removed it since it was opened here, and another command may hold a new one.
	if named, err := os.Stat(path); err != nil || !os.SameFile(locked, named) {
		return nil, lock.Close()
	}
	return func() {
		if locked.Size() == 0 { // or else it is somebody's file that happens to have this name
			_ = os.Remove(path)
		}
		_ = lock.Close()
	}, nil
}
