package actortest_test

import (
	"errors"
	"testing"

	"berth.dev/berth/actor"
)

func TestALocalThatHoldsAnotherKeepsNothingOfAFailedCall(t *testing.T) {
	type view struct{ text *string }
	document := actor.NewLocal(func(ctx *actor.Context) (*string, error) {
		saved, _ := ctx.Get("text")
		return new(string(saved)), nil
	})
	viewed := actor.NewLocal(func(ctx *actor.Context) (view, error) {
		text, err := document.Get(ctx)
		return view{text}, err
	})
	for _, failing := range []string{"direct", "view"} {
		t.Run(failing, func(t *testing.T) {
			var saved []byte
			write := func(ctx *actor.Context, text *string, more string) error {
				*text += more
				ctx.Put("text", []byte(*text))
				if more == "!" {
					return errors.New("no")
				}
				saved, _ = ctx.Get("text")
				return nil
			}
			d := newDiary(t)
			d.method("direct", func(ctx *actor.Context, more string) error {
				text, _ := document.Get(ctx)
				return write(ctx, text, more)
			})
			d.method("view", func(ctx *actor.Context, more string) error {
				v, _ := viewed.Get(ctx)
				return write(ctx, v.text, more)
			})
			_, a := d.start()
			for _, call := range [][2]string{{"view", "a"}, {failing, "!"}, {"direct", "b"}, {"view", "c"}} {
				if _, err := a.Call(call[0], []byte(call[1])); (err != nil) != (call[1] == "!") {
					t.Fatalf("%v: %v", call, err)
				}
			}
			if string(saved) != "abc" {
				t.Errorf("the calls that succeeded wrote abc, and the actor has %s", saved)
			}
		})
	}
}
