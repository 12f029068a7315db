package loop

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAHangUpBehindDataIsNoticed(t *testing.T) {
	atEachPace(t, func(t *testing.T) {
		pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0))
		must(unix.Write(pair[1], []byte("last words")))
		must(0, unix.Close(pair[1]))

		heard, over := make(chan string, 2), false
		must(0, Watch(pair[0], &Task{Do: func() {
			if over {
				return
			}
			buf := make([]byte, 64)
			n := must(unix.Read(pair[0], buf))
			if over = n == 0; over {
				Forget(pair[0])
				must(0, unix.Close(pair[0]))
			}
			heard <- string(buf[:n])
		}}, false))
		if first, second := <-heard, <-heard; first != "last words" || second != "" {
			t.Errorf("heard %q and then %q", first, second)
		}
	})
}

// A lease needs a read and a write, and a commit a sync too, however much else there is to do.
func TestEndlessWorkStarvesNothing(t *testing.T) {
	atEachPace(t, func(*testing.T) {
		var over atomic.Bool
		defer over.Store(true)
		for range 4 * max(2, process().cores) {
			task := new(Task)
			task.Do = func() {
				if !over.Load() {
					task.Wake()
				}
			}
			task.Wake()
		}
		pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0))
		done := make(chan struct{})
		write := Task{Stage: Send, Do: func() { must(unix.Write(pair[1], []byte("x"))) }}
		save := Task{Stage: Sync, Do: sync.OnceFunc(func() { close(done) })}
		must(0, Watch(pair[0], &Task{Do: save.Wake}, true))
		write.Wake()
		<-done
		Forget(pair[0])
		must(0, errors.Join(unix.Close(pair[0]), unix.Close(pair[1])))
	})
}

// The poller here has no loop, and its timer is never set, so only the eager socket can end the wait.
func TestAnEagerSocketWakesASleeperBetweenBeats(t *testing.T) {
	for _, at := range []pace{onBeat, onBeatWithSpare} {
		p := newPoller()
		p.setPace(at)
		pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0))
		must(0, p.watch(pair[0], new(Task), true))
		for range 3 {
			must(unix.Write(pair[1], []byte("x")))
			p.wait(new(sleeper), at)
			must(unix.Read(pair[0], make([]byte, 1)))
		}
		if err := errors.Join(unix.Close(pair[0]), unix.Close(pair[1])); err != nil {
			t.Fatal(err)
		}
	}
}
