package actor

import (
	"cmp"
	"fmt"
	"runtime/debug"
)

// All runs some branches of a task side by side, and waits for every one. It returns the error of the first in the list that has failed.
//
// So every run of the task gets the same error, which is not so with an errgroup: that returns whichever came first in time.
// A branch may take any number of steps, and leaves its results in variables of its own:
//
//	var flight, hotel string
//	err := actor.All(
//		func() (err error) { flight, err = actor.Step(t, "flight", bookFlight); return err },
//		func() (err error) { hotel, err = actor.Step(t, "hotel", bookHotel); return err },
//	)
//
// One branch's failure does not stop the others, so give a wait a timeout. If a branch panics, All panics at once.
func All(branches ...func() error) error {
	errs := make([]error, len(branches))
	ended := make(chan error, len(branches)) // nil, unless the branch has panicked
	for i, branch := range branches {
		go func() {
			returned := false
			defer func() {
				if returned {
					ended <- nil
					return
				}
				// A panic on this goroutine would end the host. On the caller's it fails only the run or the try.
				ended <- fmt.Errorf("branch %d of actor.All did not return: %v\n%s", i, recover(), debug.Stack())
			}()
			errs[i] = branch()
			returned = true
		}()
	}
	for range branches {
		if err := <-ended; err != nil {
			panic(err)
		}
	}
	return cmp.Or(errs...)
}
