package actor

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/bearer"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// stage is what a host's heartbeats say of it. It only ever rises.
type stage int

const (
	serving stage = iota
	draining
	gone
)

// links is a host's connections to the nodes of its datacenter.
type links struct {
	tls     *tls.Config
	removed transport.Removals
	tokens  *bearer.Keeper
	dialers sync.WaitGroup
	conns   [256]atomic.Pointer[transport.Conn] // by the node's index
	shards  atomic.Pointer[[]*shard]            // made at the first welcome, which says how many
	talked  atomic.Bool                         // a shard has sent something since the last routine heartbeat

	// mu also keeps heartbeats in order. It may be held while a shard is locked, never the reverse.
	mu      sync.Mutex
	stage   stage
	cluster string                        // the first ID that a node has given
	hangUps map[string]context.CancelFunc // by address
	listed  []string                      // by the node's index; empty once it is removed

	stopWatching context.CancelFunc // the file of roots

	remembering sync.Mutex // keeps the writes of that list in order
}

func (s *server) connect(addresses []string, config *tls.Config, roots *pki.Roots) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tls, s.hangUps = s.removed.Guard(config), make(map[string]context.CancelFunc)
	for _, address := range transport.RecallNodes(addresses) {
		s.dial(address)
	}
	var watching context.Context
	watching, s.stopWatching = context.WithCancel(s.values)
	s.dialers.Go(func() { roots.Watch(watching, s.reconnect) })
}

// reconnect closes every connection. Each is dialled again at once.
func (s *server) reconnect() {
	for i := range s.conns {
		if conn := s.conns[i].Load(); conn != nil {
			conn.Close()
		}
	}
}

// dial stays connected to an address. The caller holds s.mu.
func (s *server) dial(address string) {
	if s.hangUps[address] != nil {
		return
	}
	ctx, hangUp := context.WithCancel(s.values)
	s.hangUps[address] = hangUp
	hello := &wire.Hello{Role: wire.Hello_HOST, Addr: uint64(s.cfg.Addr)}
	s.dialers.Go(func() {
		transport.KeepAs(ctx, address, s.tls, hello, s.tokens, func(conn *transport.Conn, welcome *wire.Welcome) {
			if err := s.check(welcome); err != nil {
				s.log.Error("not using a node", "address", address, "error", err)
			} else if s.join(address, conn, welcome) {
				s.listen(conn, wire.Addr(welcome.Addr))
			}
		}, func(*transport.Refusal) {}) // it is logged
	})
}

// check refuses a node of another cluster or datacenter than the first, whose leases and terms would be taken for ours.
func (s *server) check(welcome *wire.Welcome) error {
	if wire.Addr(welcome.Addr).Index() < 0 || welcome.Shards < 1 || welcome.Shards > 256 {
		return fmt.Errorf("its welcome makes no sense: %v", welcome)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	shards := s.allShards()
	s.cluster = cmp.Or(s.cluster, welcome.Cluster)
	switch {
	case welcome.Cluster != "" && welcome.Cluster != s.cluster:
		return errors.New("it is of another cluster than before: restart this host to join that one")
	case shards == nil && s.stage == serving:
		shards = make([]*shard, welcome.Shards)
		for i := range shards {
			shards[i] = &shard{server: s, datacenter: welcome.Datacenter}
			shards[i].core = host.NewShard(&s.cfg, wire.Shard(i), shards[i])
			shards[i].core.LimitCache(s.cache / len(shards))
		}
		s.shards.Store(&shards)
	case shards != nil && (shards[0].datacenter != welcome.Datacenter || len(shards) != int(welcome.Shards)):
		return fmt.Errorf("it is in %s with %d shards, and this host is in %s with %d",
			welcome.Datacenter, welcome.Shards, shards[0].datacenter, len(shards))
	}
	return nil
}

// join dials the nodes that a welcome names, and reports whether to use its own connection.
func (s *server) join(address string, conn *transport.Conn, welcome *wire.Welcome) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stage == gone || s.allShards() == nil {
		return false
	}
	if s.learn(welcome); s.removed.Bars(conn) {
		return false
	}
	// Another name for a listed node, or a load balancer, would give that node two connections.
	if len(welcome.Nodes) > 0 && !slices.Contains(s.listed, address) {
		s.hangUp(address)
		return false
	}
	s.conns[wire.Addr(welcome.Addr).Index()].Store(conn)
	beat, _ := s.beat()
	beat.Patient = false
	s.cfg.Introduce(beat)
	conn.Send(wire.Frame{Body: beat})
	s.eachShard(func(core *host.Shard, now time.Duration) { core.Reconnected(now, wire.Addr(welcome.Addr)) })
	return true
}

// learn dials the nodes that a welcome adds, and hangs up on those that it shows removed. An older welcome undoes neither. The caller holds s.mu.
func (s *server) learn(welcome *wire.Welcome) {
	s.removed.Learn(welcome)
	for i := range s.conns {
		if conn := s.conns[i].Load(); conn != nil && s.removed.Bars(conn) {
			conn.Close()
		}
	}
	before := slices.Clone(s.listed)
	for i, address := range welcome.Nodes {
		if i == len(s.listed) {
			s.listed = append(s.listed, address)
		} else if address == "" {
			s.hangUp(s.listed[i])
			s.listed[i] = ""
		}
	}
	if !slices.Equal(before, s.listed) {
		for _, address := range s.present() {
			s.dial(address)
		}
		s.dialers.Go(s.remember)
	}
}

// present lists the nodes that have not been removed. The caller holds s.mu.
func (s *server) present() []string {
	return slices.DeleteFunc(slices.Clone(s.listed), func(address string) bool { return address == "" })
}

// remember waits for the disk, so it runs by itself: heartbeats must not wait with it.
func (s *server) remember() {
	s.remembering.Lock()
	defer s.remembering.Unlock()
	s.mu.Lock()
	present := s.present()
	s.mu.Unlock()
	transport.RememberNodes(present)
}

// hangUp forgets the address, which a later node may have. The caller holds s.mu.
func (s *server) hangUp(address string) {
	if hangUp := s.hangUps[address]; hangUp != nil {
		hangUp()
		delete(s.hangUps, address)
	}
}

func (s *server) listen(conn *transport.Conn, node wire.Addr) {
	shards := s.allShards()
	err := conn.Run(func(f wire.Frame) {
		if welcome, ok := f.Body.(*wire.Welcome); ok {
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.stage != gone {
				s.learn(welcome)
			}
		} else if f.From = node; int(f.Shard) < len(shards) {
			shards[f.Shard].do(func(core *host.Shard, now time.Duration) {
				if _, isCall := f.Body.(*wire.Request); isCall {
					core.NeedLeaseFrom(conn.InStepSince())
				}
				core.Receive(now, f)
			})
		}
	})
	s.mu.Lock() // or the shards could hear of this end after the start of the next connection
	if s.conns[node.Index()].CompareAndSwap(conn, nil) {
		s.eachShard(func(core *host.Shard, now time.Duration) { core.Disconnected(now, node) })
	}
	s.mu.Unlock()
	s.log.Debug("connection ended", "peer", node, "error", err)
}

func (s *server) allShards() []*shard {
	if shards := s.shards.Load(); shards != nil {
		return *shards
	}
	return nil
}

// send loses the frame if the node is away or behind. Whoever waits for it asks again.
func (s *server) send(f wire.Frame) {
	s.talked.Store(true)
	if conn := s.conns[f.To.Index()].Load(); conn != nil {
		conn.Send(f)
	}
}

// beat makes a heartbeat, and reports whether any actor is busy. The caller holds s.mu.
func (s *server) beat() (beat *wire.Heartbeat, busy bool) {
	beat = &wire.Heartbeat{AskedAt: int64(clock.Now()), Draining: s.stage >= draining, Gone: s.stage == gone, Patient: true}
	beat.Full = s.memoryIsFull()
	for i, sh := range s.allShards() {
		if sh.idle.Load() {
			beat.MarkIdle(wire.Shard(i))
			continue
		}
		sh.do(func(core *host.Shard, now time.Duration) {
			core.Report(now, beat)
			busy = busy || core.Busy()
		})
	}
	s.cfg.Load.Report(beat)
	return beat, busy
}

// heartbeat sends one that is wanted at once.
func (s *server) heartbeat() {
	s.mu.Lock()
	defer s.mu.Unlock()
	beat, _ := s.beat()
	beat.Patient = false
	s.sendToAll(wire.Frame{Body: beat})
}

// routineHeartbeat reports whether the host has been idle since the last. If not, this one can share a reply's packet.
func (s *server) routineHeartbeat() (idle bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	beat, busy := s.beat()
	talked := s.talked.Swap(false)
	s.sendToAll(wire.Frame{Body: beat, Lazy: talked && beat.Patient})
	return !talked && !busy
}

func (s *server) sendToAll(f wire.Frame) {
	for i := range s.conns {
		if conn := s.conns[i].Load(); conn != nil {
			conn.Send(f)
		}
	}
}

func (s *server) announce(next stage) {
	s.mu.Lock()
	s.stage = next
	s.mu.Unlock()
	s.heartbeat()
}

// leave gives up the leases before it says so, since the home then need not wait for them to lapse.
func (s *server) leave() {
	s.eachShard((*host.Shard).Close)
	s.announce(gone)
	s.mu.Lock()
	for _, hangUp := range s.hangUps {
		hangUp()
	}
	s.mu.Unlock()
	s.stopWatching()
	s.dialers.Wait()
}
