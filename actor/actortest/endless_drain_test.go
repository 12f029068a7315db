package actortest_test

import (
	"errors"
	"fmt"
	"testing"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
	"berth.dev/berth/client"
)

// Once a call has broken a limit, none of its writes will be saved. A loop that empties a queue must still end.
func TestACallThatWritesTooMuchEnds(t *testing.T) {
	const endless = 1000 // only the test has this bound
	for name, test := range map[string]struct {
		jobs int
		want error
	}{"control: 1 MB": {10, nil}, "control: 3 MB": {30, nil}, "70 MB": {700, client.ErrTooLarge}} {
		t.Run(name, func(t *testing.T) {
			rounds := 0
			h := actortest.NewHost(actor.Spec[actor.NoState]{Name: "queue", Methods: actor.Methods[actor.NoState]{
				"add": func(ctx *actor.Context, _ *actor.NoState, name []byte) ([]byte, error) {
					ctx.Put("todo/"+string(name), make([]byte, 100_000))
					return nil, nil
				},
				"drain": func(ctx *actor.Context, _ *actor.NoState, _ []byte) ([]byte, error) {
					for more := true; more && rounds < endless; {
						more = false
						for key, job := range ctx.Scan("todo/") {
							ctx.Put("done/"+key, job)
							ctx.Delete(key)
							more, rounds = true, rounds+1
							break
						}
					}
					return nil, nil
				},
			}})
			defer h.Close()
			a := h.Actor("queue", "k")
			for n := range test.jobs {
				if _, err := a.Call("add", fmt.Append(nil, n)); err != nil {
					t.Fatal(err)
				}
			}
			if _, err := a.Call("drain", nil); !errors.Is(err, test.want) {
				t.Errorf("the call ended with %v; want %v", err, test.want)
			}
			if rounds > test.jobs {
				t.Errorf("the handler took %d jobs from a queue of %d, and would have gone on for ever", rounds, test.jobs)
			}
		})
	}
}
