// Package ticker is the example of a task that `berth dev` hosts: it counts in the background, and emits each count.
package ticker

import (
	"fmt"
	"strconv"
	"time"

	"berth.dev/berth/actor"
)

// Each tick is two steps, and a task has at most 10,000.
const maxTicks, longestGap = 5000, 24 * time.Hour

type state struct {
	Count int64 `json:"count"`
}

type plan struct {
	Ticks   int   `json:"ticks"`
	EveryMs int64 `json:"every_ms"`
}

type status struct {
	Count   int64 `json:"count"`
	Running bool  `json:"running"`
}

// Kind returns default/ticker. Its method start takes {"ticks": N, "every_ms": M}, starts a task, and answers with its "id".
// The task adds 1 to the count and emits the new count, N times, M ms apart. get answers {"count", "running"}, and so does cancel.
func Kind() actor.Kind {
	return actor.Spec[state]{
		Name:        "ticker",
		Tasks:       actor.Tasks[state]{"tick": actor.JSONTask(tick)},
		Methods:     actor.Methods[state]{"start": actor.JSON(start), "get": actor.JSON(get), "cancel": actor.JSON(cancel)},
		OnStateLost: func(*actor.Context, *state) error { return nil },
	}
}

func tick(t *actor.Task[state], p plan) (count int64, err error) {
	for i := 0; i < p.Ticks && err == nil; i++ {
		if i > 0 && p.EveryMs > 0 {
			if err := t.Sleep(fmt.Sprint("wait ", i), time.Duration(p.EveryMs)*time.Millisecond); err != nil {
				return 0, err
			}
		}
		count, err = actor.Transact(t, fmt.Sprint("tick ", i), func(ctx *actor.Context, s *state) (int64, error) {
			s.Count++
			ctx.EmitTo(t.ID(), strconv.AppendInt(nil, s.Count, 10))
			return s.Count, nil
		})
	}
	return count, err
}

func start(ctx *actor.Context, _ *state, p plan) (actor.TaskRef, error) {
	if p.Ticks < 0 || p.Ticks > maxTicks || p.EveryMs < 0 || p.EveryMs > longestGap.Milliseconds() {
		return actor.TaskRef{}, fmt.Errorf("%w: ticks is 0 to %d, and every_ms 0 to %d", actor.ErrBadRequest, maxTicks, longestGap.Milliseconds())
	}
	return actor.StartTask(ctx, "tick", p)
}

func get(ctx *actor.Context, s *state, _ any) (status, error) {
	return status{s.Count, len(ctx.Tasks()) > 0}, nil
}

func cancel(ctx *actor.Context, s *state, _ any) (status, error) {
	for _, task := range ctx.Tasks() {
		ctx.CancelTask(task.ID)
	}
	return get(ctx, s, nil)
}
