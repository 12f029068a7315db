package loop

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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

// A link may have more to read at every turn, and writers more to write.
func TestEndlessInputAndOutputStarveNothing(t *testing.T) {
	atEachPace(t, func(*testing.T) {
		var over atomic.Bool
		defer over.Store(true)
		for _, stage := range []Stage{Link, Send} {
			for range 4 * max(2, process().cores) {
				task := &Task{Stage: stage}
				task.Do = func() {
					if !over.Load() {
						task.Wake()
					}
				}
				task.Wake()
			}
		}
		var ran sync.WaitGroup
		for stage := range stages {
			ran.Add(1)
			(&Task{Stage: stage, Do: ran.Done}).Wake()
		}
		ran.Wait()
	})
}

// The poller here has no loop, and its timer is never set, so only the eager socket can end the wait.
func TestAnEagerSocketWakesASleeperInAnInterval(t *testing.T) {
	for _, inKernel := range []bool{false, true} {
		p := newPoller()
		p.moveSleepers(inKernel)
		pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0))
		must(0, p.watch(pair[0], new(Task), true))
		for range 3 {
			must(unix.Write(pair[1], []byte("x")))
			p.wait(new(sleeper), inKernel, uptime())
			must(unix.Read(pair[0], make([]byte, 1)))
		}
		if err := errors.Join(unix.Close(pair[0]), unix.Close(pair[1])); err != nil {
			t.Fatal(err)
		}
	}
}

// Nothing but the packets wakes the loop here, so one that it misses is never read. Their rate takes it through every
// pace and back, and each is answered by way of a handler and a sync that may block.
func TestNoPacketIsMissedAsThePaceChanges(t *testing.T) {
	l := process()
	l.pacer.load.sampling.Lock()
	defer l.pacer.load.sampling.Unlock()
	pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0))
	must(0, unix.SetsockoptTimeval(pair[1], unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Sec: 20}))
	sometimesBlock := func() {
		if rand.N(50) == 0 {
			time.Sleep(rand.N(3 * timeout))
		}
	}
	reply := &Task{Stage: Send, Do: func() { must(unix.Write(pair[0], []byte("x"))) }}
	save := &Task{Stage: Sync, Do: func() { sometimesBlock(); Finishing(); reply.Wake() }}
	handle := &Task{Stage: Handle, Do: func() { save.Wake(); sometimesBlock() }}
	must(0, Watch(pair[0], &Task{Do: func() {
		if n, _, _ := unix.Recvfrom(pair[0], make([]byte, 1), unix.MSG_DONTWAIT); n > 0 {
			Arrived(busyFrames)
			handle.Wake()
		}
	}}, false))
	for _, phase := range []struct {
		share float64
		pause time.Duration
	}{{0, 0}, {1, 0}, {1, window / 2}, {0.76, 0}, {0, window / 2}} {
		l.pacer.load.taken.set(phase.share)
		l.pacer.load.computing.set(phase.share)
		for began := time.Now(); time.Since(began) < 15*window; time.Sleep(phase.pause) {
			must(unix.Write(pair[1], []byte("x")))
			_, err := unix.Read(pair[1], make([]byte, 1))
			for errors.Is(err, unix.EINTR) {
				_, err = unix.Read(pair[1], make([]byte, 1))
			}
			if err != nil {
				t.Fatalf("no answer at %+v: %v", phase, err)
			}
		}
	}
	Forget(pair[0])
}

func TestOnlyAllowedCoresCountAsIdle(t *testing.T) {
	var allowed unix.CPUSet
	allowed.Set(1)
	allowed.Set(2)
	const stat = "cpu  9 9 9 9 9 9\ncpu0 9 9 9 9 9 9\ncpu1 9 1 9 20 300 9\ncpu2 9 0 9 4000 0 9\nintr 1 2 3 4 5 6\n"
	if idle, _, cores := idleTime(strings.NewReader(stat), &allowed); idle != 4321*jiffy || cores != 2 {
		t.Errorf("%d cores were idle for %v", cores, idle)
	}
}

func TestStolenTimeIsCountedApart(t *testing.T) {
	var allowed unix.CPUSet
	allowed.Set(0)
	if idle, stolen, _ := idleTime(strings.NewReader("cpu0 9 0 9 50 0 9 9 20 0 0\n"), &allowed); idle != 50*jiffy || stolen != 20*jiffy {
		t.Errorf("it was idle for %v, and lost %v", idle, stolen)
	}
}
