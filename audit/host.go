package main

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"berth.dev/berth/actor"
)

// The actor names differ only in their hooks.
const (
	bare    = "bare"    // answers state_lost, if its state is lost
	hooked  = "hooked"  // starts afresh
	dutiful = "dutiful" // also has hooks for waking, sleep and destroy

	regional = "regional" // is like hooked, but only some datacenters run it
)

// runsRegional takes the name of a datacenter, or of one of its hosts.
func runsRegional(name string) bool {
	return strings.HasPrefix(name, "us-") || strings.HasPrefix(name, "ap-")
}

// The environment that makes this program a host.
const (
	logVariable   = "BERTH_AUDIT_LOG"
	epochVariable = "BERTH_AUDIT_EPOCH"
)

type witness struct {
	log   *os.File
	epoch int64
	runs  atomic.Int64
}

// hostIfAsked does not return if this process was started as a host.
func hostIfAsked() {
	path := os.Getenv(logVariable)
	if path == "" {
		return
	}
	epoch, err := strconv.ParseInt(os.Getenv(epochVariable), 10, 64)
	if err != nil {
		log.Fatal(err)
	}
	file, err := os.Create(path)
	if err != nil {
		log.Fatal(err)
	}
	go func() { // never outlive the audit
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	w := &witness{log: file, epoch: epoch}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	kinds := []actor.Kind{w.spec(bare), w.spec(hooked), w.spec(dutiful)}
	if runsRegional(os.Getenv("BERTH_HOST_NAME")) {
		kinds = append(kinds, w.spec(regional))
	}
	if err := actor.Serve(ctx, actor.Config{}, kinds...); err != nil {
		log.Fatal(err)
	}
	stop()
	os.Exit(0)
}

func (e *execution) process() string {
	process, _, _ := strings.Cut(e.Run, ":")
	return process
}

// readExecutions keeps the last line that each run wrote.
func readExecutions(dir string) (all []*execution, err error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	byRun := map[string]*execution{}
	for _, file := range files {
		data, err := os.ReadFile(filepath.Join(dir, file.Name()))
		if err != nil {
			return nil, err
		}
		for line := range bytes.Lines(data) {
			if !bytes.HasSuffix(line, []byte("\n")) {
				break // killed while writing it
			}
			e := new(execution)
			if err := json.Unmarshal(line, e); err != nil {
				return nil, err
			}
			if earlier := byRun[e.Run]; earlier != nil {
				*earlier = *e
				continue
			}
			byRun[e.Run], all = e, append(all, e)
		}
	}
	return all, nil
}
