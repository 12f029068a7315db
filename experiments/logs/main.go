// Logs drives Berth's Raft log, and one built on Pebble, with the same traffic. journal/store-log.md reads the results.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
)

const (
	groups = 16
	// keepBytes is how much log is kept, as by a node whose flushes keep up. It is trimmed once for each segmentBytes.
	keepBytes    = 192 << 20
	segmentBytes = 16 << 20
	// A lagging follower is sent what was written this long ago, in messages of readBytes.
	lagBytes  = 128 << 20
	readBytes = 256 << 10
	// warmBytes are written before the measurement, so that both logs are trimming and reusing files.
	warmBytes = 3 * keepBytes
)

// raftLog is what a store needs of its log.
type raftLog interface {
	// add queues an entry, and sync makes all that are queued durable, with one write.
	add(group int, e pb.Entry) error
	sync() error
	// trim drops the entries before an index in each group.
	trim(first [groups]uint64) error
	// read returns a group's entries in [from, to), up to readBytes of them.
	read(group int, from, to uint64) ([]pb.Entry, error)
	close() error
}

// traffic is one row of the table.
type traffic struct {
	name               string
	minBytes, maxBytes int // of an entry
	perSecond          int // bytes
	lagging            bool
}

var rows = []traffic{
	{"small", 300, 1500, 4e6, false},
	{"large-20", 5e3, 50e3, 20e6, false},
	{"large-100", 5e3, 50e3, 100e6, false},
	{"lagging-50", 5e3, 50e3, 50e6, true},
}

func main() {
	var (
		dir    = flag.String("dir", os.TempDir(), "a folder on the disk to measure")
		length = flag.Duration("for", 15*time.Second, "the length of each measurement")
		only   = flag.String("traffic", "", "measure only the rows whose names contain this")
	)
	flag.Parse()
	logs := []struct {
		name string
		open func(dir string) (raftLog, error)
	}{
		{"segments", openSegments},
		{"pebble, 64 MiB", func(dir string) (raftLog, error) { return openPebble(dir, 64<<20) }},
		{"pebble, 512 MiB", func(dir string) (raftLog, error) { return openPebble(dir, 512<<20) }},
	}
	fmt.Println("| Traffic | Log | MB/s | Syncs/s | CPU, ms per MB | CPU, µs per sync | Bytes to the device per byte | Sync p50, ms | p99, ms |")
	fmt.Println("|---|---|---|---|---|---|---|---|---|")
	for _, t := range rows {
		for _, l := range logs {
			if !strings.Contains(t.name, *only) {
				continue
			}
			result, err := measure(*dir, l.open, t, *length)
			if err != nil {
				log.Fatal(err)
			}
			fmt.Printf("| %s | %s | %s |\n", t.name, l.name, result)
		}
	}
}

func measure(parent string, open func(string) (raftLog, error), t traffic, length time.Duration) (result string, err error) {
	dir, err := os.MkdirTemp(parent, "berth-logs")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	l, err := open(dir)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, l.close()) }()
	d := newDriver(l, t)
	for d.written < warmBytes {
		if err := d.step(d.written + 1<<20); err != nil {
			return "", err
		}
	}
	time.Sleep(2 * time.Second) // for the warm-up's flushes and compactions to end

	d.syncs = nil
	warm, before, began := d.written, readUsage(dir), time.Now()
	for time.Since(began) < length {
		due := warm + int(time.Since(began).Seconds()*float64(t.perSecond))
		if due <= d.written {
			time.Sleep(200 * time.Microsecond)
		} else if err := d.step(min(due, d.written+4<<20)); err != nil {
			return "", err
		}
	}
	after, megabytes, seconds := readUsage(dir), float64(d.written-warm)/1e6, time.Since(began).Seconds()
	cpu, syncs := (after.cpu - before.cpu).Seconds(), float64(len(d.syncs))
	slices.Sort(d.syncs)
	return fmt.Sprintf("%.0f | %.0f | %.1f | %.0f | %.2f | %.2f | %.1f", megabytes/seconds, syncs/seconds, 1e3*cpu/megabytes, 1e6*cpu/syncs,
		float64(after.written-before.written)/1e6/megabytes, 1e3*d.syncs[len(d.syncs)/2].Seconds(), 1e3*d.syncs[len(d.syncs)*99/100].Seconds()), nil
}

// driver uses a log as a store's loop does: all entries that are due share one sync.
type driver struct {
	traffic
	log    raftLog
	random *rand.Rand
	noise  []byte // entries are cut from this, so they do not compress

	written int
	next    [groups]uint64   // the index of each group's next entry
	marks   [][groups]uint64 // next, at each multiple of segmentBytes
	sent    [groups]uint64   // the lagging follower has the entries before these
	turn    int              // the group that it reads next
	syncs   []time.Duration
}

func newDriver(l raftLog, t traffic) *driver {
	d := &driver{traffic: t, log: l, random: rand.New(rand.NewPCG(1, 2)), noise: make([]byte, 8<<20)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(d.noise) // it cannot fail
	for group := range groups {
		d.next[group], d.sent[group] = 1, 1
	}
	return d
}

// step writes entries up to a total of bytes, syncs them, and then trims and reads whatever is due.
func (d *driver) step(upTo int) error {
	began := time.Now()
	for d.written < upTo {
		group, size := d.random.IntN(groups), d.minBytes+d.random.IntN(d.maxBytes-d.minBytes)
		data := d.noise[d.random.IntN(len(d.noise)-size):][:size]
		if err := d.log.add(group, pb.Entry{Term: uint64(1), Index: d.next[group], Data: data}); err != nil {
			return err
		}
		d.next[group]++
		d.written += size
	}
	if err := d.log.sync(); err != nil {
		return err
	}
	d.syncs = append(d.syncs, time.Since(began))
	if d.written/segmentBytes > len(d.marks) {
		d.marks = append(d.marks, d.next)
		if old := len(d.marks) - keepBytes/segmentBytes; old >= 0 {
			if err := d.log.trim(d.marks[old]); err != nil {
				return err
			}
		}
	}
	return d.readBack()
}

// readBack reads each entry once, about lagBytes after it was written. It takes a few messages at a time.
func (d *driver) readBack() error {
	old := len(d.marks) - lagBytes/segmentBytes
	if !d.lagging || old < 0 {
		return nil
	}
	for range 8 {
		d.turn = (d.turn + 1) % groups
		from, to := d.sent[d.turn], d.marks[old][d.turn]
		if from == to {
			continue
		}
		entries, err := d.log.read(d.turn, from, to)
		if err != nil || len(entries) == 0 || entries[0].Index != from {
			return errors.Join(fmt.Errorf("cannot read entry %d of group %d", from, d.turn), err)
		}
		d.sent[d.turn] += uint64(len(entries))
	}
	return nil
}

// usage is the whole process's CPU time, so it includes Pebble's background work, and the whole device's writes.
// Linux's count for one process will not do: it charges a large page of its cache in full when one block of it changes.
type usage struct {
	cpu     time.Duration
	written int64 // 0 except on Linux
}

func readUsage(dir string) (u usage) {
	var r syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &r) // it cannot fail
	u.cpu = time.Duration(r.Utime.Nano() + r.Stime.Nano())
	var stat unix.Stat_t
	if unix.Stat(dir, &stat) != nil {
		return u
	}
	device := uint64(stat.Dev) //nolint:unconvert // its type depends on the system
	text, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
	if fields := strings.Fields(string(text)); len(fields) > 6 {
		sectors, _ := strconv.ParseInt(fields[6], 10, 64)
		u.written = 512 * sectors
	}
	return u
}
