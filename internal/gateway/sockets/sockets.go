package sockets

import (
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/limiter"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

const (
	maxSockets = 1 << 16
	maxSweeps  = 256 // of one namespace, whose hosts say when each is over
)

// Config is what a gateway gives its Sockets.
type Config struct {
	Cluster *cluster.Cluster
	Self    wire.Addr
	// FirstChannel is far from any that this node's earlier lives used.
	FirstChannel uint64
	Now          func() time.Duration
	// Call makes a call, and calls done exactly once, perhaps at once.
	Call func(m *wire.Request, done func(*wire.Reply))
	// Leader guesses who leads the shard in a datacenter, and Send sends there. The frame may be lost.
	Leader func(wire.DC) wire.Addr
	Send   func(wire.DC, *wire.Follow)
	Random func() uint64
	Note   func(event.Name)
}

// Client is the other end of a socket. Its methods must not block, or call back.
type Client interface {
	// Join comes just before a successful Opened. It is given the audience of the actor's other sockets here, or nil
	// if it is to make one, and returns that.
	Join(Audience) Audience
	// Opened answers the connect. After an error only Ended follows.
	Opened(*wire.Reply)
	// From Subscribe to Unsubscribe, the client gets whatever its audience is given, and no Deliver or Offer of its own.
	Subscribe()
	Unsubscribe()
	// Deliver queues a message, which must not be changed, or reports that the client is too far behind.
	Deliver(*wire.Post) bool
	// Offer queues an ephemeral message, which must not be changed, unless the client is behind.
	Offer(*wire.Post)
	// Hold counts the memory of a message that is yet to be delivered, until its result is called. It returns nil if there is no room.
	// A large message counts by its Size, and may have no data yet.
	Hold(*wire.Post) (release func())
	// Handled says that the actor has dealt with the client's oldest message, of so many bytes.
	// The client must bound what it has sent and not seen handled.
	Handled(bytes int)
	// Skipped says that some of the messages which are Handled from now on took no effect, because the hook for one failed
	// or the actor has closed the connection. Close follows, unless the client goes first.
	Skipped()
	// Close is to follow all that was delivered. Messages that the client sent before it may still be Handled or Dropped.
	Close(code uint32, reason string)
	// Dropped says that the socket has closed, and that the messages which were not Handled are no longer kept.
	Dropped()
	// Ended comes last, and once. Until then the socket takes memory here, even if its client has long gone.
	Ended()
}

// Sockets is those of one shard's keys at one node.
type Sockets struct {
	Config
	timers   timer.Queue
	count    limiter.Shares
	open     roll
	joinable map[string]*party          // by key
	parties  map[string]*party          // by name
	channels []*channel                 // by datacenter; nil unless something is followed there
	sweeping map[string]map[string]bool // by namespace and party
	stopped  bool

	lastChannel uint64
}

// New returns no sockets.
func New(cfg Config) *Sockets {
	return &Sockets{
		Config: cfg, joinable: map[string]*party{}, parties: map[string]*party{}, sweeping: map[string]map[string]bool{},
		channels: make([]*channel, len(cfg.Cluster.Datacenters)), lastChannel: cfg.FirstChannel,
	}
}

// Open asks an actor for a connection. Of the request, only the key, the pin, the home, the subject and NoCreate count.
func (s *Sockets) Open(m *wire.Request, query string, client Client) *Socket {
	k := &Socket{s: s, client: client, subject: m.Subject, window: maxWindow}
	k.retry.Fire = k.resume
	switch {
	case s.stopped:
		k.refuse(&wire.Reply{Error: errStopping})
	case !s.count.Admits(wire.NamespaceOf(m.Key), maxSockets):
		k.refuse(&wire.Reply{Error: wire.Errorf(wire.CodeOverloaded, "this node holds too many of the namespace's sockets")})
	default:
		k.connect(m, query)
		return k
	}
	client.Ended()
	return k
}

// Receive handles a frame from a leader.
func (s *Sockets) Receive(f wire.Frame) {
	switch m := f.Body.(type) {
	case *wire.Push:
		if c := s.channels[f.From.DC()]; c != nil && c.number == m.Channel {
			c.receive(m)
		}
	case *wire.Sweep:
		namespace, _, _ := wire.SplitKey(m.Key)
		if s.sweeping[namespace] == nil {
			s.sweeping[namespace] = map[string]bool{}
		}
		if parties := s.sweeping[namespace]; !parties[m.Party] && len(parties) < maxSweeps {
			parties[m.Party] = true
			(&sweep{s: s, namespace: namespace, of: m}).call()
		}
	}
}

func request(key, id string, event *wire.SocketEvent) *wire.Request {
	return &wire.Request{Op: wire.Op_CALL, Key: key, Id: id, Method: wire.SocketMethod, Body: wire.Marshal(event)}
}

// Tick is called a few dozen times a second.
func (s *Sockets) Tick() { s.timers.Run(s.Now()) }

// Reconsider follows again wherever the shard has a new leader.
func (s *Sockets) Reconsider() {
	for _, c := range s.channels {
		if c != nil && c.leader != s.Leader(c.dc) {
			c.restart()
		}
	}
}

var errStopping = wire.Errorf(wire.CodeUnavailable, "the node is stopping")

// Stop closes every socket as retryable, and refuses more. Their actors are told for as long as the node runs on.
func (s *Sockets) Stop() {
	s.stopped = true
	for _, p := range sorted(s.parties) {
		for _, k := range sorted(p.sockets) {
			k.drop(wire.CloseLost, wire.CloseReason(errStopping))
		}
	}
}

// Count says how many sockets there are. One counts until its actor knows that it has closed.
func (s *Sockets) Count() int { return s.count.Total() }

func (s *Sockets) after(t *timer.Timer, d time.Duration) { s.timers.Set(t, s.Now()+d) }

func sorted[T any](m map[string]T) []T {
	values := make([]T, 0, len(m))
	for _, key := range slices.Sorted(maps.Keys(m)) {
		values = append(values, m[key])
	}
	return values
}

// Grow takes up a cluster that has more datacenters.
func (s *Sockets) Grow(c *cluster.Cluster) {
	s.Cluster, s.channels = c, append(s.channels, make([]*channel, len(c.Datacenters)-len(s.channels))...)
}
