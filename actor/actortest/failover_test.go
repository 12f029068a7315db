package actortest_test

import (
	"fmt"
	"strings"
	"testing"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
)

func TestAFailoverKeepsTheStateAndClosesTheSockets(t *testing.T) {
	type log struct{ Text string }
	var seen string
	room := actortest.NewHost(actor.Spec[log]{
		Name: "room", Durability: actor.Replicated, AutoFailover: true,
		OnConnect: func(_ *actor.Context, l *log, _ actor.Conn, _ actor.ConnectRequest) error {
			l.Text += "joined "
			return nil
		},
		OnClose: func(_ *actor.Context, l *log, _ actor.Conn, code int, _ string) error {
			seen = fmt.Sprint(l.Text, code)
			return nil
		},
		OnStateLost: func(_ *actor.Context, l *log) error { l.Text += "lost "; return nil },
	}).Actor("room", "k")
	conn, err := room.Connect(nil)
	if err != nil {
		t.Fatal(err)
	}
	room.FailOver()
	if code, _, _ := conn.Closed(); code != 1012 || seen != "joined 1012" {
		t.Errorf("the socket closed with %d, and the actor saw %q", code, seen)
	}
}

func TestAutoFailoverNeedsAReplicatedKind(t *testing.T) {
	defer func() {
		if complaint := fmt.Sprint(recover()); !strings.Contains(complaint, "AutoFailover needs") {
			t.Error(complaint)
		}
	}()
	get := func(*actor.Context, *int, []byte) ([]byte, error) { return nil, nil }
	actortest.NewHost(actor.Spec[int]{Name: "local", AutoFailover: true, Methods: actor.Methods[int]{"get": get}})
}
