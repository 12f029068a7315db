package dev

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/ops/punctual"
)

// command says how to start a child.
type command struct {
	binary    string
	args, env []string
	log       string // the file that its output is added to
}

// environment returns this process's own, for one of so many children. Left alone each would
// schedule for every core, and together they would spend the machine on looking for work.
func environment(children int) []string {
	env := append(os.Environ(), fmt.Sprintf("%s=%d", supervisorVariable, os.Getpid()))
	if os.Getenv("GOMAXPROCS") == "" {
		const oversubscription = 3 // load is uneven, so an even share would be too few
		cores := runtime.GOMAXPROCS(0)
		env = append(env, fmt.Sprintf("GOMAXPROCS=%d", max(2, (oversubscription*cores+children-1)/children)))
	}
	return env
}

// child is one run of a command.
type child struct {
	pid    int
	exited chan struct{} // closed once it has ended
	done   chan struct{} // and once that has been reported

	mu        sync.Mutex
	changed   sync.Cond
	process   *os.Process // nil once it has ended
	paused    bool
	slowing   chan struct{} // non-nil while it is slowed or throttled; closing it ends that
	throttled bool          // which of those it is
	doomed    bool          // it was told to end
	failure   error         // why it ended, unless with status 0
}

// start starts a child that cannot outlive this process. Changed hears when it pauses, resumes or ends.
func (cmd command) start(changed func(*child)) (*child, error) {
	log, err := os.OpenFile(cmd.log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	run := exec.Command(cmd.binary, cmd.args...)
	run.Env, run.Stdout, run.Stderr, run.SysProcAttr = cmd.env, log, log, childAttributes()

	c := &child{exited: make(chan struct{}), done: make(chan struct{})}
	c.changed.L = &c.mu
	started := make(chan error)
	go func() {
		// Linux kills the child when the thread that started it ends, so keep that thread until the child has.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		punctual.TakeUsualTurns()
		if err := run.Start(); err != nil {
			started <- err
			return
		}
		c.pid, c.process = run.Process.Pid, run.Process
		started <- nil
		for c.observe() {
			if !c.isSlowing() { // or cluster.json would be rewritten at every freeze
				changed(c)
			}
		}
		close(c.exited)
		changed(c)
		close(c.done)
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return c, nil
}

// run runs the command to its end.
func (cmd command) run(ctx context.Context) error {
	c, err := cmd.start(func(*child) {})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, c.kill)()
	<-c.done
	if c.failure != nil {
		return errors.Join(ctx.Err(), fmt.Errorf("%w\n%s", c.failure, cmd.lastWords()))
	}
	return nil
}

// lastWords returns the end of the command's log.
func (cmd command) lastWords() string {
	text, err := os.ReadFile(cmd.log)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return cmd.log + " ends:\n\t" + strings.Join(lines[max(0, len(lines)-10):], "\n\t")
}

// observe waits for the child's next change, and reports whether it is still there.
// Unlike os.Process.Wait it sees pauses, which the kernel reports once every thread has stopped.
func (c *child) observe() bool {
	status, err := lockAtNextChange(c.pid, &c.mu)
	defer c.mu.Unlock()
	defer c.changed.Broadcast()
	switch {
	case errors.Is(err, syscall.EINTR):
		return true
	case err != nil:
		c.failure = err
	case status.Signaled():
		c.failure = fmt.Errorf("signal: %v", status.Signal())
	case !status.Exited():
		c.paused = isPause(status)
		return true
	case status.ExitStatus() != 0:
		c.failure = fmt.Errorf("exit status %d", status.ExitStatus())
	}
	_ = c.process.Release()
	c.process, c.paused = nil, false
	return false
}

// state may be asked of a nil child, which is down.
func (c *child) state() string {
	if c == nil {
		return provision.StateDown
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.process == nil:
		return provision.StateDown
	case c.throttled: // however often it is stopped
		return provision.StateRunning
	case c.slowing != nil:
		return provision.StateSlow
	case c.paused:
		return provision.StatePaused
	default:
		return provision.StateRunning
	}
}

// surprise says why the child ended, if it has and nobody told it to.
func (c *child) surprise() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.process != nil || c.doomed:
		return nil
	case c.failure == nil:
		return errors.New("exit status 0")
	default:
		return c.failure
	}
}

// setPaused returns once the child is frozen or thawed, or has ended.
func (c *child) setPaused(paused bool) {
	signal := syscall.SIGCONT
	if paused {
		signal = syscall.SIGSTOP
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endSlowing()
	if c.process != nil {
		_ = c.process.Signal(signal) // c.paused may not yet show the last signal of a slow fault
	}
	for c.process != nil && c.paused != paused {
		_ = c.process.Signal(signal) // fails only if it has ended, which observe will see
		c.changed.Wait()
	}
}

// slow freezes and thaws the child in turn, each for so long, until it is paused, resumed or told to end.
func (c *child) slow(freeze time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endSlowing()
	ended := make(chan struct{})
	c.slowing = ended
	go func() {
		ticker := time.NewTicker(freeze)
		defer ticker.Stop()
		signals := [2]syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT}
		for turn := 0; c.signalWhileSlowing(ended, signals[turn%2]); turn++ {
			select {
			case <-ticker.C:
			case <-ended:
			}
		}
	}()
}

// signalWhileSlowing sends nothing once that slow fault is over, since a late SIGSTOP would freeze the child for good.
func (c *child) signalWhileSlowing(fault chan struct{}, signal syscall.Signal) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.process == nil || c.slowing != fault {
		return false
	}
	_ = c.process.Signal(signal) // fails only if it has ended, which observe will see
	// A thaw is immediate. Until it is reported, a pause would otherwise take the last freeze for its own, and return too soon.
	if signal == syscall.SIGCONT {
		c.paused = false
	}
	return true
}

// endSlowing needs c.mu.
func (c *child) endSlowing() {
	if c.slowing != nil {
		close(c.slowing)
		c.slowing, c.throttled = nil, false
	}
}

func (c *child) isSlowing() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.slowing != nil
}

// kill returns once the child has ended.
func (c *child) kill() {
	c.doom(syscall.SIGKILL)
	<-c.done
}

// stop asks the child to end, even if it is paused. It reports whether it did so within grace; if not, it is killed.
func (c *child) stop(grace time.Duration) bool {
	c.doom(syscall.SIGTERM, syscall.SIGCONT)
	select {
	case <-c.exited: // the report syncs cluster.json, and a slow disk must not pass for a child that did not stop
		<-c.done
		return true
	case <-time.After(grace):
		c.kill()
		return false
	}
}

func (c *child) doom(signals ...syscall.Signal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endSlowing()
	if c.process != nil {
		c.doomed = true
		for _, signal := range signals {
			_ = c.process.Signal(signal)
		}
	}
}
