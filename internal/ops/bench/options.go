package bench

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/ops/dev"
)

// Options describes a run.
type Options struct {
	File  string // the workload
	Scale float64
	HTTP  bool // send the load over HTTP, and not through the Go client
	// Concurrency is how many requests a generator keeps under way from each origin in setup and in the sweep.
	// If it is 0, it follows the population.
	Concurrency int

	// Cluster is the manifest of a running cluster. Without it, a fresh one is made as Fresh describes.
	Cluster string
	Fresh   dev.Options

	Output

	Retiring string  // a datacenter that will be gone by the sweep
	Watcher  Watcher // optional
}

// Watcher follows the load as it runs, for a tool that measures more finely than the report.
type Watcher interface {
	// Starting is told when time 0 will be.
	Starting(zero time.Time)
	// Ended hears of each operation of the load, with its wait. It runs concurrently, and must neither block nor keep the record.
	Ended(op *check.Op, wait time.Duration)
}

// Output says where a run tells of itself.
type Output struct {
	JSON     string // the file for the report, if any
	Report   io.Writer
	Progress io.Writer
}

// Slice is the part of a run that one generator takes: for each of its origins, a share of the keys.
type Slice struct {
	Origins []workload.DC
	Share   Share
}

// Share is the Nth of so many equal shares, counting from 1.
type Share struct{ Nth, Of int }

// wholeRun is the slice of a run's only generator.
var wholeRun = Slice{Origins: []workload.DC{0, 1, 2, 3, 4, 5, 6, 7, 8}, Share: Share{Nth: 1, Of: 1}}

// has shares by key and not by operation, so that whatever an origin saw of a key, one generator saw.
func (s Slice) has(dcs int, origin workload.DC, key workload.Key) bool {
	return int(key)/dcs%s.Share.Of == s.Share.Nth-1 && slices.Contains(s.Origins, origin)
}

func (s Slice) empty() bool { return len(s.Origins) == 0 }

func (o Options) validate() error {
	switch {
	case o.Concurrency < 0:
		return fmt.Errorf("--concurrency is %d: want at least 1", o.Concurrency)
	case o.Cluster != "" && !reflect.ValueOf(o.Fresh).IsZero():
		return errors.New("--dir, --port, --nodes-per-dc, --shards, --hosts-per-dc and --local-trip describe a fresh cluster, so they cannot go with --cluster")
	}
	return o.checkFolder()
}
