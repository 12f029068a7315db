package main

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"strconv"
	"time"

	"berth.dev/berth/actor"
)

// lazyOrder is the input of every method of lazyKind.
type lazyOrder struct {
	From, Keys, Bytes int
	Mark              byte
	Reverse           bool
}

// lazyKind has its keys loaded on demand. fill writes Keys values of Bytes each, which start with Mark, or deletes them if
// they would be empty. sum scans Keys of them from From, or all, and answers their number, the sum of their marks, and the last key.
// mark reads one.
func lazyKind() actor.Kind {
	keyOf := func(i int) string { return fmt.Sprintf("%08d", i) }
	sleep, _ := strconv.Atoi(os.Getenv("PROBE_SLEEP_MS"))
	return actor.Spec[actor.NoState]{
		Name: os.Args[1], Lazy: os.Getenv("PROBE_LAZY") != "no", SleepAfter: time.Duration(cmp.Or(sleep, 30_000)) * time.Millisecond,
		OnStateLost: func(*actor.Context, *actor.NoState) error { return nil },
		Methods: actor.Methods[actor.NoState]{
			"get": func(*actor.Context, *actor.NoState, []byte) ([]byte, error) { return nil, nil },
			"sql": actor.JSON(runSQL), "export": exportSQL,
			"fill": actor.JSON(func(c *actor.Context, _ *actor.NoState, o lazyOrder) (int, error) {
				for i := range o.Keys {
					value := make([]byte, o.Bytes)
					if _, _ = rand.Read(value); len(value) == 0 {
						c.Delete(keyOf(o.From + i))
						continue
					}
					value[0] = o.Mark
					c.Put(keyOf(o.From+i), value)
				}
				return o.Keys, nil
			}),
			"mark": actor.JSON(func(c *actor.Context, _ *actor.NoState, o lazyOrder) (int, error) {
				if value, ok := c.Get(keyOf(o.From)); ok {
					return int(value[0]), nil
				}
				return -1, nil
			}),
			"sum": actor.JSON(func(c *actor.Context, _ *actor.NoState, o lazyOrder) (string, error) {
				count, sum, last, from := 0, 0, "", ""
				if o.From > 0 {
					from = keyOf(o.From)
				}
				for key, value := range c.Range(actor.Range{From: from, Reverse: o.Reverse, Limit: o.Keys}) {
					count, sum, last = count+1, sum+int(value[0]), key
				}
				return fmt.Sprint(count, sum, " ", last), nil
			}),
		},
	}
}
