package host

import (
	"testing"
	"time"
)

func TestEveryAttemptIsAnsweredOnceItsSaveIsAcknowledged(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.finish("A", "x=1")
	s.call("b")
	s.hear(nodeB, s.request("b"))
	s.finish("B", "x=2")
	s.call("read")
	s.finish("R")
	m := s.request("kept")
	m.KeepReceipt = true
	s.hear(nodeA, m)
	s.finish("K", "x=3")
	s.skip()
	s.ack()
	s.want("#1 A", "save 2 in term 1: x=3 slot1 slot2")
	s.ack()
	s.want("#2 B", "#3 B to B", "#4 R", "#5 K")
}

func TestAnAttemptThatFollowsATimedOutOneIsAnswered(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.finish("A", "x=1")
	s.pass(8 * time.Second)
	s.call("a")
	s.skip()
	s.ack()
	s.want("#2 A")
}
