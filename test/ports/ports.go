// Package ports gives each test's cluster a range of loopback ports that no other test on this machine is using,
// whichever process or checkout that runs in.
//
// A cluster cannot simply listen on port 0: its nodes must know each other's ports before they start, and keep them when they
// are restarted. So a range belongs to whoever holds a lock on its file. The kernel drops the lock if the test is killed.
package ports

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"
)

// Size is how many ports a range has, which is the most that `berth dev` uses.
const Size = 500

// The ranges end below the ports that Linux gives to outgoing connections.
const lowest, highest = 20000, 32768

// Take returns the first port of a range, and holds the range until the test's later cleanups have run.
// If all are taken, it waits for one.
func Take(t testing.TB) (first int) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Minute); time.Now().Before(deadline); time.Sleep(time.Second) {
		for first := lowest; first+Size <= highest; first += Size {
			release, err := reserve(first)
			if err == nil {
				t.Cleanup(release)
				return first
			}
			if !errors.Is(err, syscall.EWOULDBLOCK) {
				t.Fatal(err)
			}
		}
	}
	t.Fatalf("no %d ports in a row are free between %d and %d", Size, lowest, highest)
	return 0
}

func reserve(first int) (release func(), err error) {
	// It opens the file for reading, which is enough for a lock, and works if another user made it.
	// The folder is not TMPDIR, since tests with different ones would take the same ports.
	file, err := os.OpenFile(fmt.Sprintf("/tmp/berth-test-ports-%d.lock", first), os.O_RDONLY|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = file.Close()
		return nil, err
	}
	return func() {
		// A child that has been forked and has yet to exec shares the descriptor, so closing it is not enough.
		_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN)
		_ = file.Close()
	}, nil
}
