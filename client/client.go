// Package client calls Berth's actors by key.
//
// A Client keeps one connection to each node of its datacenter, and shares them
// among any number of goroutines. It retries what can be retried, on another
// node if need be, until the context ends or ten seconds are nearly up. However
// often a request is retried, it takes effect at most once, and on one actor:
// a retry reaches the next actor of the same key only if the last saved nothing of it.
// A connect is not quite such a request: see [Ref.Connect].
//
// While a datacenter that a request needs is cut off, or its shard cannot serve soon, the request
// is tried only three times: at once, about two seconds later, and when a fifth of its time is left.
//
// Overload is the exception: a client retries about a second's worth of requests for that, and
// then fails the excess at once with [ErrOverloaded], so that it does not add to the load.
//
// A call is answered once its state is on two disks of the actor's home. With [Replicated] it waits for a second datacenter too.
//
// Requests fail with an [*Error], which says whether they may have taken effect.
//
// If a request's context holds an OpenTelemetry span, the request is a child of it, and so on to the actor's handler.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"berth.dev/berth/internal/net/bearer"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/sdkcore/throttle"
	"berth.dev/berth/internal/wire"
)

// Config says how to reach a datacenter.
type Config struct {
	// Nodes lists host:port for some nodes of one datacenter; the rest are learned, as they come and go.
	// The default is BERTH_NODES, separated by commas. If BERTH_NODES_FILE names a file, they are remembered in it for the next Dial.
	Nodes []string
	// CAFile holds the certificate of the cluster's authority. The default is BERTH_CA.
	CAFile string
	// TLS, if set, is used instead of CAFile. Connections then outlast the withdrawal of a root, until the client is closed.
	TLS *tls.Config
	// Token returns the token to use now. It is asked again halfway through each token's life, at least once a minute, and when
	// a node has refused one; connections and sockets take the new token as they run. The default is BERTH_TOKEN, or else
	// whatever the file BERTH_TOKEN_FILE holds each time. Without any, only open namespaces can be used.
	// If the next token has another subject, or only one of the two is narrowed, a call or change that is left without an answer
	// cannot be retried. It fails with [ErrUnauthenticated], and may have taken effect.
	Token func(context.Context) (string, error)
	// Trace watches every attempt.
	Trace Trace
}

// Client is a set of connections to one datacenter. It is safe for concurrent use.
type Client struct {
	datacenter string
	shards     int
	roster     atomic.Pointer[[]*node] // see nodes
	tls        *tls.Config
	removed    transport.Removals
	tokens     *bearer.Keeper
	refusal    atomic.Pointer[transport.Refusal] // the last since a node was joined, while its node goes on refusing
	trace      Trace
	keyPrefix  string // makes this client's idempotency keys unlike any other's

	leaders   []atomic.Int32 // by shard: the node that was last known to lead it
	following sync.Mutex     // held to change them, or the roster

	requests atomic.Uint64 // how many were started
	sockets  atomic.Uint32 // and how many were dialled
	retries  throttle.Budget
	windows  windows
	large    largeCalls
	stripes  [stripes]stripe
	streams  streams
	released sync.Pool // of requests

	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup
}

var hello = &wire.Hello{Role: wire.Hello_CLIENT}

// Dial connects to a datacenter. It fails if none of the configured nodes
// answers. Once it has returned, ctx no longer matters.
func Dial(ctx context.Context, cfg Config) (*Client, error) {
	if err := cfg.fillDefaults(); err != nil {
		return nil, fmt.Errorf("berth: %w", err)
	}
	tokens, roots := bearer.Keep(cfg.Token), pki.NoteRoots(cfg.CAFile)
	first, err := dialAny(ctx, transport.RecallNodes(cfg.Nodes), cfg.TLS, tokens)
	if refusal, ok := errors.AsType[*transport.Refusal](err); ok && refusal.Code != "" {
		_, err := outcome(&wire.Reply{Error: &wire.Error{Code: refusal.Code, Detail: refusal.Detail}}, nil)
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("berth: no node can be reached: %w", err)
	}
	c := &Client{
		datacenter: first.welcome.Datacenter,
		shards:     int(first.welcome.Shards),
		leaders:    make([]atomic.Int32, first.welcome.Shards),
		tokens:     tokens,
		trace:      cfg.Trace,
		keyPrefix:  rand.Text()[:16],
	}
	c.tls = c.removed.Guard(cfg.TLS)
	c.windows.byNamespace.Store(&map[string][]throttle.Window{})
	c.life, c.end = context.WithCancel(context.Background())
	for i := range c.stripes {
		c.stripes[i].pending, c.stripes[i].resting = map[uint64]*request{}, map[uint64]*request{}
	}
	for shard := range c.leaders {
		c.leaders[shard].Store(int32(shard % len(first.welcome.Nodes)))
	}
	c.roster.Store(new([]*node))
	c.learn(first.welcome, &first)
	c.running.Go(c.watch)
	c.running.Go(func() { roots.Watch(c.life, c.reconnect) })
	return c, nil
}

// Datacenter names the datacenter that the client talks to, where its new actors are homed by default.
func (c *Client) Datacenter() string { return c.datacenter }

// Close fails the requests that are under way with [ErrClosed], and closes the connections.
// It must not be called from a callback.
func (c *Client) Close() error {
	c.end()
	c.running.Wait()
	c.sweep(false)
	return nil
}

func (cfg *Config) fillDefaults() (err error) {
	if len(cfg.Nodes) == 0 {
		cfg.Nodes = strings.Fields(strings.ReplaceAll(os.Getenv("BERTH_NODES"), ",", " "))
	}
	if len(cfg.Nodes) == 0 {
		return errors.New("no nodes to dial: set Config.Nodes or BERTH_NODES")
	}
	if cfg.TLS != nil {
		cfg.CAFile = ""
		return nil
	}
	if cfg.CAFile = cmp.Or(cfg.CAFile, os.Getenv("BERTH_CA")); cfg.CAFile == "" {
		return errors.New("no authority to trust: set Config.CAFile or BERTH_CA")
	}
	cfg.TLS, err = pki.ClientTLS(cfg.CAFile)
	return err
}

// contact is the first connection to a datacenter.
type contact struct {
	address string
	conn    *transport.Conn
	welcome *wire.Welcome
}

// index is the node's place in the list that it gave.
func (c contact) index() int { return wire.Addr(c.welcome.Addr).Index() }

// dialAny dials all the addresses at once, so that a frozen node costs no time, and keeps the first to answer.
func dialAny(ctx context.Context, addresses []string, config *tls.Config, tokens *bearer.Keeper) (contact, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		first   atomic.Pointer[contact]
		errs    = make([]error, len(addresses))
		dialing sync.WaitGroup
	)
	for i, address := range addresses {
		dialing.Go(func() {
			conn, welcome, err := transport.DialAs(ctx, address, config, hello, tokens)
			// A node with a crowd of newcomers closes those that have waited longest, and lets the newest in first.
			for tries := 1; tries < maxGreetings && hungUp(err); tries++ {
				conn, welcome, err = transport.DialAs(ctx, address, config, hello, tokens)
			}
			if err != nil {
				errs[i] = err
				return
			}
			c := &contact{address, conn, welcome}
			if welcome.Shards == 0 || welcome.Shards > 256 || c.index() < 0 || c.index() >= len(welcome.Nodes) {
				errs[i] = fmt.Errorf("%s did not describe its datacenter", address)
			} else if first.CompareAndSwap(nil, c) {
				cancel()
				return
			}
			conn.Close()
		})
	}
	dialing.Wait()
	if c := first.Load(); c != nil {
		return *c, nil
	}
	return contact{}, errors.Join(errs...)
}

// maxGreetings is how often Dial tries a node that accepts its connection and then closes it without a word.
const maxGreetings = 4

func hungUp(err error) bool {
	return errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}
