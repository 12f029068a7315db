package node

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"testing"

	"google.golang.org/protobuf/proto"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/net/pki/pkitest"
	"berth.dev/berth/internal/wire"
)

func TestNoDatacenterVotesAsAnother(t *testing.T) {
	const a, b, c, d = 0, 1, 2, 3 // a votes, and b is told
	world := &cluster.Cluster{Shards: 1}
	for _, name := range []string{"a", "b", "c", "d"} {
		world.Datacenters = append(world.Datacenters, cluster.Datacenter{Name: name, Nodes: []cluster.Node{{Name: name + "1"}}})
	}
	ca := pkitest.New(t)
	vote := wire.Frame{From: wire.NodeAddr(a, 0), To: wire.LeaderAddr(b), FromLife: 1, Body: &wire.Consensus{Kind: wire.Consensus_VOTED}}
	sealedBy := func(signer *pki.Credentials, changes ...func(*wire.Frame, *wire.Sealed)) wire.Frame {
		f, sealed := vote, &wire.Sealed{Frame: vote.Append(nil)[wire.LengthSize:]}
		sealed.Chain, sealed.Signature, _ = signer.Sign(sealed.Frame)
		f.Body = sealed
		for _, change := range changes {
			change(&f, sealed)
		}
		return f
	}
	voter, relay := ca.Credentials("a", "a1"), ca.Credentials("c", "c1")

	for story, s := range map[string]struct {
		here, near wire.DC
		frame      wire.Frame
		believed   bool
	}{
		"directly":                           {b, a, vote, true},
		"through a node of the voter's":      {a, a, vote, true},
		"through a node of the receiver's":   {b, b, vote, true},
		"sealed, at the relay":               {c, a, sealedBy(voter), true},
		"sealed, from the relay":             {b, c, sealedBy(voter), true},
		"sealed by the receiver's own":       {b, c, sealedBy(ca.Credentials("b", "b1")), true},
		"forged":                             {b, c, vote, false},
		"forged, for a relay to seal":        {d, c, vote, false},
		"forged, for the voter's to pass on": {a, c, vote, false},
		"sealed by the relay":                {b, c, sealedBy(relay), false},
		"sealed under a borrowed name":       {b, c, sealedBy(ca.Credentials("c", "a1")), false},
		"sealed by a node that has gone":     {b, c, sealedBy(ca.Credentials("a", "a2")), false},
		"sealed in another cluster":          {b, c, sealedBy(pkitest.New(t).Credentials("a", "a1")), false},
		"altered":                            {b, c, sealedBy(voter, func(_ *wire.Frame, m *wire.Sealed) { m.Frame[10]++ }), false},
		"with no certificate":                {b, c, sealedBy(voter, func(_ *wire.Frame, m *wire.Sealed) { m.Chain = nil }), false},
		"a lease for another's host":         {b, c, wire.Frame{From: wire.NodeAddr(c, 0), To: wire.HostAddr(uint64(wire.LeaderAddr(b))), Body: new(wire.Lease)}, false},
		"a call straight to a host":          {b, c, wire.Frame{From: wire.NodeAddr(b, 0), To: wire.HostAddr(1), Body: new(wire.Request)}, false},
		"taken to another receiver":          {d, c, sealedBy(voter, func(f *wire.Frame, _ *wire.Sealed) { f.To = wire.LeaderAddr(d) }), false},
	} {
		f, err := believe(world, relay, s.here, s.near, s.frame)
		if (err == nil) != s.believed {
			t.Errorf("%s: %v", story, err)
		}
		if m, _ := f.Body.(*wire.Consensus); err == nil && s.here == b && (f.From != vote.From || !proto.Equal(m, vote.Body.(*wire.Consensus))) {
			t.Errorf("%s: the vote arrives as %+v", story, f)
		}
	}
}

func TestASealedQuestionTakesTheTranslatedDeadline(t *testing.T) {
	world := &cluster.Cluster{Shards: 1}
	for _, name := range []string{"a", "b", "c"} {
		world.Datacenters = append(world.Datacenters, cluster.Datacenter{Name: name, Nodes: []cluster.Node{{Name: name + "1"}}})
	}
	sender := pkitest.New(t).Credentials("a", "a1")
	f := wire.Frame{From: wire.NodeAddr(0, 0), To: wire.LeaderAddr(1), Body: &wire.Ask{Deadline: 1000}}
	sealed, err := seal(sender, f)
	if err != nil {
		t.Fatal(err)
	}
	f.Body = sealed
	*wire.ClockReading(sealed) -= 993 // as the connections on its way would, between clocks that differ by this
	f, err = believe(world, sender, 1, 2, f)
	if ask, _ := f.Body.(*wire.Ask); err != nil || ask.GetDeadline() != 7 {
		t.Errorf("the question arrives with the wrong deadline: %v, %v", f.Body, err)
	}
}

// The roots may be replaced between a dialler's handshake and its Hello.
func TestACertificateIsCheckedAgainAtTheHello(t *testing.T) {
	world := &cluster.Cluster{ID: "test", Shards: 1}
	for _, name := range []string{"a", "b", "c"} {
		world.Datacenters = append(world.Datacenters, cluster.Datacenter{Name: name, Nodes: []cluster.Node{{Name: name + "1"}}})
	}
	present := pkitest.New(t)
	n := newNode(&cluster.Config{Cluster: *world, Name: "a1"}, present.Credentials("a", "a1"), slog.New(slog.DiscardHandler))
	for ca, trusted := range map[*pkitest.Authority]bool{present: true, pkitest.New(t): false} {
		cert, _ := ca.Node("b", "b1").GetClientCertificate(nil)
		hello := &wire.Hello{Role: wire.Hello_NODE, Addr: uint64(wire.NodeAddr(1, 0)), Cluster: world.ID, Versions: n.versions.get()}
		if _, err := n.admit(hello, tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert.Leaf}}); (err == nil) != trusted {
			t.Errorf("a certificate whose root is trusted=%v gets %v", trusted, err)
		}
	}
}
