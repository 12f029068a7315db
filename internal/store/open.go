package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/base/loop"
	"berth.dev/berth/internal/base/wakeup"
	"berth.dev/berth/internal/store/disk"
	"berth.dev/berth/internal/store/raftlog"
	"berth.dev/berth/internal/store/state"
	"berth.dev/berth/internal/wire"
)

// Create formats a disk as a founding member of a new cluster. It refuses a folder that already holds a store.
func Create(cfg Config) error {
	if err := cfg.complete(); err != nil {
		return err
	}
	return disk.Create(cfg.FS, cfg.Dir, cfg.owner())
}

// CorruptFolder is where, inside Config.Dir, the first store to be discarded is kept. Later ones get a number.
const CorruptFolder = disk.Corrupt

// ReadsAgain reports whether an error came from a failed read of a file that can now be read. The store must not be discarded for
// that: storage that several nodes share can fail them all for a moment, and the shards would go on from empty disks.
func ReadsAgain(cfg Config, err error) bool {
	return cfg.complete() == nil && disk.ReadsAgain(cfg.FS, err)
}

// Discard moves a closed store to the folder that it returns, so that the next Open rejoins as a wiped node.
//
// A node may do this by itself on ErrCorrupt: it is no worse than the loss of that disk, and
// if a second disk is lost meanwhile the shard is reported Suspect. It refuses to discard a
// shard's only replica, of which an operator might yet save something.
func Discard(cfg Config) (folder string, _ error) {
	if err := cfg.complete(); err != nil {
		return "", err
	}
	for shard, nodes := range cfg.Replicas {
		if len(nodes) == 1 && nodes[0] == cfg.Self {
			return "", fmt.Errorf("%s holds the only replica of shard %d, and has been left as it is: "+
				"`berth backup salvage` reads what it can of it. Move it away to start with an empty one", cfg.Dir, shard)
		}
	}
	return disk.Discard(cfg.FS, cfg.Dir, cfg.owner())
}

// complete checks the configuration and fills in its defaults.
func (c *Config) complete() error {
	if c.Dir == "" || c.ClusterID == "" || c.Self == 0 {
		return errors.New("a store needs a folder, a cluster and an address")
	}
	if len(c.Replicas) < 1 || len(c.Replicas) > 256 {
		return fmt.Errorf("%d shards: want 1 to 256", len(c.Replicas))
	}
	for shard, nodes := range c.Replicas {
		distinct := slices.Compact(slices.Sorted(slices.Values(nodes)))
		if n := len(nodes); n != 1 && n != 3 || len(distinct) != n || distinct[0] == 0 {
			return fmt.Errorf("shard %d is on %v: want one node, or three different ones", shard, nodes)
		}
	}
	if c.Nodes == nil {
		c.Nodes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Replicas...))))
	}
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.CacheBytes == 0 {
		c.CacheBytes = 128 << 20
	}
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	if c.Every == nil {
		c.Every = wakeup.Every
	}
	if c.Task == nil {
		c.Task = func(stage loop.Stage, do func()) func() { return (&loop.Task{Stage: stage, Do: do}).Wake }
	}
	if c.Synced == nil {
		c.Synced = func(time.Duration) {}
	}
	if c.Now == nil {
		c.Now = clock.Now
	}
	if c.Name == nil {
		c.Name = wire.Addr.String
	}
	return nil
}

func (c *Config) owner() disk.Owner {
	return disk.Owner{Cluster: c.ClusterID, Node: c.Self, Shards: len(c.Replicas), Founders: c.Founders}
}

func openNode(cfg Config, lim limits, env environment) (_ *node, err error) {
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	n := &node{Config: cfg, limits: lim, environment: env, askedAt: map[wire.Addr]time.Duration{}}
	n.usedBytes, n.openedAt = new(atomic.Int64), cfg.Now()
	if cfg.MaxBytes > 0 {
		cfg.FS = cappedFS{cfg.FS, cfg.MaxBytes, n.usedBytes}
	}
	defer func() {
		if err != nil {
			err = errors.Join(disk.UnreadableIsCorrupt(err), n.close(false))
		}
	}()
	defer disk.Recover(&err)

	if n.disk, err = disk.Open(cfg.FS, cfg.Dir, cfg.owner()); err != nil {
		return nil, err
	}
	if n.log, err = raftlog.Open(n.disk, len(cfg.Replicas), lim.segmentBytes); err != nil {
		return nil, err
	}
	n.blanks.segment = n.log.Newest()
	data := state.Config{
		Shards: len(cfg.Replicas), CacheBytes: cfg.CacheBytes, BufferBytes: cmp.Or(cfg.BufferBytes, lim.bufferBytes()), Log: cfg.Log, Fail: env.fail,
		Budget: cfg.Budget, Now: cfg.Now, Records: cfg.Records,
	}
	if err := n.checkData(data); err != nil {
		return nil, err
	}
	if n.state, err = state.Open(n.disk, data); err != nil {
		return nil, err
	}
	for shard, nodes := range cfg.Replicas {
		r, err := openReplica(n, wire.Shard(shard), nodes)
		if err != nil {
			return nil, fmt.Errorf("shard %d: %w", shard, err)
		}
		n.replicas = append(n.replicas, r)
	}
	if slices.ContainsFunc(n.replicas, (*replica).alone) { // no peer would have an acknowledged write that passed for a torn one
		n.log.KeepEndExact()
	}
	return n, nil
}

// Preview visits each shard of a store that is not open, with every entry of its log applied, committed or not.
// An open store shows those only once it has heard from a leader. Its errors are those of Open.
func Preview(cfg Config, visit func(wire.Shard, kv.Reader)) (err error) {
	if err := cfg.complete(); err != nil {
		return err
	}
	n := &node{Config: cfg}
	defer func() { err = errors.Join(disk.UnreadableIsCorrupt(err), n.close(false)) }()
	defer disk.Recover(&err)
	if n.disk, err = disk.Open(cfg.FS, cfg.Dir, cfg.owner()); err != nil {
		return err
	}
	if n.log, err = raftlog.Open(n.disk, len(cfg.Replicas), defaultLimits.segmentBytes); err != nil || n.log.Durable() == 0 {
		return err
	}
	data := state.Config{Shards: len(cfg.Replicas), CacheBytes: salvageBytes, Log: cfg.Log, Fail: func(error) {}}
	if n.state, err = state.Inspect(n.disk, data); err != nil {
		return err
	}
	for i := range cfg.Replicas {
		shard := wire.Shard(i)
		mark, err := n.state.Mark(shard)
		if err == nil {
			err = checkMark(n.log.Shard(shard), mark)
		}
		if err == nil {
			_, err = applyLog(n.state, n.log.Shard(shard), shard, mark)
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
		visit(shard, n.state.Reader(shard))
	}
	return nil
}

// checkData returns ErrCorrupt unless the data goes with the log. It must come before Pebble is opened for writing,
// which deletes every file that a missing or shortened manifest does not name.
func (n *node) checkData(cfg state.Config) (err error) {
	if n.log.Durable() == 0 {
		return nil // Pebble may have yet to be created
	}
	data, err := state.Inspect(n.disk, cfg)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, data.Close()) }()
	for shard := range cfg.Shards {
		mark, err := data.Mark(wire.Shard(shard))
		if err == nil {
			err = checkMark(n.log.Shard(wire.Shard(shard)), mark)
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return nil
}

func checkMark(log *raftlog.Shard, mark state.Mark) error {
	if hard := log.Hard(); !hard.Dropping && epochOf(mark.Term) > epochOf(hard.Members.At.Term) {
		return disk.Corruptf("the end of the log is missing: the data is from a later epoch")
	}
	return log.Check(mark.Position)
}

// close releases whatever was opened. No task may be running.
func (n *node) close(healthy bool) error {
	var errs []error
	if n.log != nil {
		errs = append(errs, n.log.Close())
	}
	if n.state != nil {
		if healthy && !n.full {
			var shards []wire.Shard
			for _, r := range n.replicas {
				shards = append(shards, r.shard)
			}
			errs = append(errs, n.state.Flush(shards...)) // only to spare the next start from applying the log again
		}
		errs = append(errs, n.state.Close())
	}
	if n.disk != nil {
		errs = append(errs, n.disk.Close())
	}
	return errors.Join(errs...)
}
