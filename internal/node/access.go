package node

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"net"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

// checkExposure refuses to listen beyond loopback unless every request needs a token. It judges the addresses that were in
// fact bound, since a name may stand for anything.
func (n *node) checkExposure(listeners ...net.Listener) error {
	for _, l := range listeners {
		if err := n.gate.Guarded(); err != nil && !l.Addr().(*net.TCPAddr).IP.IsLoopback() {
			return fmt.Errorf("this node will not listen beyond loopback, at %v, since %w: see docs/security.md", l.Addr(), err)
		}
	}
	return nil
}

// passOf checks the token of a client or a host.
func (n *node) passOf(hello *wire.Hello) (*auth.Pass, *wire.Error) {
	pass, err := n.gate.Check(hello.Token)
	need, who := auth.Call, "client"
	if hello.Role == wire.Hello_HOST {
		need, who = auth.Run, "host"
	}
	switch {
	case err != nil:
		return nil, err
	case !pass.Has(need) && pass.Anonymous():
		return nil, wire.Errorf(wire.CodeUnauthenticated, "a %s needs a token", who)
	case !pass.Has(need):
		return nil, wire.Errorf(wire.CodeForbidden, "%v is not that of a %s", pass, who)
	case pass.Anonymous() || pass.Namespace() == auth.Everywhere:
		return pass, nil
	}
	return pass, n.gate.RetryableIfStale(cmp.Or(n.namespaces.Need(pass.Namespace()), n.gate.Blocked(pass, pass.Namespace())))
}

// clusterLimits are those of tokens for the whole cluster. They have no record, so nobody could raise a default.
var clusterLimits = &wire.Limits{SubjectConnections: math.MaxInt32}

// limitsOf returns the limits of a token's namespace.
func (n *node) limitsOf(namespace string) *wire.Limits {
	if namespace == auth.Everywhere {
		return clusterLimits
	}
	return n.namespaces.Get(namespace).GetLimits()
}

// externalConn is the connection of a client or a host. Its token is checked when it starts and when it is refreshed, and never for a frame.
type externalConn struct {
	*transport.Conn
	pass  *auth.Pass
	watch *auth.Watch
	host  bool
}

func (n *node) serveExternalConn(conn *transport.Conn, hello *wire.Hello) {
	pass, err := n.passOf(hello) // from the cache, since admit
	if err == nil {
		err = n.tenants.Connect(callerOf(pass, hello), nil)
	}
	if err != nil {
		conn.Dismiss(err)
		return
	}
	defer n.tenants.Disconnect(callerOf(pass, hello))
	conn.ChargeTo(limit.AccountFor(callerOf(pass, hello)))
	conn.ChargeQueueTo(limit.SendsOf(callerOf(pass, hello).Party))
	g := &externalConn{conn, pass, n.gate.Watch(pass, pass.Namespace(), conn.Dismiss), hello.Role == wire.Hello_HOST}
	defer g.watch.Stop()
	if g.host {
		n.serveHost(g, hostAddr(pass, hello.Addr))
	} else {
		n.serveClient(g)
	}
}

func callerOf(pass *auth.Pass, hello *wire.Hello) limit.Caller {
	return pass.Caller(hello.Role == wire.Hello_HOST)
}

// hostAddr is what the nodes know a host by. The host draws a number, but cannot
// pick one that would give it the connection and the actors of another namespace's host.
func hostAddr(pass *auth.Pass, drawn uint64) wire.Addr {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(pass.Namespace()), drawn))
	return wire.HostAddr(binary.BigEndian.Uint64(sum[:]))
}

func (g *externalConn) refresh(m *wire.Refresh) {
	if err := g.watch.Refresh(m.Token); err != nil {
		g.Dismiss(err)
	}
}

func (g *externalConn) refuse(f wire.Frame) {
	g.Dismiss(wire.Errorf(wire.CodeForbidden, "a %T for shard %d is not taken on this connection", f.Body, f.Shard))
}

// rightFor is what an operation demands of an external connection. Any other is not theirs to ask for, whatever their token.
func rightFor(op wire.Op) (_ auth.Right, ok bool) {
	switch op {
	case wire.Op_CALL, wire.Op_GET_OR_CREATE, wire.Op_LOOKUP, wire.Op_LOOKUP_AUTHORITATIVE, wire.Op_INQUEST:
		return auth.Call, true
	case wire.Op_DESTROY:
		return auth.Destroy, true
	case wire.Op_MOVE, wire.Op_RESCHEDULE:
		return auth.Move, true
	}
	return 0, false
}

// allows reports whether an external connection's request may go to a gateway. If not, it has been answered, or the external connection dismissed.
func (n *node) allows(g *externalConn, shard wire.Shard, m *wire.Request) bool {
	var err *wire.Error
	if right, ok := rightFor(m.Op); ok {
		err = n.gate.AdmitKey(g.pass, right, m.Key)
	} else {
		err = wire.Errorf(wire.CodeForbidden, "%v is not taken on this connection", m.Op)
	}
	if err == nil {
		err = g.pass.NeedHome(m)
	}
	if g.host && wire.Blocked(err.GetCode()) {
		// A handler calls only its own namespace, so it is the host that has been stopped. Given the refusal, a close hook
		// would fail, and its host would save that before the next sweep dismissed it. The hook would never run again.
		g.Dismiss(err)
		return false
	}
	if err != nil {
		g.Charge(limit.RefusalPrice)
		tell(g.Conn, shard, &wire.Reply{Seq: m.Seq, Error: err})
		return false
	}
	if m.Op == wire.Op_DESTROY || m.Op == wire.Op_MOVE || m.Op == wire.Op_RESCHEDULE {
		g.pass.LogAction(n.log, m.Op.String(), "key", m.Key, "home", m.Home)
	}
	if g.host {
		// The caller is an actor, and the token only its host's. Its idempotency key stays as it is, because a repeat
		// may come from another host. It names the body already: see innerKey in package host.
		m.Subject = ""
	} else {
		g.pass.Confine(m)
		m.Chain, m.Family, m.Places, m.Work, m.OnlyReads = nil, nil, "", nil, false // with those, a client could have a handler run and any of that handler's own calls fail
	}
	return true
}

// hosts reports whether the keys or methods that a host speaks of are in its namespace. If not, it has been dismissed.
// The home checks that an actor is the host's own, but would answer for any other, and so tell of it.
func (g *externalConn) hosts(keys ...string) bool {
	for _, key := range keys {
		if err := g.pass.NeedKey(auth.Run, key); err != nil {
			g.Dismiss(err)
			return false
		}
	}
	return true
}
