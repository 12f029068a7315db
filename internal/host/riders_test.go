package host

import (
	"testing"
	"time"
)

func TestOnlyAWritesFirstAttemptRides(t *testing.T) {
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
	s.carry()
	s.want("home: #1 A", "save 2 in term 1: x=3 slot1 slot2")
	s.carry()
	s.want("home: #2 B", "home: #5 K", "#3 B to B", "#4 R")
}

func TestAnAttemptThatFollowsATimedOutRiderIsAnswered(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.finish("A", "x=1")
	s.pass(8 * time.Second)
	s.call("a")
	s.skip()
	s.carry()
	s.want("home: #1 A", "#2 A")
}
