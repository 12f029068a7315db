package actor

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/logqueue"
	"berth.dev/berth/internal/net/bearer"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/sdkcore/foreign"
	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/sdkcore/throttle"
	"berth.dev/berth/internal/wire"
)

// Config says how a host reaches its datacenter. The zero Config takes everything from the environment.
type Config struct {
	// Name identifies the host in replies and logs. If empty it is $BERTH_HOST_NAME, or else the machine's name.
	Name string
	// Nodes are addresses (host:port) of nodes of one datacenter. One is enough to find the rest.
	// If empty they are $BERTH_NODES, separated by commas. If $BERTH_NODES_FILE names a file, those that are found are remembered in it.
	Nodes []string
	// CAFile holds the certificate of the cluster's authority. If empty it is $BERTH_CA.
	CAFile string
	// TLS, if set, is used in place of CAFile. Connections then outlast the withdrawal of a root, until the host restarts.
	TLS *tls.Config
	// Token returns the host's token, whose namespace must be that of all its kinds. It is asked again halfway through each
	// token's life, at least once a minute, and when a node has refused one; no connection or actor is disturbed by that.
	// If nil it is $BERTH_TOKEN, or else whatever the file $BERTH_TOKEN_FILE holds each time. Open namespaces need none.
	Token func(context.Context) (string, error)
	// Version is that of the program, such as a build number: a later deploy has a higher one. If 0 it is $BERTH_HOST_VERSION.
	// An actor is never woken on a lower version than it has been, and a host that ends hands its actors to the highest.
	// So to roll back, deploy the older program under a higher version.
	Version uint64
	// Grace bounds how long the host takes to hand over its actors. If 0 it is $BERTH_HOST_GRACE, such as "20s", or else 10 s.
	Grace time.Duration
	// Lease is the longest pause that costs the host no actor, and so also how long its actors' callers wait if it dies.
	// It is from 1.2 to 3 s. If 0 it is $BERTH_HOST_LEASE, such as "2s", or else 1.2 s.
	Lease time.Duration
	// Memory is the budget of the whole process, in bytes. As it nears that, the host puts its least recently used actors to
	// sleep, then takes no new actors, and then refuses calls. If 0 it is $BERTH_HOST_MEMORY, such as "4GiB", or else three
	// quarters of the cgroup's limit or of the machine's memory.
	Memory int64
	// Cache is how much of that the keys of lazy kinds may take: see [Spec.Lazy]. If 0 it is $BERTH_HOST_CACHE, or else a fifth.
	Cache int64
	// TuneCollector lets the host set the garbage collector's soft limit and pace from Memory, which saves CPU time.
	// GOMEMLIMIT and GOGC still take precedence. Without it the host changes no setting, and only starts a collection near the budget.
	// It is off by default because those settings apply to the whole program, and it spends memory. Turn it on if the process is only a host.
	// In one noisy run the collector fell from 11.1% of a host's profile to no sample, and the largest host grew from 88 to 386 MiB
	// (journal/memory-budget.md).
	TuneCollector bool
	// Ready, if set, is called once every shard can place actors here. A rolling deploy should wait for that. It must not block.
	Ready func()
	// Log hears of connections and of handlers that panic or overrun. If nil it is slog.Default().
	// Its handler is called from a goroutine of its own. If that blocks, the host goes on, and keeps its last 1,024 lines for it.
	Log *slog.Logger
}

const (
	defaultGrace = 10 * time.Second
	longestLease = 3 * time.Second
	// slowStart is how long a host waits to be admitted before it says so. A wrong address looks like a node that is down.
	slowStart = 10 * time.Second
)

// Serve hosts the given kinds of actor until ctx ends. Then it hands them over, a few at a time: each finishes its
// running handler, runs its hook for sleep, and wakes elsewhere when it is next needed. Within Config.Grace it returns nil.
//
// It returns an error for a bad Config or Kind, or once hung handlers have left it no memory to serve with for a minute.
// The process should then exit. Nodes that cannot be reached are tried again for as long as it runs. Each Serve is a host of its own, and many may share a process.
func Serve(ctx context.Context, cfg Config, kinds ...Kind) error {
	s, err := newServer(context.WithoutCancel(ctx), cfg, kinds)
	if err != nil {
		return fmt.Errorf("actor: %w", err)
	}
	defer s.flushLog()
	defer s.monitor.Release()
	slow := time.AfterFunc(slowStart, func() {
		s.log.Warn("not ready yet; still trying", "reached_a_node", s.allShards() != nil)
	})
	s.run(ctx, s.admitted)
	if slow.Stop(); ctx.Err() == nil {
		s.log.Info("hosting actors", "datacenter", s.allShards()[0].datacenter, "version", s.cfg.Version)
		if cfg.Ready != nil {
			cfg.Ready()
		}
	}
	s.run(ctx, func() bool { return s.clogged })

	s.announce(draining)
	s.eachShard(func(core *host.Shard, now time.Duration) { core.Drain(now, s.grace) })
	timeout, cancel := context.WithTimeout(s.values, s.grace)
	defer cancel()
	s.run(timeout, s.drained)
	if left := s.awake(); left > 0 {
		s.log.Warn("the grace ended before every actor had stopped", "actors", left, "grace", s.grace)
	} else if !s.drained() {
		s.log.Error("the grace ended before every socket that lost a late send was closed", "grace", s.grace)
	}

	if s.leave(); s.clogged {
		return errors.New("actor: handlers that never returned have filled this process's memory: exit, so that it can be started again")
	}
	return nil
}

// server is one host.
type server struct {
	cfg      host.Config
	programs map[*host.Kind]*program
	log      *slog.Logger
	flushLog func()
	values   context.Context // the parent of every handler's context
	now      func() time.Duration
	grace    time.Duration

	checksState bool // see stateWatch

	receipts   int           // in all shards, at the last tick
	tickIdleAt time.Duration // when the shards that are idle next get a tick
	beatNow    chan struct{}
	idle       atomic.Bool // it ticks only at each heartbeat
	tickNow    chan struct{}
	links
	relief
}

func newServer(values context.Context, cfg Config, kinds []Kind) (*server, error) {
	s := &server{values: values, now: clock.Now, beatNow: make(chan struct{}, 1), tickNow: make(chan struct{}, 1)}
	if err := s.compile(kinds); err != nil {
		return nil, err
	}
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	s.cfg.Name, s.cfg.Addr, s.cfg.Wall = cfg.Name, wire.HostAddr(rand.Uint64()), time.Now
	s.cfg.Version, s.cfg.Lease, s.grace = cfg.Version, cfg.Lease, cfg.Grace
	s.cfg.Retries, s.cfg.Answers.Mutex, s.cfg.Load.Mutex = new(throttle.Budget), new(sync.Mutex), new(sync.Mutex)
	s.cfg.Trials = &host.TrialSlot{Mutex: new(sync.Mutex), Freed: func() { go s.eachShard((*host.Shard).ResumeTrials) }}
	// This check reports a late change that only a type's own encoding can see, as one inside a closure that its handler made, which would be lost silently.
	// It is off by default because it decodes the state once more for each call, and ends the host if a map is being written just then.
	// Turn it on in tests and staging, as actortest and berth dev do. Its cost was not measured (journal/bugs/late-write-is-silent.md).
	s.checksState = os.Getenv("BERTH_HOST_CHECK_STATE") == "1"
	queued := logqueue.New(cfg.Log.Handler()) // some lines are written under a shard's lock
	s.log, s.flushLog = slog.New(queued).With("host", cfg.Name), queued.Flush
	s.logOverruns()
	s.tokens = bearer.Keep(cfg.Token)
	s.watchMemory(cfg)
	foreign.OfferPause(values, s.pause)
	s.connect(cfg.Nodes, cfg.TLS, pki.NoteRoots(cfg.CAFile))
	return s, nil
}

func (s *server) compile(kinds []Kind) error {
	if len(kinds) == 0 {
		return errors.New("no kinds of actor to serve")
	}
	s.programs = make(map[*host.Kind]*program)
	names := make(map[string]bool)
	for _, kind := range kinds {
		p, err := kind.compile()
		if err != nil {
			return err
		}
		if names[p.kind.Name] {
			return fmt.Errorf("%s is given twice", p.kind.Name)
		}
		names[p.kind.Name], s.programs[&p.kind] = true, p
		s.cfg.Kinds = append(s.cfg.Kinds, &p.kind)
	}
	return nil
}

// complete fills in the empty fields.
func (c *Config) complete() (err error) {
	c.Log = cmp.Or(c.Log, slog.Default())
	if c.Name = cmp.Or(c.Name, os.Getenv("BERTH_HOST_NAME")); c.Name == "" {
		if c.Name, err = os.Hostname(); err != nil {
			return fmt.Errorf("no name: set Config.Name or BERTH_HOST_NAME: %w", err)
		}
	}
	if text := os.Getenv("BERTH_HOST_VERSION"); c.Version == 0 && text != "" {
		if c.Version, err = strconv.ParseUint(text, 10, 64); err != nil {
			return fmt.Errorf("BERTH_HOST_VERSION is %q: want a whole number that rises with each deploy", text)
		}
	}
	if text := os.Getenv("BERTH_HOST_GRACE"); c.Grace == 0 && text != "" {
		if c.Grace, err = time.ParseDuration(text); err != nil {
			return fmt.Errorf("BERTH_HOST_GRACE is %q: want a time such as 20s", text)
		}
	}
	c.Grace = cmp.Or(c.Grace, defaultGrace)
	if err := c.completeLease(); err != nil {
		return err
	}
	if err := c.completeMemory(); err != nil {
		return err
	}
	if len(c.Nodes) == 0 {
		c.Nodes = strings.FieldsFunc(os.Getenv("BERTH_NODES"), func(r rune) bool { return r == ',' || r == ' ' })
	}
	if len(c.Nodes) == 0 {
		return errors.New("no nodes: start this host with `berth dev run -- COMMAND`, or set Config.Nodes or BERTH_NODES")
	}
	if c.TLS != nil {
		c.CAFile = ""
		return nil
	}
	if c.CAFile = cmp.Or(c.CAFile, os.Getenv("BERTH_CA")); c.CAFile == "" {
		return errors.New("no certificate authority: set Config.CAFile or BERTH_CA")
	}
	c.TLS, err = pki.ClientTLS(c.CAFile)
	return err
}

func (c *Config) completeLease() (err error) {
	if text := os.Getenv("BERTH_HOST_LEASE"); c.Lease == 0 && text != "" {
		c.Lease, err = time.ParseDuration(text)
		if err != nil {
			return fmt.Errorf("BERTH_HOST_LEASE is %q: want a time such as 2s", text)
		}
	}
	c.Lease = cmp.Or(c.Lease, wire.ShortestLease)
	if c.Lease < wire.ShortestLease || c.Lease > longestLease {
		return fmt.Errorf("the lease is %v: want %v to %v", c.Lease, wire.ShortestLease, longestLease)
	}
	return nil
}

// run keeps time for the host until ctx ends or done says so.
func (s *server) run(ctx context.Context, done func() bool) {
	period, lastBeat := host.TickEvery, s.now()
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for !done() {
		select {
		case <-ctx.Done():
			return
		case <-s.beatNow:
			s.heartbeat()
		case <-s.tickNow:
			if period != host.TickEvery {
				period = host.TickEvery
				ticker.Reset(period)
				if s.now()-lastBeat >= host.HeartbeatEvery-host.TickEvery { // the reset would put it off
					lastBeat = s.now()
					s.heartbeat()
				}
			}
		case due := <-ticker.C:
			s.cfg.Load.Ticked(time.Since(due))
			// Ticks are dropped during a pause, so counting them would delay the heartbeat just when it is most needed.
			if now := s.now(); now-lastBeat >= host.HeartbeatEvery-host.TickEvery/2 {
				lastBeat = now
				next := host.TickEvery
				s.idle.Store(true) // first, or a handler that starts meanwhile would not ask for ticks
				if s.routineHeartbeat() {
					next = host.HeartbeatEvery // each tick wakes a thread
				} else {
					s.idle.Store(false)
				}
				if next != period {
					period = next
					ticker.Reset(period)
				}
			}
			s.tick()
		}
	}
}

// resumeTicks is called as a handler starts. The rare ticks of an idle host would look like pauses, and give it extra time.
func (s *server) resumeTicks() {
	if s.idle.Load() && s.idle.Swap(false) {
		select {
		case s.tickNow <- struct{}{}:
		default:
		}
	}
}

func (s *server) tick() {
	s.relieveMemory()
	s.shareCache()
	receipts := 0
	shards, now := s.allShards(), s.now()
	tickIdle := now >= s.tickIdleAt
	if tickIdle {
		s.tickIdleAt = now + recheckEvery
	}
	for _, sh := range shards {
		if sh.idle.Load() && !tickIdle {
			continue
		}
		sh.do(func(core *host.Shard, now time.Duration) {
			core.Tick(now)
			receipts += core.ShareReceipts(s.receipts)
			sh.retired.tick(now, len(shards))
		})
	}
	s.receipts = receipts
}

func (s *server) eachShard(event func(core *host.Shard, now time.Duration)) {
	for _, sh := range s.allShards() {
		sh.do(event)
	}
}

// eachShardInUse leaves out those that are idle.
func (s *server) eachShardInUse(event func(core *host.Shard, now time.Duration)) {
	for _, sh := range s.allShards() {
		if !sh.idle.Load() {
			sh.do(event)
		}
	}
}

// admitted reports whether every shard has given this host a lease, and so knows its methods.
func (s *server) admitted() bool {
	all := s.allShards() != nil
	s.eachShard(func(core *host.Shard, now time.Duration) { all = all && core.Patient(now) })
	return all
}

func (s *server) drained() bool {
	all := true
	s.eachShard(func(core *host.Shard, _ time.Duration) { all = all && core.Drained() })
	return all
}

func (s *server) awake() (n int) {
	for _, sh := range s.allShards() {
		sh.mu.Lock()
		n += sh.core.Awake()
		sh.mu.Unlock()
	}
	return n
}
