package actortest_test

import (
	"slices"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
)

func TestABoundSocketEndsWithItsGenerationAndNotWithIdleness(t *testing.T) {
	host := actortest.NewHost(actor.Spec[[]int]{
		Name: "room", BoundSockets: true,
		OnMessage: func(_ *actor.Context, _ *[]int, conn actor.Conn, m actor.Message) error { conn.Send(m); return nil },
		OnClose: func(_ *actor.Context, closes *[]int, _ actor.Conn, code int, _ string) error {
			*closes = append(*closes, code)
			return nil
		},
	})
	t.Cleanup(host.Close)
	room := host.Actor("room", "k")
	conn, err := room.Connect(nil)
	if err != nil {
		t.Fatal(err)
	}
	host.Advance(2 * time.Minute)
	if err := conn.Send(actor.Text("still here")); err != nil || len(conn.Received()) != 1 {
		t.Fatalf("after a long silence: %v", err)
	}
	room.Crash()
	if err := conn.Send(actor.Text("hello")); err == nil || len(conn.Received()) > 0 {
		t.Error("the next generation has handled a message")
	}
	if closes := actortest.State[[]int](room); !slices.Equal(closes, []int{1012}) {
		t.Errorf("the close hook has seen %v", closes)
	}
}

func TestANewSocketDoesNotGetTheCloseOfTheLastGenerations(t *testing.T) {
	d := newDiary(t)
	d.BoundSockets = true
	d.OnConnect = func(_ *actor.Context, _ *none, conn actor.Conn, _ actor.ConnectRequest) error {
		conn.Send(actor.Text("hello"))
		return nil
	}
	_, a := d.start()
	first := connect(t, a)
	a.Crash()
	second := connect(t, a)
	old, _, _ := first.Closed()
	if code, _, _ := second.Closed(); old != 1012 || code != 0 || len(second.Received()) != 1 {
		t.Errorf("the old socket has closed with %d, and the new with %d", old, code)
	}
}
