package actortest_test

import (
	"errors"
	"strings"
	"testing"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
)

func TestTheTextOfAPanicGoesOnlyToTheLog(t *testing.T) {
	const secret = "hunter2"
	logged := captureLog(t)
	d := newDiary(t)
	d.method("panic", func(*actor.Context, string) error { panic(secret) })
	d.method("refuse", func(*actor.Context, string) error { return errors.New("sold out") })
	d.OnMessage = func(*actor.Context, *none, actor.Conn, actor.Message) error { panic(secret) }
	_, a := d.start()
	if _, err := a.Call("panic", nil); !errors.Is(err, client.ErrActorPanic) || strings.Contains(err.Error(), secret) {
		t.Errorf("the caller is told: %v", err)
	}
	conn := connect(t, a)
	_ = conn.Send(actor.Text("anything"))
	if code, reason, _ := conn.Closed(); code != client.CloseFailed || strings.Contains(reason, secret) {
		t.Errorf("the socket is told: %d %s", code, reason)
	}
	if strings.Count(logged.String(), "panic="+secret) != 2 {
		t.Errorf("the host logged %q", logged)
	}
	if _, err := a.Call("refuse", nil); !errors.Is(err, client.ErrActor) || !strings.Contains(err.Error(), "sold out") {
		t.Errorf("a handler's own error arrives as: %v", err)
	}
}
