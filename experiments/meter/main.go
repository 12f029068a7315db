// Meter finds what a change gains or costs in TCP segments, and in CPU to about 1%, even on a busy machine.
//
// It runs one checked workload on one local cluster, and turns knobs in every process a few times a second. So each setting is
// compared with the baseline in the same processes and the same second. experiments/README.md says how to use it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"berth.dev/berth/experiments/meter/knob"
	"berth.dev/berth/internal/ops/bench"
	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
)

var (
	file     = flag.String("workload", "experiments/meter/pair.json", "the workload, whose timed phases should be steady")
	scale    = flag.Float64("scale", 0.05, "its scale, which should leave some cores idle")
	overHTTP = flag.Bool("http", false, "send the load over HTTP")
	devFlags = flag.String("dev", "", "more flags for berth dev, such as '--port 8000 --local-trip 2ms'")
	always   = flag.String("always", "", "knobs that are set in every setting and in the baseline")
	slice    = flag.Duration("slice", 250*time.Millisecond, "how long a setting is measured at a time")
	settle   = flag.Duration("settle", 30*time.Millisecond, "how long it runs before that")
)

// setting is a value for some knobs.
type setting struct {
	name   string
	values map[string]int64
}

// parseSetting takes such as "fast-path,interval=1000", and adds that to some other values.
func parseSetting(text string, others map[string]int64) (setting, error) {
	s := setting{text, map[string]int64{}}
	maps.Copy(s.values, others)
	for item := range strings.FieldsFuncSeq(text, func(c rune) bool { return c == ',' || c == ' ' }) {
		name, number, hasValue := strings.Cut(item, "=")
		if s.values[name] = 1; hasValue {
			value, err := strconv.ParseInt(number, 10, 64)
			if err != nil {
				return s, fmt.Errorf("%q: want a knob's name, or NAME=NUMBER", item)
			}
			s.values[name] = value
		}
	}
	return s, nil
}

// parseSettings puts two before the user's: the baseline, and a control that is the same, and so shows the meter's own error.
func parseSettings(always string, args []string) (settings []setting, knobs []string, _ error) {
	base, err := parseSetting(always, nil)
	if err != nil {
		return nil, nil, err
	}
	settings, knobs = []setting{{"baseline", base.values}, {"control", base.values}}, slices.Collect(maps.Keys(base.values))
	for _, arg := range args {
		s, err := parseSetting(arg, base.values)
		if err != nil {
			return nil, nil, err
		}
		settings, knobs = append(settings, s), slices.AppendSeq(knobs, maps.Keys(s.values))
	}
	slices.Sort(knobs)
	return settings, slices.Compact(knobs), nil
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "meter:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	if runtime.GOOS != "linux" {
		return errors.New("it needs Linux, to read other processes' CPU time")
	}
	settings, knobs, err := parseSettings(*always, flag.Args())
	if err != nil {
		return err
	}
	w, err := workload.Load(*file)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "berth-meter-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	panel, err := knob.Share(filepath.Join(dir, "knobs"), knobs)
	if err != nil {
		return err
	}
	panel.Set(settings[0].values)
	cluster, stop, err := startCluster(ctx, dir, w.DCs())
	if err != nil {
		return err
	}
	defer stop()
	if err := panel.CheckDeclared(); err != nil {
		return err
	}

	m := newMeter(cluster, panel, settings)
	measuring, stopMeasuring := context.WithCancel(ctx)
	measured := make(chan error)
	go func() {
		spans, err := m.measure(measuring, w.PhaseStart(1), w.End())
		if <-measuring.Done(); err == nil {
			err = m.print(os.Stdout, spans)
		}
		measured <- err
	}()
	err = bench.Run(ctx, bench.Options{
		File: *file, Scale: *scale, Cluster: filepath.Join(dir, "cluster", provision.ManifestFile),
		HTTP: *overHTTP, Watcher: m, Output: bench.Output{Report: io.Discard, Progress: os.Stderr},
	})
	stopMeasuring()
	return errors.Join(err, <-measured)
}

// startCluster builds the working copy, which is also what the generator in this process was built from, and runs `berth dev`.
func startCluster(ctx context.Context, dir string, datacenters int) (_ dev.Manifest, stop func(), _ error) {
	binary, folder := filepath.Join(dir, "berth"), filepath.Join(dir, "cluster")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", binary, "berth.dev/berth/cmd/berth").CombinedOutput(); err != nil {
		return dev.Manifest{}, nil, fmt.Errorf("building berth: %w\n%s", err, output)
	}
	cluster := exec.Command(binary, append([]string{"dev", "--dir", folder, "--datacenters", strconv.Itoa(datacenters)}, strings.Fields(*devFlags)...)...)
	cluster.Stderr = os.Stderr
	if err := cluster.Start(); err != nil {
		return dev.Manifest{}, nil, err
	}
	ended := make(chan struct{})
	go func() {
		_ = cluster.Wait() // it has said why itself
		close(ended)
	}()
	stop = func() {
		_ = cluster.Process.Signal(syscall.SIGTERM) // it fails only if the process has ended
		<-ended
	}
	for {
		select {
		case <-ended:
			return dev.Manifest{}, nil, errors.New("the cluster did not start")
		case <-ctx.Done():
			stop()
			return dev.Manifest{}, nil, ctx.Err()
		case <-time.After(50 * time.Millisecond):
			if m, err := dev.Find(ctx, folder); err == nil {
				return m, stop, nil
			}
		}
	}
}
