package actor

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"time"

	"berth.dev/berth/internal/base/memory"
	"berth.dev/berth/internal/sdkcore/host"
)

// relief is how a host answers the pressure on its process's memory. It belongs to the goroutine that keeps time.
type relief struct {
	monitor *memory.Monitor
	cycle   uint64 // of the last reading that it acted on
	cache   int    // its budget, or 0 if no kind is lazy
	given   int    // of that, which it has given up because memory was short
	full    bool   // as the homes were last told

	clog    host.Clog
	clogged bool
}

func (c *Config) completeMemory() error {
	asked := memory.Size(c.Memory)
	if asked == 0 {
		if err := asked.UnmarshalText([]byte(os.Getenv("BERTH_HOST_MEMORY"))); err != nil {
			return fmt.Errorf("BERTH_HOST_MEMORY: %w", err)
		}
	}
	budget, err := memory.Choose(asked, memory.MinHost)
	c.Memory = int64(budget)
	return cmp.Or(err, c.completeCache())
}

func (c *Config) completeCache() error {
	asked := memory.Size(c.Cache)
	if asked == 0 {
		if err := asked.UnmarshalText([]byte(os.Getenv("BERTH_HOST_CACHE"))); err != nil {
			return fmt.Errorf("BERTH_HOST_CACHE: %w", err)
		}
	}
	if c.Cache = cmp.Or(int64(asked), c.Memory/5); c.Cache < 0 || c.Cache > c.Memory/2 {
		return fmt.Errorf("the cache is %d bytes: want at most half of the host's memory, which is %v", c.Cache, memory.Size(c.Memory))
	}
	return nil
}

// shareCache divides the cache's budget among the shards, which have no lock in common. Each may have an equal part, and
// keeps what it has beyond that until the others need it. What is free goes to those that have actors, so one large actor can use the whole.
func (s *server) shareCache() {
	if s.cache == 0 {
		return
	}
	s.given = max(0, s.given-s.cache/1024) // so it has all of that back in about a minute
	shards, limit := len(s.allShards()), s.cache-s.given
	used, users := 0, 0
	s.eachShardInUse(func(core *host.Shard, _ time.Duration) { used, users = used+core.CachedBytes(), users+1 })
	free := limit - used
	s.eachShardInUse(func(core *host.Shard, _ time.Duration) {
		core.LimitCache(max(limit/shards, core.CachedBytes()+min(free, free/max(1, users))))
	})
}

func (s *server) cachedBytes() (bytes int) {
	s.eachShardInUse(func(core *host.Shard, _ time.Duration) { bytes += core.CachedBytes() })
	return bytes
}

// shrinkCache gives up so many bytes, and reports whether it could without falling below a quarter of its budget.
func (s *server) shrinkCache(bytes int) bool {
	limit := max(min(s.cache-s.given, s.cachedBytes()-bytes), s.cache/4)
	s.given = s.cache - limit
	return limit > s.cache/4
}

func (s *server) watchMemory(cfg Config) {
	s.monitor = memory.Watch(memory.Config{Budget: memory.Size(cfg.Memory), TuneCollector: cfg.TuneCollector})
	if slices.ContainsFunc(s.cfg.Kinds, func(k *host.Kind) bool { return k.Lazy }) {
		s.cache = int(cfg.Cache)
	}
	s.cfg.OutOfMemory = func() bool { return s.monitor.Pressure() >= memory.Exhausted }
	s.cfg.ShortOfMemory = func() bool { return s.monitor.Pressure() >= memory.High }
}

// memoryIsFull reports whether the host should be given no more actors.
func (s *server) memoryIsFull() bool { return s.monitor != nil && s.monitor.Pressure() >= memory.Tight }

// relieveMemory puts the least recently used actors to sleep, once for each collection that finds the pressure high.
func (s *server) relieveMemory() {
	if s.monitor == nil {
		return
	}
	if full := s.memoryIsFull(); full != s.full {
		s.full = full
		s.heartbeat()
	}
	if s.full {
		s.eachShard(func(core *host.Shard, _ time.Duration) { core.AddClog(&s.clog) })
	}
	s.clogged = s.clogged || s.clog.Check(s.now(), s.full)
	reading := s.monitor.Reading()
	if reading.Pressure < memory.High || reading.Cycle == s.cycle {
		return
	}
	s.cycle = reading.Cycle
	// The cache gives way first. The actors that have been idle longest have nothing in it, so their sleep would free little.
	if s.shrinkCache(int(reading.Excess() * float64(reading.Live))) {
		return
	}
	idleness := new(host.Idleness)
	s.eachShard(func(core *host.Shard, now time.Duration) { core.AddIdleness(now, idleness) })
	idle, working := idleness.Cutoff(reading.Excess()), idleness.WorkCutoff(reading.Overflow())
	s.eachShard(func(core *host.Shard, now time.Duration) {
		core.SleepIdle(now, idle)
		core.SleepWorking(now, working)
	})
}
