package actor

import (
	"fmt"
	"os"
	"time"

	"berth.dev/berth/internal/base/memory"
	"berth.dev/berth/internal/sdkcore/host"
)

// relief is how a host answers the pressure on its process's memory. It belongs to the goroutine that keeps time.
type relief struct {
	monitor *memory.Monitor
	cycle   uint64 // of the last reading that it acted on
	full    bool   // as the homes were last told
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
	return err
}

func (s *server) watchMemory(cfg Config) {
	s.monitor = memory.Watch(memory.Config{Budget: memory.Size(cfg.Memory), TuneCollector: cfg.TuneCollector})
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
	reading := s.monitor.Reading()
	if reading.Pressure < memory.High || reading.Cycle == s.cycle {
		return
	}
	s.cycle = reading.Cycle
	idleness := new(host.Idleness)
	s.eachShard(func(core *host.Shard, now time.Duration) { core.AddIdleness(now, idleness) })
	cutoff := idleness.Cutoff(reading.Excess())
	s.eachShard(func(core *host.Shard, now time.Duration) { core.SleepIdle(now, cutoff) })
}
