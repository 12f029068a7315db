package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// manyKinds returns the methods of a large program.
func manyKinds() (methods []string) {
	for i := range 1000 {
		methods = append(methods, fmt.Sprintf("large/%0100d/get", i))
	}
	return methods
}

func (m memory) bytesOf(tables ...lead.Table) (bytes int) {
	for _, table := range tables {
		m.Scan([]byte{byte(table)}, []byte{byte(table) + 1}, func(_, value []byte) bool {
			bytes += len(value)
			return true
		})
	}
	return bytes
}

func TestHostsWithTheSameMethodsHaveThemStoredOnce(t *testing.T) {
	t.Parallel()
	const hosts = 100
	s, methods := newStage(t, 3), manyKinds()
	disk := s.leaders[dcA].t.Reader.(memory)
	stored := func() int { return disk.bytesOf(lead.Sessions, lead.Programs) }
	before, sessions := stored(), s.leaders[dcA].t.Progress.Sessions
	sayAll := func(m *wire.Heartbeat) {
		for i := range uint64(hosts) {
			s.say(&host{addr: wire.HostAddr(100 + i)}, m)
		}
		s.run(100 * time.Millisecond)
	}

	sayAll(&wire.Heartbeat{Methods: methods})
	one := (&wire.Program{Methods: methods}).SizeVT()
	if got := s.leaders[dcA].t.Progress.Sessions - sessions; got != hosts || stored()-before > 2*one {
		t.Fatalf("%d of %d hosts got a session, and %d bytes were stored for methods of %d", got, hosts, stored()-before, one)
	}
	s.leadOn(t, dcA, disk, false)
	if s.run(100 * time.Millisecond); !s.leaders[dcA].dir.HasHost(wire.KindOf(methods[0])) {
		t.Error("the next leader does not know what the hosts run")
	}
	if sayAll(&wire.Heartbeat{Gone: true}); stored() != before || s.leaders[dcA].dir.HasHost(wire.KindOf(methods[0])) {
		t.Errorf("the hosts have gone, and left %d bytes or a kind", stored()-before)
	}
}

func TestSessionsKeepTheirMethodsWhileTheFirstReleaseMayLead(t *testing.T) {
	t.Parallel()
	s, l := newStage(t, 3), new(wire.Session)
	term := s.leaders[dcA].t
	term.Version = func() uint32 { return wire.Version1 }
	s.say(&host{addr: wire.HostAddr(100)}, &wire.Heartbeat{Methods: []string{kind + "add"}})
	s.run(100 * time.Millisecond)
	if term.Stored(lead.Sessions, lead.Number(term.Progress.HostBase+uint64(term.Progress.Sessions)), l); len(l.Methods) != 1 || l.Host != uint64(wire.HostAddr(100)) {
		t.Errorf("the session is stored as {%v}", l)
	}
}

func TestANewLeaderDeletesTheMethodsOfNoSession(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3)
	disk := s.leaders[dcA].t.Reader.(memory)
	before := disk.bytesOf(lead.Programs)
	s.leaders[dcA].t.Put(lead.Programs, "of a suspended session", &wire.Program{Methods: manyKinds()})
	s.run(100 * time.Millisecond)
	s.leadOn(t, dcA, disk, false)
	if s.run(100 * time.Millisecond); disk.bytesOf(lead.Programs) != before || before == 0 {
		t.Errorf("programs took %d bytes, and now take %d", before, disk.bytesOf(lead.Programs))
	}
}

func TestHostsVersionsAreSentOnlyToThoseWhoLackThem(t *testing.T) {
	t.Parallel()
	s, sent := newStage(t, 3), 0
	s.onRenew = func(m *wire.Renew) { sent += len(m.Newest) }
	knows := func(version uint64) bool {
		return s.leaders[dcB].dir.NeedFit(dcA, directory.Needs{Key: kind + "k", HostVersion: version, Host: directory.Always}) == nil
	}
	h := s.hostNamed(t, "a1")

	s.deploy(h, 2)
	if s.run(2 * time.Second); !knows(2) {
		t.Error("a new version was not told of")
	}
	sent = 0
	if s.run(2 * time.Second); sent > 0 || !knows(2) {
		t.Errorf("%d versions were sent to those who had them, or were forgotten", sent)
	}
	s.leadOn(t, dcB, s.leaders[dcB].t.Reader.(memory), false)
	if s.run(1100 * time.Millisecond); !knows(2) {
		t.Error("a new leader was not told")
	}
	h.draining = true
	if s.run(2 * time.Second); knows(2) {
		t.Error("the version of a host that drains is still offered")
	}
}

// Hosts whose methods differ share nothing, and all the shards of a node work through each one's.
func TestAShardTakesFewerNewProgramsAtOnceIfItsNodeLeadsMany(t *testing.T) {
	t.Parallel()
	admitted := func(shards int) int {
		s := newStage(t, 1)
		term := s.leaders[dcA].t
		before := term.Progress.Sessions
		term.Cluster.Shards = shards
		for i := range uint64(70) {
			s.say(&host{addr: wire.HostAddr(100 + i)}, &wire.Heartbeat{Methods: append(manyKinds(), fmt.Sprint("large/own/m", i))})
		}
		s.run(100 * time.Millisecond)
		return int(term.Progress.Sessions - before)
	}
	if few, many := admitted(12), admitted(120); many == 0 || many > few/4 {
		t.Errorf("one of 12 shards took %d programs, and one of 120 took %d", few, many)
	}
}

func TestAnotherHostOfAProgramDoesNotHaveItsKindsListedAgain(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3)
	listAfter := func(addr uint64) []*wire.Newest {
		s.say(&host{addr: wire.HostAddr(addr)}, &wire.Heartbeat{Methods: manyKinds(), HostVersion: 1})
		s.run(100 * time.Millisecond)
		return s.leaders[dcA].home.Newest()
	}
	if listAfter(100)[0] != listAfter(101)[0] {
		t.Error("the list was made again")
	}
}
