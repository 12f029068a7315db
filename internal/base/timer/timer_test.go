package timer

import (
	"fmt"
	"time"
)

func ExampleQueue() {
	var q Queue
	set := func(name string, due time.Duration) *Timer {
		t := &Timer{Fire: func() { fmt.Println(name) }}
		q.Set(t, due)
		return t
	}
	postponed, stopped := set("postponed", 1*time.Second), set("stopped", 2*time.Second)
	set("second", 4*time.Second)
	set("first", 3*time.Second)
	q.Set(postponed, 5*time.Second)
	q.Stop(stopped)
	q.Stop(stopped)

	q.Run(4 * time.Second)
	fmt.Println(q.Next())
	q.Run(time.Hour)
	fmt.Println(q.Next())
	// Output:
	// first
	// second
	// 5s true
	// postponed
	// 0s false
}

// A timer may set itself again as it fires.
func ExampleTimer() {
	var (
		q   Queue
		t   Timer
		due time.Duration
	)
	t.Fire = func() {
		fmt.Println(due)
		due += time.Second
		q.Set(&t, due)
	}
	q.Set(&t, due)
	q.Run(2500 * time.Millisecond)
	// Output:
	// 0s
	// 1s
	// 2s
}
