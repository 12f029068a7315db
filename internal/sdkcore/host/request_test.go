package host

import (
	"testing"
	"time"
)

func TestACallThatWaitedPastItsDeadlineDoesNotRun(t *testing.T) {
	s := awakeStory(t)
	m := s.request("late")
	m.TimeoutMs, m.TimeoutFrom = 300, int64(s.now-300*time.Millisecond)
	s.hear(nodeA, m)
	s.want("#1 timeout")
}

func TestAStreamAnsweredAfterItsDeadlineDoesNotRun(t *testing.T) {
	s := streamStory(t)
	m := s.request("late")
	m.TimeoutMs, m.Stream = 300, true
	s.hear(nodeA, m)
	s.want("#1 opened")
	s.now += 300 * time.Millisecond
	s.answer(1)
	s.want("#1 END 0 stream_broken")
}

func TestADifferentCallUnderAUsedKeyIsRefused(t *testing.T) {
	const first, different = "key\x00first", "key\x00different"
	s := awakeStory(t)
	s.call(first)
	s.skip()
	s.call(different)
	s.want("#2 unavailable")
	s.finish("secret", "k=v")
	s.ack()
	s.skip()
	s.call(different)
	s.want("#3 idempotency_key_reused")

	// The receipt decides, even if the impostor reaches the next generation before the true repeat.
	s.restart()
	s.deaf = true
	s.call(different)
	s.call(first)
	s.hear(s.leader, s.recalled())
	s.want("recall slot0", "#5 unavailable", "#4 idempotency_key_reused")
	s.deaf = false
	s.call(first)
	s.want("#6 secret")
}
