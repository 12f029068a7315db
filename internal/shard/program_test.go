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

func TestOthersLearnOfAnOldHostThatSharesItsMethodsWithANewOne(t *testing.T) {
	t.Parallel()
	s, methods := newStage(t, 3), []string{"default/shared/get"}
	current, old := &host{addr: wire.HostAddr(100)}, &host{addr: wire.HostAddr(101)}
	known := func() bool {
		s.say(current, &wire.Heartbeat{Methods: methods, KnowsTasks: true})
		s.run(1100 * time.Millisecond)
		_, found := s.leaders[dcB].dir.WithOldHost(wire.KindOf(methods[0]))
		return found
	}
	before := known()
	s.say(old, &wire.Heartbeat{Methods: methods})
	during := known()
	s.say(old, &wire.Heartbeat{Gone: true})
	if after := known(); before || !during || after {
		t.Errorf("it was known before it came: %v, while it ran: %v, and once it had gone: %v", before, during, after)
	}
}

func TestAnotherOldHostOfAProgramDoesNotHaveItsKindsListedAgain(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3)
	listAfter := func(addr uint64) []*wire.Newest {
		s.say(&host{addr: wire.HostAddr(addr)}, &wire.Heartbeat{Methods: manyKinds()})
		s.run(100 * time.Millisecond)
		return s.leaders[dcA].home.Newest()
	}
	if listAfter(100)[0] != listAfter(101)[0] {
		t.Error("the list was made again")
	}
}

func TestNewsOfOldHostsIsShortAndCoversEveryKindThatTheyRun(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ kinds, entries int }{{32, 32}, {33, 1}, {1000, 1}} {
		s, old, methods := newStage(t, 3), &host{addr: wire.HostAddr(100)}, manyKinds()[:c.kinds]
		known := func(kind string) bool {
			_, found := s.leaders[dcB].dir.WithOldHost(kind)
			return found
		}
		before := len(s.leaders[dcA].home.Newest())
		s.say(old, &wire.Heartbeat{Methods: methods})
		s.run(1100 * time.Millisecond)
		if entries := len(s.leaders[dcA].home.Newest()) - before; entries != c.entries {
			t.Errorf("%d kinds took %d entries, want %d", c.kinds, entries, c.entries)
		}
		for _, method := range methods {
			if !known(wire.KindOf(method)) {
				t.Fatalf("of %d kinds, the old host of %s is not known", c.kinds, method)
			}
		}
		if own, other := known("large/another"), known("larger/another"); own != (c.entries < c.kinds) || other {
			t.Errorf("%d kinds count against another kind of their namespace: %v, and of another namespace: %v", c.kinds, own, other)
		}
		s.say(old, &wire.Heartbeat{Gone: true})
		s.run(1100 * time.Millisecond)
		if known(wire.KindOf(methods[0])) {
			t.Errorf("an old host of %d kinds still counts once it has gone", c.kinds)
		}
	}
}
