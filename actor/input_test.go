package actor

import (
	"errors"
	"testing"

	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

func TestAMethodThatTakesJSONRefusesBytes(t *testing.T) {
	echo := JSON(func(_ *Context, _ *NoState, in any) (any, error) { return in, nil })
	for _, body := range []string{"1", ""} {
		ctx := &Context{call: &host.Call{Request: &wire.Request{Body: []byte(body), BytesInput: true}}}
		if reply, err := echo(ctx, nil, []byte(body)); !errors.Is(err, ErrBadRequest) {
			t.Errorf("the bytes %q get %q, %v", body, reply, err)
		}
		if reply, err := echo(ctx, nil, []byte("2")); string(reply) != "2" {
			t.Errorf("JSON that a wrapper has unpacked from the bytes %q gets %q, %v", body, reply, err)
		}
	}
}
