package bench

import (
	"context"
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
)

// sampleEvery is the length of one entry of the report's timeline.
const sampleEvery = time.Second

// The processes are read in turn over this long. All at once, they would take every core of a shared machine for several milliseconds.
const sampleSpread = sampleEvery / 5

// sampleProcesses reads what each node and host holds at the end of every second of the run.
func (g *generator) sampleProcesses(ctx context.Context) {
	all := map[string]report.Series{}
	for second := 0; time.Duration(second)*sampleEvery < g.w.End(); second++ {
		if !g.await(ctx, time.Duration(second+1)*sampleEvery) {
			return
		}
		processes, _ := g.cluster.processes(ctx) // a second without a reading repeats the one before
		processes = withoutSharedProcesses(processes)
		samples := make([]report.Sample, len(processes))
		var readers sync.WaitGroup
		for i, p := range processes {
			readers.Go(func() {
				pause(ctx, sampleSpread*time.Duration(i)/time.Duration(len(processes)))
				samples[i] = g.cluster.sample(ctx, p, all[p.Name].Last())
			})
		}
		readers.Wait()
		for i, p := range processes {
			series := all[p.Name]
			series.Role = p.Role
			series.Set(second, samples[i])
			all[p.Name] = series
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.facts.Samples = all
}

// withoutSharedProcesses keeps only the first of the hosts that run in one process.
func withoutSharedProcesses(processes []dev.Process) (distinct []dev.Process) {
	seen := map[string]bool{}
	for _, p := range processes {
		if url := metricsURL(p); url == "" || !seen[url] {
			distinct, seen[url] = append(distinct, p), true
		}
	}
	return distinct
}

// sample reads one process. What cannot be read, as when the process is frozen, keeps its last value.
func (t *target) sample(ctx context.Context, p dev.Process, last report.Sample) report.Sample {
	ctx, cancel := context.WithTimeout(ctx, sampleEvery*3/4)
	defer cancel()
	s, local := last, t.control != nil
	s.Ready = false
	if local && p.Data != "" {
		s.DiskBytes = allocatedBytes(p.Data)
	}
	if !isAlive(p) {
		return report.Sample{DiskBytes: s.DiskBytes}
	}
	if local {
		r, err := source{pid: p.PID, url: metricsURL(p), tokens: t.tokensFor(p)}.read(ctx)
		if err == nil {
			s.RSSBytes = r.rss
		}
		if p.Role != provision.RoleNode {
			return s
		}
	}
	m, err := scrape(ctx, metricsURL(p), t.tokensFor(p))
	if err != nil {
		return s
	}
	s.DebtBytes, s.Ready = int64(m["berth_compaction_debt_bytes"]), m["berth_ready"] == 1
	s.ShardsLed = int(m["berth_shards_led"])
	if !local {
		s.RSSBytes, s.DiskBytes = int64(m["process_resident_memory_bytes"]), int64(m["berth_disk_bytes"])
	}
	return s
}

// allocatedBytes adds up the disk blocks of a folder's files, as du does: preallocated space counts,
// holes do not, and a file with several names counts once.
func allocatedBytes(dir string) (total int64) {
	const blockSize = 512 // the unit of Stat_t.Blocks on every file system
	seen := map[uint64]bool{}
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if err == nil { // otherwise the node has just deleted the file
			stat := info.Sys().(*syscall.Stat_t)
			if !seen[stat.Ino] {
				total, seen[stat.Ino] = total+stat.Blocks*blockSize, true
			}
		}
		return nil
	})
	return total
}
