package sidecar

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/sdkcore/foreign"
)

const (
	// slowStart is how long the program may take to call serve before the log says so.
	slowStart = 30 * time.Second
	// exitPatience is how long a program that has nothing left to serve may take to end, before it is killed.
	exitPatience = 5 * time.Second
)

// Serve runs a command, and hosts its actors as [actor.Serve] does.
// If it returns an error, the process must exit: its connections to the nodes are still open, and the homes must see them close.
func Serve(ctx context.Context, cfg actor.Config, command []string) error {
	c, err := start(command)
	if err != nil {
		return err
	}
	defer c.conn.Close()
	ctx, drain := context.WithCancel(ctx)
	defer drain()

	slow := time.AfterFunc(slowStart, func() { slog.Warn("the program has yet to call berth.serve", "command", c.name) })
	interrupt := context.AfterFunc(ctx, func() { c.conn.Close() })
	p, err := greet(c.conn, func(*request) { drain() }) // the program has been told to end
	slow.Stop()
	switch {
	case !interrupt():
		c.signal(syscall.SIGTERM)
		c.wait()
		return nil
	case isHangUp(err):
		return fmt.Errorf("`%s` ended before it had called berth.serve: %s", c.name, c.wait())
	case err != nil:
		return c.kill(err)
	}

	ready := cfg.Ready
	cfg.Ready = func() {
		go p.link.send(notice{Op: "ready"})
		if ready != nil {
			ready()
		}
	}
	var pauser foreign.Pauser
	served, lost := make(chan error, 1), make(chan error, 1)
	go func() { served <- actor.Serve(foreign.WithPauser(ctx, &pauser), cfg, p.kinds...) }()
	go func() { lost <- p.watch(ctx, &pauser) }()
	select {
	case err := <-served:
		go p.link.send(notice{Op: "stop"})
		c.wait()
		return err
	case err := <-lost:
		if !isHangUp(err) {
			return c.kill(err)
		}
		// The callers of its actors wait until the homes see this process end, so this cannot wait long for the status.
		return fmt.Errorf("`%s` ended while it was serving: %s", c.name, c.waitFor(200*time.Millisecond))
	}
}

func isHangUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)
}

// child is the program's process.
type child struct {
	name    string
	command *exec.Cmd
	conn    net.Conn
	exited  chan struct{}
}

func start(command []string) (*child, error) {
	syscall.ForkLock.RLock() // macOS cannot make the pair with close-on-exec set
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(pair[0])
		syscall.CloseOnExec(pair[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, err
	}
	theirs := os.NewFile(uintptr(pair[1]), "socket")
	defer theirs.Close()
	c := &child{name: strings.Join(command, " "), command: exec.Command(command[0], command[1:]...), exited: make(chan struct{})}
	if c.conn, err = connOf(pair[0]); err != nil {
		return nil, err
	}
	c.command.Stdin, c.command.Stdout, c.command.Stderr = os.Stdin, os.Stdout, os.Stderr
	c.command.ExtraFiles, c.command.Env = []*os.File{theirs}, append(os.Environ(), descriptorVariable+"=3")
	if err := c.command.Start(); err != nil {
		return nil, errors.Join(err, c.conn.Close())
	}
	// These mean nothing to the host, and whoever sends them knows only its process.
	passed := make(chan os.Signal, 8)
	signal.Notify(passed, syscall.SIGUSR1, syscall.SIGUSR2)
	go func() {
		for s := range passed {
			c.signal(s)
		}
	}()
	go func() {
		_ = c.command.Wait() // its ProcessState says more
		signal.Stop(passed)
		close(passed)
		close(c.exited)
	}()
	return c, nil
}

// connOf takes over a socket's descriptor.
func connOf(descriptor int) (net.Conn, error) {
	file := os.NewFile(uintptr(descriptor), "socket")
	defer file.Close()
	return net.FileConn(file)
}

func (c *child) signal(s os.Signal) { _ = c.command.Process.Signal(s) } // it may have ended

func (c *child) wait() (status string) { return c.waitFor(exitPatience) }

// waitFor kills the process if it has not ended in time.
func (c *child) waitFor(patience time.Duration) (status string) {
	defer time.AfterFunc(patience, func() { c.signal(syscall.SIGKILL) }).Stop()
	<-c.exited
	return c.command.ProcessState.String()
}

func (c *child) kill(why error) error {
	c.waitFor(0)
	return fmt.Errorf("`%s`: %w", c.name, why)
}
