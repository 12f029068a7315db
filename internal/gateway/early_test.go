package gateway

import (
	"slices"
	"testing"

	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/wire"
)

const (
	yonder wire.DC = 2
	z              = "zzzzzzzzzzzzzzzzzzzz" // an actor that was never a candidate
)

var nodeThere, nodeYonder = wire.NodeAddr(there, 0), wire.NodeAddr(yonder, 0)

// A contest is a call to a new key that has been sent early to two candidates: x there, and y yonder.
type contest struct {
	*stage
	ask      *wire.Ask
	toX, toY *wire.Request
}

func claimOf(id string, home wire.DC) *wire.Binding {
	return &wire.Binding{Key: key, Version: 1, Id: id, Home: home}
}

func newContest(t *testing.T) contest {
	c := contest{stage: newStage(t)}
	c.hearRemote()
	c.submit(call())
	c.ask = takeSent[*wire.Ask](c.stage, leader)
	c.tell(&wire.Answer{Candidate: claimOf(x, there)})
	c.toX = takeSent[*wire.Request](c.stage, nodeThere)
	c.tell(&wire.Answer{Candidate: claimOf(y, yonder)})
	c.toY = takeSent[*wire.Request](c.stage, nodeYonder)
	if c.toX.Id != x || c.toY.Id != y || c.toX.Version != 1 {
		t.Fatalf("the copies are not pinned to their candidates: %v, %v", c.toX, c.toY)
	}
	return c
}

// hearRemote has each other datacenter's node say that it hears this one, and leads the shard.
func (s *stage) hearRemote() {
	for _, node := range []wire.Addr{nodeThere, nodeYonder} {
		s.mesh.Heard(s.now, node, &wire.Status{Leads: []uint64{1}, Hears: []uint32{uint32(self)}})
	}
	s.wait(0)
}

func (c contest) tell(m *wire.Answer) {
	m.Seq = c.ask.Seq
	c.g.Receive(c.now, wire.Frame{From: self, Body: m})
}

func (c contest) reply(from wire.Addr, to *wire.Request, err *wire.Error) {
	c.g.Receive(c.now, wire.Frame{From: from, Body: &wire.Reply{Seq: to.Seq, Id: to.Id, Error: err}})
}

func (c contest) expectSilence() {
	c.Helper()
	if len(c.sent) > 0 || len(c.replies) > 0 {
		c.Fatalf("replied %v and sent %v, want nothing", c.replies, c.sent)
	}
}

func TestOnlyTheWinningCandidatesReplyCounts(t *testing.T) {
	for _, replyFirst := range []bool{false, true} {
		c := newContest(t)
		c.tell(&wire.Answer{Candidate: claimOf(x, there)}) // a repeat
		c.reply(nodeYonder, c.toY, wire.Errorf(wire.CodeUnknownMethod, "from the loser"))
		steps := []func(){
			func() { c.tell(&wire.Answer{Binding: claimOf(x, there)}) },
			func() { c.reply(nodeThere, c.toX, nil) },
		}
		if replyFirst {
			slices.Reverse(steps)
		}
		steps[0]()
		c.reply(nodeYonder, c.toY, wire.Errorf(wire.CodeStaleRoute, "from the loser"))
		c.expectSilence()
		steps[1]()
		c.callerGets(outcome{id: x})
		if g := c.g; g.load != 0 || g.wayTo(nodeThere).load != 0 || g.wayTo(nodeYonder).load != 0 {
			t.Errorf("left a load of %d, and %d on the winner's way", g.load, g.wayTo(nodeThere).load)
		}
	}
}

func TestACallWhoseCandidatesAllLostGoesToTheWinner(t *testing.T) {
	c := newContest(t)
	c.tell(runs(z, host1, 1))
	c.hostReplies(host1, nil)
	c.callerGets(outcome{id: z})
}

func TestACallThatFailsBeforeTheDecisionSaysMaybe(t *testing.T) {
	c := newContest(t)
	c.tell(&wire.Answer{Error: &wire.Error{Code: wire.CodeNoMajority}})
	c.callerGets(outcome{code: wire.CodeNoMajority, maybe: true})
}

func TestARefusalAfterAllCandidatesLostIsASureNo(t *testing.T) {
	c := newContest(t)
	c.tell(&wire.Answer{Binding: claimOf(z, here), Error: &wire.Error{Code: wire.CodeOverloaded}})
	c.callerGets(outcome{code: wire.CodeOverloaded})
}

func TestARefusedEarlyCopyIsFollowedByOneOrdinaryAttempt(t *testing.T) {
	c := newContest(t)
	c.reply(nodeThere, c.toX, &wire.Error{Code: wire.CodeOverloaded})
	c.tell(&wire.Answer{Binding: claimOf(x, there)})
	c.reply(nodeThere, takeSent[*wire.Request](c.stage, nodeThere), &wire.Error{Code: wire.CodeOverloaded})
	c.callerGets(outcome{code: wire.CodeOverloaded})
}

func TestAnUnansweredEarlyCopyIsRepeatedUnderAPin(t *testing.T) {
	c := newContest(t)
	c.tell(&wire.Answer{Binding: claimOf(x, there)})
	c.wait(timeoutRemote)
	if ask := takeSent[*wire.Ask](c.stage, leader); ask.Id != x || ask.Create {
		t.Errorf("asked %v", ask)
	}
}

// A candidate won, ran the call and was destroyed, all before this datacenter heard of the decision.
func TestAnEarlyCopyKeepsACallFromTheKeysNextActor(t *testing.T) {
	next := func() *wire.Answer {
		m := runs(z, host1, 1)
		m.Binding.Version, m.SettledMs = 3, 0
		return m
	}
	c := newContest(t)

	// Another call caches the route to the next actor, and then this one's Ask is refused, and repeated.
	c.submit(call())
	c.leaderAnswers(next())
	c.hostReplies(host1, nil)
	c.callerGets(outcome{id: z})
	c.tell(&wire.Answer{Error: &wire.Error{Code: wire.CodeUnavailable}})
	c.leaderAnswers(next())

	c.outcomeQueryFinds(&wire.Answer{Receipt: &wire.Reply{Id: x}})
	c.callerGets(outcome{id: x})
}

// refusedClient is a WebSocket's client that expects to be refused.
type refusedClient struct {
	sockets.Client
	stage *stage
}

func (c refusedClient) Opened(r *wire.Reply) { c.stage.replies = append(c.stage.replies, r) }
func (refusedClient) Ended()                 {}

// A connect that may have run must be followed by a close, which needs the ID of its actor.
func TestAConnectIsNotSentToCandidates(t *testing.T) {
	c := contest{stage: newStage(t)}
	c.hearRemote()
	c.g.Sockets(c.now).Open(&wire.Request{Key: key}, "", refusedClient{stage: c.stage})
	c.ask = takeSent[*wire.Ask](c.stage, leader)
	c.tell(&wire.Answer{Candidate: claimOf(x, there)})
	c.tell(&wire.Answer{Error: &wire.Error{Code: wire.CodeNoMajority}})
	c.callerGets(outcome{code: wire.CodeNoMajority})
}
