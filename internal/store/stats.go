package store

import (
	"context"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"berth.dev/berth/internal/wire"
)

// Lag is what a peer has not acknowledged of the committed entries, over the shards that this node leads.
type Lag struct {
	Entries uint64
	Bytes   uint64 // of the log, and of the data of each shard for which it needs a snapshot
}

// SnapshotCounts are totals since the store was opened.
type SnapshotCounts struct {
	Sent, Installed          uint64 // a snapshot counts as sent when it begins
	SentBytes, ReceivedBytes uint64
}

// stats is what the loop publishes at each tick.
type stats struct {
	lags      map[wire.Addr]Lag
	snapshots SnapshotCounts
	unseated  int
}

// Lag returns a peer's, as of the last tick.
func (s *Store) Lag(peer wire.Addr) Lag { return s.stats.Load().lags[peer] }

// Snapshots returns the counts as of the last tick.
func (s *Store) Snapshots() SnapshotCounts { return s.stats.Load().snapshots }

// Unseated counts the times that another node has taken a shard which this one led, and was the preferred leader of.
func (s *Store) Unseated() int { return s.stats.Load().unseated }

func (n *node) lags() map[wire.Addr]Lag {
	lags := map[wire.Addr]Lag{}
	for _, r := range n.replicas {
		if r.leading() {
			r.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
				lag, match := lags[wire.Addr(id)], min(r.commit, pr.Match)
				lag.Entries += r.commit - match
				if pr.State == tracker.StateSnapshot {
					lag.Bytes += r.size
				} else {
					lag.Bytes += r.lagBytes(match)
				}
				lags[wire.Addr(id)] = lag
			})
		}
	}
	return lags
}

// FreeBytes says how much room the disk has, if it can tell.
func (s *Store) FreeBytes() (free uint64, known bool) { return s.node.disk.Free() }

// Versions returns those in the disk's label.
func (s *Store) Versions() *wire.Versions { return s.node.disk.Versions() }

// RaiseVersions durably raises those in the disk's label. It may be called from any goroutine, but from one at a time.
func (s *Store) RaiseVersions(v *wire.Versions) error { return s.node.disk.RaiseVersions(v) }

// raftLogger passes on Raft's lines. Its running commentary on elections is only for debugging.
type raftLogger struct {
	log   *slog.Logger
	shard wire.Shard
}

func (l raftLogger) print(level slog.Level, format string, args ...any) {
	if ctx := context.Background(); l.log.Enabled(ctx, level) {
		l.log.Log(ctx, level, "raft", "shard", l.shard, "detail", fmt.Sprintf(format, args...))
	}
}

func (raftLogger) Debug(...any)                       {}
func (raftLogger) Debugf(string, ...any)              {}
func (l raftLogger) Info(v ...any)                    { l.Infof("%s", fmt.Sprint(v...)) }
func (l raftLogger) Infof(format string, v ...any)    { l.print(slog.LevelDebug, format, v...) }
func (l raftLogger) Warning(v ...any)                 { l.Warningf("%s", fmt.Sprint(v...)) }
func (l raftLogger) Warningf(format string, v ...any) { l.print(slog.LevelWarn, format, v...) }
func (l raftLogger) Error(v ...any)                   { l.Errorf("%s", fmt.Sprint(v...)) }
func (l raftLogger) Errorf(format string, v ...any)   { l.print(slog.LevelError, format, v...) }
func (l raftLogger) Fatal(v ...any)                   { l.Panic(v...) }
func (l raftLogger) Fatalf(format string, v ...any)   { l.Panicf(format, v...) }
func (raftLogger) Panic(v ...any)                     { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(format string, v ...any)     { panic(fmt.Sprintf(format, v...)) }
