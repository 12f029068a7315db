package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

// No link is down and no process stops: each of A's commits only takes 3 s, as in a flood of creates.
func TestSlowCommitsAloneCauseNoFailover(t *testing.T) {
	knownbug.Expect(t, "flood-of-creates-caused-a-failover", "slow commits alone")
	s := newFailoverStage(t)
	for end := s.now + 15*time.Second; s.now < end; s.run(tick) {
		s.lastCommit[dcA] = s.now + 3*time.Second
	}
	if s.endedLeases() > 0 {
		t.Error("slow commits alone have ended the home's lease")
	}
}

// timedReader charges a leader's thread for its reads, at about what they take from a real store.
type timedReader struct {
	kv.Reader
	backlog time.Duration
}

func (r *timedReader) Get(key []byte) ([]byte, bool) {
	r.backlog += 35 * time.Microsecond
	return r.Reader.Get(key)
}

func TestADeclarationAtMostDoublesASurvivorsP99(t *testing.T) { wantP99AfterADeclaration(t, 1) }

// The calls that have waited for a takeover come together.
func TestTheRushAfterADeclarationAtMostDoublesASurvivorsP99(t *testing.T) {
	knownbug.Expect(t, "declaration-stalls-survivors", "p99 has gone from")
	wantP99AfterADeclaration(t, 200)
}

// The holder's own writes take 2 ms, and whatever its thread has yet to read. It is told of those waits, as a node would tell it.
// A thousand calls come in each second, so many at a time.
func wantP99AfterADeclaration(t *testing.T, together int) {
	const actors, write = 1000, 2 * time.Millisecond
	s := newCopiedStage(t, 0)
	for i := range actors {
		s.create(fmt.Sprint(kind, i), []*wire.Entry{{Key: []byte("u")}})
	}
	s.run(copyTime)
	holder := s.leaders[s.standbyOf(dcA)]
	thread := &timedReader{Reader: holder.t.Reader}
	holder.t.Reader = thread
	p99 := func() time.Duration {
		var waits []time.Duration
		for i := range int(time.Second / tick) {
			for n := i; i%together == 0 && n < i+together; n++ {
				caller := wire.DC(1 + n%4)
				ask := &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: fmt.Sprint(kind, n%actors)}
				s.send(wire.Frame{From: wire.NodeAddr(caller, gatewayNode), To: wire.LeaderAddr(caller), Body: ask})
			}
			s.run(tick)
			holder.Waited(s.now, new(wire.Save), thread.backlog)
			waits, thread.backlog = append(waits, write+thread.backlog), max(0, thread.backlog-tick)
		}
		slices.Sort(waits)
		return waits[len(waits)*99/100]
	}
	before := p99()
	s.destroyDatacenter(dcA, prologue)
	thread.backlog = 0
	if after := p99(); after > 2*before {
		t.Errorf("the holder's p99 has gone from %v to %v", before, after)
	}
}
