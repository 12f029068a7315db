package actor_test

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"

	"berth.dev/berth/actor"
)

// stagedOrder is saved as the number of its current function.
type stagedOrder struct {
	stages  []orderStage
	current func() string
}

type orderStage struct{ run func() string }

func (*stagedOrder) pay() string  { return "pay" }
func (*stagedOrder) ship() string { return "ship" }

func (o *stagedOrder) MarshalJSON() ([]byte, error) {
	return json.Marshal(slices.IndexFunc(o.stages, func(s orderStage) bool {
		return reflect.ValueOf(s.run).Pointer() == reflect.ValueOf(o.current).Pointer()
	}))
}

func (o *stagedOrder) UnmarshalJSON(data []byte) error {
	var at int
	err := json.Unmarshal(data, &at)
	if at >= 0 {
		o.open(at)
	}
	return err
}

func (o *stagedOrder) open(at int) {
	o.stages = []orderStage{{o.pay}, {o.ship}}
	o.current = o.stages[at].run
}

func TestAStateKeepsTheFunctionsThatItsDecoderMade(t *testing.T) {
	t.Setenv("BERTH_HOST_CHECK_STATE", "0")
	do := func(change func(*stagedOrder)) actor.Method[stagedOrder] {
		return func(_ *actor.Context, o *stagedOrder, _ []byte) ([]byte, error) {
			change(o)
			return []byte(o.current()), nil
		}
	}
	d := start(t, actor.Spec[stagedOrder]{Name: "test", Methods: actor.Methods[stagedOrder]{
		"open":  do(func(o *stagedOrder) { o.open(0) }),
		"ship":  do(func(o *stagedOrder) { o.current = o.stages[1].run }),
		"stage": do(func(*stagedOrder) {}),
	}})
	d.want(d.send("a", "open", ""), "pay")
	d.want(d.send("a", "ship", ""), "ship")
	d.want(d.send("a", "stage", ""), "ship")
}
