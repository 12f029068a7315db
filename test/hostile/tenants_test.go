package hostile

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	evilKey, goodKey = "evil/a/k", "good/a/k"
	secret           = "the neighbour's secret"
)

var longestKey = "evil/a/" + strings.Repeat("k", wire.MaxKey)

// host keeps to the protocol, but only in what it says by itself.
type host struct {
	w         *world
	addr      wire.Addr
	site      *site
	namespace string
	heartbeat *wire.Heartbeat
	mute      bool // it answers no call and no order
	dead      bool // it sends no heartbeat

	// The last of each that it has had.
	lease *wire.Lease
	state *wire.State
	call  *wire.Request
	saved *wire.Saved

	// The last few of each.
	calls  []*wire.Request
	states []*wire.State
	orders []*wire.Order

	seqs map[generation]uint64 // of the last Save that nextSave made
}

type generation struct {
	id     string
	number uint64
}

// nextSave is save for any of the host's actors.
func (h *host) nextSave(state *wire.State) *wire.Save {
	g := generation{state.Id, state.Generation}
	h.seqs[g]++
	return &wire.Save{Term: h.lease.GetTerm(), Key: state.Key, Id: state.Id, Generation: state.Generation, Seq: h.seqs[g]}
}

func (w *world) newHost(s *site, namespace string) *host {
	h := &host{w: w, addr: wire.HostAddr(uint64(len(w.hosts))), site: s, namespace: namespace, seqs: map[generation]uint64{}}
	h.heartbeat = &wire.Heartbeat{Name: namespace, Methods: []string{namespace + "/a/m", namespace + "/a/" + wire.SocketMethod}}
	w.hosts = append(w.hosts, h)
	return h
}

// say drops what a node would: see serveHost in package node.
func (h *host) say(m wire.Message) {
	if keyed, ok := m.(interface{ GetKey() string }); ok && !within(h.namespace, keyed.GetKey()) {
		return
	}
	if beat, ok := m.(*wire.Heartbeat); ok && !within(h.namespace, beat.Methods...) || wire.CheckFromHost(m) != nil {
		return
	}
	h.w.transmit(wire.Frame{From: h.addr, To: h.site.self, Body: m})
}

func within(namespace string, keys ...string) bool {
	for _, key := range keys {
		if its, _, _ := wire.SplitKey(key); its != namespace {
			return false
		}
	}
	return true
}

func (h *host) receive(body wire.Message) {
	if h.namespace == "evil" {
		h.w.overhear(body)
	}
	switch m := body.(type) {
	case *wire.Lease:
		h.lease = m
	case *wire.State:
		h.state = m
		h.states = append(h.states[max(0, len(h.states)-5):], m)
	case *wire.Saved:
		g := generation{m.Id, m.Generation}
		h.saved, h.seqs[g] = m, max(h.seqs[g], m.Seq)
	case *wire.Request:
		h.calls = append(h.calls[max(0, len(h.calls)-7):], m)
		if h.call = m; !h.mute {
			h.say(h.reply())
		}
	case *wire.Witness:
		if m.Beat != 0 && !h.mute {
			h.say(&wire.Witness{Kept: m.Beat})
		}
	case *wire.Order:
		h.orders = append(h.orders[max(0, len(h.orders)-3):], m)
		if m.Kind == wire.Order_STOP && !h.mute {
			h.say(&wire.Stopped{Session: h.lease.GetSession(), Key: m.Key, Id: m.Id, Generation: m.Generation, ReadyToDestroy: m.Destroying})
		}
	}
}

// overhear checks what the hostile tenant is told.
func (w *world) overhear(m wire.Message) {
	if bytes.Contains(wire.Marshal(m), []byte(secret)) {
		w.Fatalf("a %T has given the secret away", m)
	}
}

func (h *host) reply() *wire.Reply {
	m := &wire.Reply{Seq: h.call.GetSeq(), Id: h.call.GetId(), Generation: h.call.GetGeneration(), Opened: h.call.GetStream()}
	var event wire.SocketEvent
	if h.call.GetMethod() != wire.SocketMethod {
		m.Body = h.call.GetBody()
	} else if event.UnmarshalVT(h.call.Body) == nil && event.Kind == wire.SocketEvent_CONNECT {
		m.Body = wire.Marshal(&wire.Outbox{Epoch: 1})
	}
	return m
}

func (h *host) save(entries ...*wire.Entry) *wire.Save {
	m := &wire.Save{
		Term: h.lease.GetTerm(), Key: h.state.GetKey(), Id: h.state.GetId(), Generation: h.state.GetGeneration(),
		Seq: 1, LastSave: h.state.GetLastSave(), Entries: entries,
	}
	if h.saved != nil && h.saved.Id == m.Id && h.saved.Generation == m.Generation {
		m.Seq, m.LastSave = h.saved.Seq+1, h.saved.LastSave
	}
	return m
}

// tenants is a world in which each of two namespaces has an actor awake, homed in the first datacenter.
type tenants struct {
	*world
	home         *site
	good         *host
	evil, remote *host
	unanswered   int
}

func newTenants(t *testing.T) *tenants {
	w := &tenants{world: newWorld(t)}
	w.home = w.sites[0]
	w.good, w.evil, w.remote = w.newHost(w.home, "good"), w.newHost(w.home, "evil"), w.newHost(w.sites[1], "evil")
	w.remote.heartbeat.Methods = append(w.remote.heartbeat.Methods, "evil/a/"+wire.MethodDestroy)
	w.pass(4 * time.Second)
	w.ask(w.home, &wire.Request{Op: wire.Op_CALL, Key: evilKey, Method: "m"})
	w.amidNeighboursCall(func() {})
	w.good.say(w.good.save(&wire.Entry{Key: []byte("u"), Value: []byte(secret)}))
	w.settle()
	return w
}

// ask makes a request of the hostile tenant's.
func (w *tenants) ask(s *site, m *wire.Request) {
	s.gateway.Submit(w.now, m, w.expect())
}

func (w *tenants) expect() func(*wire.Reply) {
	w.unanswered++
	return func(reply *wire.Reply) {
		w.unanswered--
		w.overhear(reply)
	}
}

// amidNeighboursCall does something while the neighbour's host is working on a call, which must then succeed.
func (w *tenants) amidNeighboursCall(do func()) {
	var reply *wire.Reply
	w.good.mute = true
	w.home.gateway.Submit(w.now, &wire.Request{Op: wire.Op_CALL, Key: goodKey, Method: "m", Body: []byte(secret)}, func(m *wire.Reply) { reply = m })
	w.settle()
	do()
	w.settle()
	w.good.mute = false
	w.good.say(w.good.reply())
	if w.settle(); string(reply.GetBody()) != secret {
		w.Fatalf("the neighbour's call got %.200v", reply)
	}
}

// outlive shows that later leaders can live with whatever has been stored, and that every request gets one reply.
func (w *tenants) outlive() {
	for _, s := range w.sites {
		w.elect(s)
	}
	if w.pass(13 * time.Second); w.unanswered != 0 { // by now abandoned sockets are swept, too
		w.Fatalf("%d more requests than replies", w.unanswered)
	}
	w.amidNeighboursCall(func() {})
}

// check is outlive, after which the neighbour must have lost nothing.
func (w *tenants) check() {
	was := w.good.state
	w.outlive()
	w.good.state = nil
	w.good.say(&wire.Load{Session: w.good.lease.Session, Key: goodKey, Id: was.Id, Generation: was.Generation})
	if w.settle(); len(w.good.state.GetEntries()) != 1 || string(w.good.state.Entries[0].Value) != secret {
		w.Fatalf("the neighbour's state is %.200v", w.good.state)
	}
}
