package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
)

// lockSuffix is not ".lock", which a job that runs this command may itself hold, and would then wait for.
const lockSuffix = ".berth-lock"

// nameLock keeps other commands from writing a file of one name.
type nameLock struct{ file *os.File }

// lockName waits until no other command is writing a file of that name.
// Otherwise the backup that began first could end last, and replace a file that has later writes.
func (s *Session) lockName(ctx context.Context, path string) (*nameLock, error) {
	for told := false; ; told = true {
		if lock, err := tryLock(path + lockSuffix); err != nil {
			return nil, fmt.Errorf("cannot lock %q: %w", path, err)
		} else if lock != nil {
			return lock, nil
		}
		if !told {
			fmt.Fprintf(s.Notes, "Waiting for another command that is writing %q.\n", path)
		}
		if err := sleep(ctx, retryEvery); err != nil {
			return nil, err
		}
	}
}

// tryLock returns nil if another has the lock. A file that a killed command has left holds nobody up, even if it is another user's.
func tryLock(path string) (*nameLock, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o644)
	if errors.Is(err, os.ErrPermission) && exists(path) {
		file, err = os.Open(path) // only NFS demands more
	} else if err == nil {
		_ = file.Chmod(0o644) // whatever the umask
	}
	if err != nil {
		return nil, err
	}
	lock := &nameLock{file}
	switch err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); {
	case err != nil && !errors.Is(err, syscall.EWOULDBLOCK):
		return nil, errors.Join(err, file.Close())
	case err != nil || !lock.holds(): // its last holder may have removed it since it was opened here
		return nil, file.Close()
	}
	return lock, nil
}

// holds is false once the lock's file has been removed, since another command may then lock a new one.
func (l *nameLock) holds() bool {
	locked, err := l.file.Stat()
	named, nameErr := os.Stat(l.file.Name())
	return err == nil && nameErr == nil && os.SameFile(locked, named)
}

func (l *nameLock) release() {
	if l.holds() {
		_ = os.Remove(l.file.Name())
	}
	_ = l.file.Close()
}
