package shard

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/node/admin"
	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/ops/cli"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

// operated is a stage for each of two shards, and in each datacenter all that an operator's command passes through on its way
// to them: the command line, the HTTP API and an Admin. Its time is synctest's.
type operated struct {
	*testing.T
	cluster *cluster.Cluster
	nodes   []*operatedNode

	mu     sync.Mutex
	shards []*stage
	scarce bool // some kind has hosts only in c and d
}

type operatedNode struct {
	httpapi.Backend // whatever no command here needs
	o               *operated
	dc              wire.DC
	admin           *admin.Admin
	namespaces      *namespace.Set
	gate            *auth.Gate
	token           string
}

// operate runs a story in four datacenters.
func operate(t *testing.T, story func(*operated)) {
	t.Helper()
	routeInMemory()
	synctest.Test(t, func(t *testing.T) {
		const names = "abcd"
		o := &operated{T: t, cluster: &cluster.Cluster{ID: "operated", Shards: 2, Namespaces: []string{"default"}}}
		o.shards = []*stage{newStageOf(t, names, 1), newStageOf(t, names, 1)}
		for rank, name := range names {
			node := cluster.Node{Name: string(name) + "1", Address: string(name) + ":1"}
			o.cluster.Datacenters = append(o.cluster.Datacenters, cluster.Datacenter{Name: string(name), Rank: rank, Nodes: []cluster.Node{node}})
			o.nodes = append(o.nodes, o.newNode(wire.DC(rank)))
		}
		for _, s := range o.shards {
			s.onAnswer = func(m wire.Message) {
				for _, n := range o.nodes {
					if _, news := m.(*wire.Namespaces); admin.Takes(m) && !news {
						n.admin.Receive(wire.Frame{Body: m})
					}
				}
			}
		}
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(o.run)
		story(o)
	})
}

func (o *operated) run() {
	const step = 5 * tick
	for ; o.Context().Err() == nil; time.Sleep(step) {
		o.mu.Lock()
		for _, s := range o.shards {
			s.run(step)
		}
		for _, n := range o.nodes {
			n.namespaces.Learn(o.shards[0].leaders[n.dc].dir.Census(new(wire.Census)).Namespaces...)
		}
		o.mu.Unlock()
	}
}

func (o *operated) setCut(dc wire.DC, cut bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range o.shards {
		s.cut[dc] = cut
	}
}

// everywhere reports whether something is so in every shard of the datacenters that no command here retires.
func (o *operated) everywhere(is func(shard int, l *Leader) bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for shard, s := range o.shards {
		if !is(shard, s.leaders[dcA]) || !is(shard, s.leaders[dcB]) {
			return false
		}
	}
	return true
}

// begin starts a command at a datacenter, and interrupts it after a while.
func (o *operated) begin(dc wire.DC, limit time.Duration, command func(*cli.Session, context.Context) error) <-chan error {
	ended := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.WithValue(o.Context(), inMemory{}, o.nodes[dc]), limit)
		defer cancel()
		ended <- command(&cli.Session{Target: cli.Target{URL: "http://localhost"}, Out: io.Discard, Notes: o.Output()}, ctx)
	}()
	return ended
}

// inMemory takes a request to the node in its context.
type inMemory struct{}

var routeInMemory = sync.OnceFunc(func() { http.DefaultClient.Transport = inMemory{} })

func (inMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	w, served := httptest.NewRecorder(), httptest.NewRequestWithContext(r.Context(), r.Method, r.URL.String(), r.Body)
	served.RequestURI = r.URL.RequestURI()
	n := r.Context().Value(inMemory{}).(*operatedNode)
	served.Header.Set("Authorization", "Bearer "+n.token)
	httpapi.Handler(n, nil).ServeHTTP(w, served)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return w.Result(), nil
}

func (o *operated) newNode(dc wire.DC) *operatedNode {
	n := &operatedNode{o: o, dc: dc, namespaces: namespace.NewSet(o.cluster.Namespaces)}
	n.namespaces.MarkComplete()
	if err := n.admitAnAdmin(o.TempDir()); err != nil {
		o.Fatal(err)
	}
	n.admin = admin.New(admin.Config{
		Cluster: o.cluster, Self: wire.NodeAddr(dc, 0), Namespaces: n.namespaces, View: n.view, Transmit: n.transmit, Report: n.report,
		Versions: func() *wire.Versions { return &wire.Versions{Active: wire.NewestVersion} },
	})
	return n
}

func (n *operatedNode) admitAnAdmin(dir string) error {
	signer, err := auth.NewSigner(dir + "/key")
	if err != nil {
		return err
	}
	keys := auth.Keys{Keys: []auth.Key{signer.Key(auth.Everywhere)}}
	if err := keys.Write(dir + "/keys"); err != nil {
		return err
	}
	if n.gate, err = auth.NewGate("operated", cluster.Auth{Keys: dir + "/keys"}, n.namespaces); err != nil {
		return err
	}
	n.token, err = signer.Sign("operated", "", auth.Scope{Role: auth.RoleAdmin, Namespace: auth.Everywhere}, time.Now().Add(time.Hour))
	return err
}

func (n *operatedNode) view() *mesh.View {
	n.o.mu.Lock()
	defer n.o.mu.Unlock()
	first, roster, self := n.o.shards[0], n.o.cluster.Roster(), wire.NodeAddr(n.dc, 0)
	roster.Voting, roster.Retired = first.leaders[n.dc].dir.Voters.Record(), first.leaders[n.dc].dir.Closure.Record().Retired()
	c, err := n.o.cluster.Merge(roster)
	if err != nil {
		panic(err)
	}
	m := mesh.New(c, self, 0)
	for _, other := range c.Nodes() {
		if other != self && !first.cut[n.dc] && !first.cut[other.DC()] {
			m.Heard(0, other, &wire.Status{Leads: []uint64{1, 1}, Hears: []uint32{uint32(self)}})
		}
	}
	m.Settle(0)
	return m.View()
}

func (n *operatedNode) transmit(f wire.Frame) bool {
	if poll, ok := f.Body.(*wire.Poll); ok {
		report := n.o.nodes[f.To.DC()].report()
		report.Seq = poll.Seq
		time.AfterFunc(2*remote, func() { n.admin.Receive(wire.Frame{Body: report}) })
		return true
	}
	n.o.mu.Lock()
	defer n.o.mu.Unlock()
	n.o.shards[f.Shard].send(f)
	return true
}

func (n *operatedNode) report() *wire.Report {
	n.o.mu.Lock()
	defer n.o.mu.Unlock()
	r := new(wire.Report)
	if n.o.scarce && n.dc >= dcC {
		r.Hosts = []*wire.HostReport{{Name: strconv.Itoa(int(n.dc)), Kinds: []string{"default/scarce"}}}
	}
	for shard, s := range n.o.shards {
		l := s.leaders[n.dc]
		r.Leaders = append(r.Leaders, &wire.LeaderReport{
			Shard: uint32(shard), Term: 1, Lost: l.Lost(), Voting: l.dir.Voters.Record(), Closure: l.dir.Closure.Record(), Evacuation: l.evacuator.Report(),
		})
	}
	return r
}

func (n *operatedNode) Gate() *auth.Gate           { return n.gate }
func (n *operatedNode) Cluster() *cluster.Cluster  { return n.view().Cluster() }
func (n *operatedNode) Namespaces() *namespace.Set { return n.namespaces }
func (n *operatedNode) Usage(string) wire.Use      { return wire.Use{} }
func (n *operatedNode) Log() *slog.Logger          { return slog.New(slog.DiscardHandler) }
func (n *operatedNode) SureOfDatacenters() bool    { return true }
func (n *operatedNode) Status() *status.Status     { return n.admin.Status() }

func (n *operatedNode) Define(ctx context.Context, record *wire.Namespace) ([]string, *wire.Error) {
	return n.admin.Define(ctx, record)
}

func (n *operatedNode) Evacuate(ctx context.Context, name string, cancel, begun bool) (bool, *wire.Error) {
	return n.admin.Evacuate(ctx, name, cancel, begun)
}

func (n *operatedNode) Retire(ctx context.Context, name string, begun bool) (string, *wire.Error) {
	return n.admin.Retire(ctx, name, begun)
}

func (n *operatedNode) ChangeVoters(ctx context.Context, names []string, begun bool) (*status.VotersProgress, *wire.Error) {
	return n.admin.ChangeVoters(ctx, names, begun)
}

func (n *operatedNode) Hold(ctx context.Context, on, afresh bool, only string) *wire.Error {
	return n.admin.Hold(ctx, on, afresh, only)
}
