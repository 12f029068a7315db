package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"berth.dev/berth/internal/ops/dev"
)

// confirmOneIn is how few of the new keys are asked for again, from another datacenter, after a measurement.
const confirmOneIn = 50

// datacenters are those of `berth dev`. The first is the most central.
var datacenters = []string{"us-east", "us-west", "eu-west", "eu-central", "ap-northeast"}

func roundTrip(a, b string) time.Duration {
	ms := max(dev.RoundTripsMS[a][b], dev.RoundTripsMS[b][a]) // each pair is listed one way round
	return time.Duration(ms * float64(time.Millisecond))
}

// createFloor is the round trip to the second-nearest other datacenter, in ms.
func createFloor(dc string) float64 {
	var trips []time.Duration
	for _, other := range datacenters {
		if other != dc {
			trips = append(trips, roundTrip(dc, other))
		}
	}
	slices.Sort(trips)
	return float64(trips[1]) / float64(time.Millisecond)
}

type createsCmd struct {
	Setup   setup    `embed:""`
	Systems []string `default:"berth" enum:"berth,etcd" help:"What to measure, in order. Repeat names to alternate."`
	Etcd    string   `type:"existingfile" help:"The etcd command, if etcd is among the systems."`
	EtcdGC  int      `name:"etcd-gogc" default:"400" help:"etcd's GOGC. Its own default is 100, but a Berth node tunes its collector too."`
	Rate    float64  `default:"100" help:"Creates a second in each datacenter, for the latency at a modest load."`
	Callers []int    `default:"1000,2500,5000,10000,20000" help:"Creates under way at once, over all datacenters; one measurement for each."`
}

// A registry is a running system that gives each key one entry, for all datacenters.
type registry struct {
	processes   pids
	getOrCreate func(ctx context.Context, origin int, key string) (entry, error)
	hangUp      func()
}

type entry struct {
	id, home string
	created  bool
}

func (c *createsCmd) Run(ctx context.Context) error {
	if slices.Contains(c.Systems, "etcd") && c.Etcd == "" {
		return errors.New("give the path of the etcd command with --etcd")
	}
	return c.Setup.run(func() error {
		for _, name := range c.Systems {
			if err := c.measureSystem(ctx, name); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		return nil
	})
}

func (c *createsCmd) measureSystem(ctx context.Context, name string) error {
	start := map[string]func(context.Context, *family) (registry, error){"berth": c.startBerth, "etcd": c.startEtcd}[name]
	children := new(family)
	defer children.stop()
	reg, err := start(ctx, children)
	if err != nil {
		return err
	}
	defer reg.hangUp()
	rate := c.Rate * float64(len(datacenters))
	if err := c.measure(ctx, reg, fmt.Sprintf("%s, %.0f a second", name, rate), openLoop(rate)); err != nil {
		return err
	}
	for _, callers := range c.Callers {
		if err := c.measure(ctx, reg, fmt.Sprintf("%s, %d callers", name, callers), c.Setup.closedLoop(callers)); err != nil {
			return err
		}
	}
	return nil
}

func (c *createsCmd) measure(ctx context.Context, reg registry, name string, drive driver) error {
	creates := &creator{registry: reg}
	w, err := c.Setup.measure(ctx, reg.processes, drive, len(datacenters), creates.create)
	if err != nil {
		return err
	}
	// The first row stands for all origins, and has the worst of their waits.
	rows := []row{w.row(name)}
	rows[0].P50MS, rows[0].P99MS = 0, 0
	for i, dc := range datacenters {
		r := w.waits("  "+dc, w.classes[i], createFloor(dc))
		rows[0].P50MS, rows[0].P99MS = max(rows[0].P50MS, r.P50MS), max(rows[0].P99MS, r.P99MS)
		rows = append(rows, r)
	}
	c.Setup.record(rows...)
	return forEach(ctx, creates.samples, creates.confirm)
}

// A creator makes new keys in a registry, and keeps a sample of them to check.
type creator struct {
	registry
	mu      sync.Mutex
	samples []creation
}

type creation struct {
	origin  int
	key, id string
}

func (c *creator) create(ctx context.Context, origin int) error {
	key := fmt.Sprintf("tidewell-board-%016x", rand.Uint64())
	made, err := c.getOrCreate(ctx, origin, key)
	if err != nil {
		return err
	}
	if made.id == "" || made.home != datacenters[origin] {
		return fmt.Errorf("%w to a create in %s: %+v", errWrong, datacenters[origin], made)
	}
	if rand.IntN(confirmOneIn) == 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.samples = append(c.samples, creation{origin, key, made.id})
	}
	return nil
}

func (c *creator) confirm(ctx context.Context, made creation) error {
	other := (made.origin + 1 + rand.IntN(len(datacenters)-1)) % len(datacenters)
	found, err := c.getOrCreate(ctx, other, made.key)
	if err == nil && (found.id != made.id || found.created) {
		return fmt.Errorf("%w: %s was created as %s, but %s says %+v", errWrong, made.key, made.id, datacenters[other], found)
	}
	return err
}
