package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

const portsPerCluster = 500

func findScenario(name string) (scenario, bool) {
	i := slices.IndexFunc(scenarios, func(sc scenario) bool { return sc.name == name })
	if i < 0 {
		return scenario{}, false
	}
	return scenarios[i], true
}

// A suite runs scenarios with fresh seeds, each in a process and on a cluster of its own.
type suite struct {
	options
	self     string // this program
	dir      string // for each run's output
	parallel int
	repeats  int
}

// run prints a line for each run of the scenarios whose names match.
func (s suite) run(ctx context.Context, pattern string, out io.Writer) (err error) {
	matches, err := regexp.Compile(pattern)
	if err != nil {
		return err
	}
	if s.dir, err = os.MkdirTemp("", "berth-audit-suite-"); err != nil {
		return err
	}
	if s.berth == "" {
		if s.berth, err = buildBerth(ctx, s.dir); err != nil {
			return err
		}
		defer os.Remove(s.berth)
	}
	fmt.Fprintln(out, "each run's output is in", s.dir)
	ports := make(chan int, s.parallel)
	for i := range s.parallel {
		ports <- s.port + i*portsPerCluster
	}
	var running sync.WaitGroup
	var mu sync.Mutex
	runs, failed := 0, 0
	for _, sc := range slices.Repeat(scenarios, s.repeats) {
		if !matches.MatchString(sc.name) || ctx.Err() != nil {
			continue
		}
		port := <-ports
		running.Go(func() {
			summary, err := s.one(ctx, sc, port)
			ports <- port
			mu.Lock()
			defer mu.Unlock()
			runs++
			if err != nil {
				failed++
				fmt.Fprintln(out, "FAIL", summary)
			} else {
				fmt.Fprintln(out, "ok  ", summary)
			}
		})
	}
	running.Wait()
	if failed > 0 || runs == 0 {
		return errors.Join(fmt.Errorf("%d of %d runs failed", failed, runs), ctx.Err())
	}
	return ctx.Err()
}

var summaryLines = regexp.MustCompile(`(?m)^\d+ requests|^measured: .*|seed \d+, kept in .*`)

func (s suite) one(ctx context.Context, sc scenario, port int) (summary string, err error) {
	seed := strconv.Itoa(1 + rand.IntN(1e9))
	cmd := exec.CommandContext(ctx, s.self, "-scenario", sc.name, "-seed", seed, "-port", strconv.Itoa(port), "-berth", s.berth,
		"-rate", strconv.Itoa(s.rate), "-timed="+strconv.FormatBool(s.timed))
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = time.Minute
	output, err := cmd.CombinedOutput()
	err = errors.Join(err, os.WriteFile(filepath.Join(s.dir, sc.name+"-"+seed+".log"), output, 0o600))
	lines := summaryLines.FindAllString(string(output), -1)
	if err != nil {
		lines = append(lines, "load average "+loadAverage())
	}
	return fmt.Sprintf("-scenario %s -seed %s: %s", sc.name, seed, strings.Join(lines, "; ")), err
}
