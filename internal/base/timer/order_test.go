package timer

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestTimersFireOnceAndInOrder(t *testing.T) {
	var q Queue
	random, timers := rand.New(rand.NewPCG(1, 1)), make([]Timer, 200)
	due := map[int]time.Duration{} // of the timers that should be set
	for i := range timers {
		timers[i].Fire = func() {
			own, set := due[i]
			if !set {
				t.Fatalf("timer %d fired while it was not set", i)
			}
			delete(due, i)
			for other, at := range due {
				if at < own {
					t.Fatalf("timer %d, due at %v, fired before timer %d, due at %v", i, own, other, at)
				}
			}
		}
	}
	for now := range time.Duration(2000) {
		for range 4 {
			i := random.IntN(len(timers))
			due[i] = now + time.Duration(random.IntN(50))
			q.Set(&timers[i], due[i])
		}
		stopped := random.IntN(len(timers))
		q.Stop(&timers[stopped])
		delete(due, stopped)

		q.Run(now)
		for i, at := range due {
			if at <= now {
				t.Fatalf("timer %d, due at %v, had not fired at %v", i, at, now)
			}
		}
	}
}
