package bench

import (
	"fmt"
	"runtime/pprof"
	"time"
)

// remindEvery is how often a long wait says what it is for, so that the log of a run that is ended from outside shows that.
const remindEvery = 30 * time.Second

// within gives up on something that should end by itself. It then shows where every goroutine is, and leaves them running.
func (o Output) within(limit time.Duration, what string, do func()) error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		do()
	}()
	began, late, remind := time.Now(), time.After(limit), time.Tick(remindEvery)
	for {
		select {
		case <-done:
			return nil
		case <-remind:
			o.say("Still waiting for %s, after %v.", what, time.Since(began).Round(time.Second))
		case <-late:
			return o.giveUp(limit, what)
		}
	}
}

func (o Output) giveUp(after time.Duration, what string) error {
	_ = pprof.Lookup("goroutine").WriteTo(o.Progress, 1) // the error stands without it
	return fmt.Errorf("gave up waiting for %s after %v", what, after)
}
