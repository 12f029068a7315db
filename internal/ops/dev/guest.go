package dev

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// Guest is a user's own host, in any language, to be run in a cluster that is already up.
type Guest struct {
	// Command is the program and its arguments.
	Command []string
	// Name follows the datacenter's in each host's name. The default is taken from the command.
	Name string
	// Datacenters get one copy each. If empty, all do: an actor is homed where it is
	// first called, and there a call would find no host.
	Datacenters []string
	// Output gets all that the copies print, each line after its datacenter's name.
	Output io.Writer
}

// Run runs the copies until ctx ends or one of them does, and then stops the rest cleanly.
func (g Guest) Run(ctx context.Context, m Manifest) error {
	all := m.Datacenters()
	if len(g.Datacenters) == 0 {
		g.Datacenters = all
	}
	g.Name = cmp.Or(g.Name, nameOf(g.Command))
	for _, dc := range g.Datacenters {
		if !slices.Contains(all, dc) {
			return fmt.Errorf("there is no datacenter %q, only %s", dc, strings.Join(all, ", "))
		}
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var (
		copies errgroup.Group
		mu     sync.Mutex
	)
	for _, dc := range g.Datacenters {
		copies.Go(func() error {
			defer stop()
			return g.runCopy(ctx, HostEnvironment(m, dc, dc+"-"+g.Name), func(line string) {
				mu.Lock()
				defer mu.Unlock()
				fmt.Fprintf(g.Output, "%-12s | %s\n", dc, line)
			})
		})
	}
	return copies.Wait()
}

// nameOf names a host for the first file or folder in its command, so that `go run ./shop` and `node shop.js` are both "shop".
func nameOf(command []string) string {
	for _, word := range command {
		if _, err := os.Stat(word); err == nil {
			path, _ := filepath.Abs(word) // for "."
			return strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
		}
	}
	return command[0]
}

// HostEnvironment returns the variables from which every SDK's host and client learn where they are.
// They also have a Go host look more closely for late changes to a typed state than it would in production.
func HostEnvironment(m Manifest, dc, name string) []string {
	var addresses, urls []string
	for _, p := range m.Nodes(dc) {
		addresses, urls = append(addresses, p.Address), append(urls, p.URL)
	}
	return []string{
		"BERTH_HOST_NAME=" + name, "BERTH_CA=" + m.CA, "BERTH_HOST_CHECK_STATE=1",
		"BERTH_NODES=" + strings.Join(addresses, ","), "BERTH_URL=" + strings.Join(urls, ","),
	}
}

func (g Guest) runCopy(ctx context.Context, env []string, show func(line string)) error {
	// Linux kills the child when the thread that started it ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	output, input, err := os.Pipe()
	if err != nil {
		return err
	}
	defer output.Close()
	run := exec.Command(g.Command[0], g.Command[1:]...)
	run.Env, run.Stdout, run.Stderr, run.SysProcAttr = append(os.Environ(), env...), input, input, childAttributes()
	if err := errors.Join(run.Start(), input.Close()); err != nil {
		return err
	}

	// Signals go to its whole group, and the end of its output is the end of that:
	// `go run` and `npm start` only wrap the host, and may be gone while it still drains.
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for lines := bufio.NewReader(output); ; {
			line, _, err := lines.ReadLine()
			if err != nil {
				return
			}
			show(string(line))
		}
	}()
	select {
	case <-ended:
		if err := run.Wait(); err != nil {
			return fmt.Errorf("`%s` ended: %w", strings.Join(g.Command, " "), err)
		}
		return nil
	case <-ctx.Done():
	}
	_ = syscall.Kill(-run.Process.Pid, syscall.SIGTERM) // it may have ended already
	select {
	case <-ended:
	case <-time.After(stopGrace):
		_ = syscall.Kill(-run.Process.Pid, syscall.SIGKILL)
	}
	_ = run.Wait() // to die of the signal is no failure
	return nil
}
