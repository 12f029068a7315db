package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// flood puts a frame until it is refused, and returns how many were taken.
func flood(in *inbox, from *sender, f wire.Frame) (count int) {
	for in.put(from, letter{Frame: f}) {
		count++
	}
	return count
}

// fromAHost returns a message as a host's connection delivers it.
func fromAHost(t *testing.T, m wire.Message) wire.Frame {
	sent := wire.Frame{Body: m}.Append(nil)[wire.LengthSize:]
	footprint, err := wire.Measure(sent, wire.MaxFrame)
	if err != nil {
		t.Fatal(err)
	}
	f, err := footprint.Parse(sent)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// drainInbox returns the letters in the order in which a leader would handle them, at a time.
func drainInbox(in *inbox, now time.Duration) (all []letter) {
	var a agenda
	for a.fill(in); a.len() > 0; a.fill(in) {
		m, _ := a.next(now, true)
		all = append(all, m)
		a.tidy()
	}
	return all
}

func TestAFloodOfSavesCrowdsOutNobodyElse(t *testing.T) {
	all, in := newSenders(1), new(inbox)
	if count := flood(in, all.hostsOf("evil"), wire.Frame{Body: new(wire.Save)}); count != maxWaiting {
		t.Fatalf("%d Saves were taken", count)
	}
	if !in.put(all.hostsOf("evil"), letter{Frame: wire.Frame{Body: new(wire.Heartbeat)}}) {
		t.Fatal("its own heartbeat was refused")
	}
	if !in.put(all.hostsOf("evil"), letter{Frame: wire.Frame{Body: &wire.Witness{Kept: 1}}}) {
		t.Fatal("its answer to a beat was refused, without which its heartbeats stop counting")
	}
	load, claim := new(wire.Load), new(wire.Consensus)
	if !in.put(all.hostsOf("modest"), letter{Frame: wire.Frame{Body: load}}) || !in.put(&all.nodes, letter{Frame: wire.Frame{Body: claim}}) {
		t.Fatal("another's frame was refused")
	}
	if ahead := slices.IndexFunc(drainInbox(in, 0), func(m letter) bool { return m.Body == claim }); ahead != maxAhead+3 {
		t.Fatalf("another's frame waited behind %d", ahead)
	}
}

func TestWhatHostsHaveWaitingIsBoundedInBytes(t *testing.T) {
	for name, c := range map[string]struct {
		frame  wire.Frame
		memory int
	}{
		"long":    {wire.Frame{Size: 8 << 20, Body: new(wire.Save)}, 8 << 20},
		"crowded": {fromAHost(t, &wire.Save{Entries: slices.Repeat([]*wire.Entry{{}}, 1<<16)}), 100 << 16},
	} {
		t.Run(name, func(t *testing.T) {
			all, inboxes := newSenders(2), []*inbox{{shard: 0}, {shard: 1}}
			first := flood(inboxes[0], all.hostsOf("evil"), c.frame)
			if held := first * c.memory; held > maxWaitingBytes || held < maxWaitingBytes/2 {
				t.Fatalf("one namespace holds %d bytes", held)
			}
			total := first + flood(inboxes[1], all.hostsOf("evil"), c.frame)
			if total > first {
				t.Fatal("it has more room at another leader")
			}
			for i := range 100 {
				total += flood(inboxes[1], all.hostsOf(fmt.Sprint("evil-", i)), c.frame)
			}
			if total*c.memory > 2*maxWaitingBytes {
				t.Fatalf("all hold %d bytes", total*c.memory)
			}
			if !inboxes[0].put(all.hostsOf("evil"), letter{Frame: wire.Frame{Body: new(wire.Heartbeat)}}) ||
				!inboxes[0].put(all.hostsOf("modest"), letter{Frame: wire.Frame{Size: 64 << 10, Body: new(wire.Save)}}) {
				t.Fatal("a heartbeat, or a modest tenant's Save, was refused")
			}
			drainInbox(inboxes[0], 0)
			drainInbox(inboxes[1], 0)
			if again := flood(inboxes[0], all.hostsOf("evil"), c.frame); again != first {
				t.Fatalf("there was room for %d, and now for %d", first, again)
			}
		})
	}
}

func TestAnInboxKeepsEachSendersOrderAndWithNoBacklogEverybodys(t *testing.T) {
	for _, each := range []int{maxAhead, 10 * maxAhead} {
		all, in := newSenders(1), new(inbox)
		from := []*sender{&all.nodes, all.hostsOf("a"), all.hostsOf("b")}
		var got []letter
		for i := range each * len(from) {
			in.put(from[i/7%len(from)], letter{Frame: wire.Frame{Body: &wire.Save{Seq: uint64(i + 1)}}})
			if i%1000 == 999 {
				got = append(got, in.calls.take(nil)...)
			}
		}
		if got = append(got, drainInbox(in, 0)...); len(got) != each*len(from) {
			t.Fatalf("%d of %d came out", len(got), each*len(from))
		}
		last := map[*line]uint64{}
		for i, m := range got {
			seq := m.Body.(*wire.Save).Seq
			if seq <= last[m.line] || each == maxAhead && seq != uint64(i+1) {
				t.Fatalf("letter %d of %d is number %d", i, len(got), seq)
			}
			last[m.line] = seq
		}
	}
}

func TestAnInboxAllocatesNothingOnceWarm(t *testing.T) {
	from, in, taken := newSenders(1).hostsOf("a"), new(inbox), make([]letter, 0, maxTaken)
	m := letter{Frame: wire.Frame{Size: 200, Body: new(wire.Save)}}
	if allocations := testing.AllocsPerRun(100, func() {
		for range maxTaken {
			in.put(from, m)
		}
		in.calls.take(taken)
	}); allocations > 0 {
		t.Fatalf("a turn takes %v allocations", allocations)
	}
}

func TestAHeartbeatsMethodsAreWeighedOnce(t *testing.T) {
	f := fromAHost(t, &wire.Heartbeat{Methods: slices.Repeat([]string{"a/b/c"}, 100)})
	if got := weigh(f); got > frameOverhead+int(f.Size) {
		t.Fatalf("a heartbeat that takes %d bytes weighs %d", f.Size, got)
	}
}

func TestAFloodOfClaimsCostsNoLease(t *testing.T) {
	const cameAt = time.Second
	for _, c := range []struct {
		claims int
		waited time.Duration
		ahead  int
	}{{maxWaiting, wire.ControlPatience, 0}, {maxAhead, wire.ControlPatience, 0}, {maxAhead, wire.ControlPatience / 2, maxAhead}} {
		for _, lease := range []wire.Message{new(wire.Renew), new(wire.Grant), new(wire.Heartbeat), &wire.Witness{Kept: 1}} {
			all, in := newSenders(1), new(inbox)
			for range c.claims {
				in.put(&all.nodes, letter{Frame: wire.Frame{Body: new(wire.Consensus)}})
			}
			in.put(&all.nodes, letter{Frame: wire.Frame{Body: lease}, at: cameAt})
			in.put(&all.nodes, letter{Frame: wire.Frame{Body: new(wire.Consensus)}, at: cameAt + 1})
			if ahead := slices.IndexFunc(drainInbox(in, cameAt+c.waited), func(m letter) bool { return m.Body == lease }); ahead != c.ahead {
				t.Errorf("a %T that had waited %v behind %d claims had place %d, and not %d", lease, c.waited, c.claims, ahead, c.ahead)
			}
		}
	}
}

func TestAHostsLastHeartbeatFollowsItsSaves(t *testing.T) {
	from, in, gone := newSenders(1).hostsOf("a"), new(inbox), &wire.Heartbeat{Gone: true}
	saves := flood(in, from, wire.Frame{Body: new(wire.Save)})
	in.put(from, letter{Frame: wire.Frame{Body: gone}, at: 1})
	if ahead := slices.IndexFunc(drainInbox(in, time.Minute), func(m letter) bool { return m.Body == gone }); ahead != saves {
		t.Errorf("it had place %d, behind %d Saves", ahead, saves)
	}
}
