package actortest_test

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
)

func connectTo(t *testing.T, a *actortest.Actor) *actortest.Conn {
	t.Helper()
	conn, err := a.Connect(nil)
	if err != nil {
		t.Fatal(err)
	}
	return conn
}

func wantTexts(t *testing.T, conn *actortest.Conn, closedWith int, want ...string) {
	t.Helper()
	var got []string
	for _, m := range conn.Received() {
		got = append(got, string(m.Data))
	}
	if code, _, _ := conn.Closed(); !slices.Equal(got, want) || code != closedWith {
		t.Fatalf("it got %.20q and the close %d; want %.20q and %d", got, code, want, closedWith)
	}
}

func TestEphemeralAndLargeMessagesKeepTheirPlaces(t *testing.T) {
	h := actortest.NewHost(actor.Spec[actor.NoState]{Name: "room", OnMessage: func(c *actor.Context, _ *actor.NoState, conn actor.Conn, m actor.Message) error {
		c.BroadcastEphemeral(actor.Text("typing"), conn)
		c.Broadcast(m)
		conn.SendEphemeral(actor.Text("sent"))
		return nil
	}})
	defer h.Close()
	ada, bob := connectTo(t, h.Actor("room", "k")), connectTo(t, h.Actor("room", "k"))
	for _, size := range []int{1, 1<<20 + 1, actor.MaxMessage} {
		text := string(bytes.Repeat([]byte("abcdefg"), size/7+1)[:size])
		if err := ada.Send(actor.Text(text)); err != nil {
			t.Fatal(err)
		}
		wantTexts(t, ada, 0, text, "sent")
		wantTexts(t, bob, 0, "typing", text)
	}
	if err := ada.Send(actor.Binary(make([]byte, actor.MaxMessage+1))); err == nil {
		t.Error("a message over the limit was taken")
	}
	wantTexts(t, ada, 1009)
}

func TestATimerSendsAndSavesUntilSomethingFails(t *testing.T) {
	var instance *actor.Instance
	var kept actor.Conn
	h := actortest.NewHost(actor.Spec[int]{
		Name: "room", BoundSockets: true,
		Methods: actor.Methods[int]{"get": actor.JSON(func(_ *actor.Context, n *int, _ struct{}) (int, error) { return *n, nil })},
		OnConnect: func(c *actor.Context, _ *int, conn actor.Conn, _ actor.ConnectRequest) error {
			instance, kept = c.Instance(), conn
			return nil
		},
	})
	defer h.Close()
	room, no := h.Actor("room", "k"), errors.New("no")
	add := func(err error) <-chan error {
		return actor.Submit(instance, func(_ *actor.Context, n *int) error { *n++; return err })
	}
	ada := connectTo(t, room)
	kept.Send(actor.Text("one"))
	first := add(nil)
	instance.Broadcast(actor.Text("two"))
	failed, last := add(no), add(nil)
	kept.Send(actor.Text("never"))
	wantTexts(t, ada, 1012, "one", "two")
	<-instance.Done()
	if count, _ := room.Call("get", nil); string(count) != "1" || <-first != nil || !errors.Is(<-failed, no) || <-last == nil {
		t.Errorf("the count is %s, or a result is wrong", count)
	}

	bob := connectTo(t, room)
	kept.SendEphemeral(actor.Text("again"))
	kept.Close(4000, "")
	wantTexts(t, bob, 4000, "again")
}

func TestATimerThatSendsToNobodyDoesNotKeepItsActorAwake(t *testing.T) {
	var instance *actor.Instance
	h := actortest.NewHost(actor.Spec[int]{
		Name: "room", BoundSockets: true,
		OnConnect: func(c *actor.Context, _ *int, _ actor.Conn, _ actor.ConnectRequest) error {
			instance = c.Instance()
			return nil
		},
	})
	defer h.Close()
	room := h.Actor("room", "k")
	play := func() {
		for range 60 {
			instance.BroadcastEphemeral(actor.Text("frame"))
			instance.Broadcast(actor.Text("score"))
			h.Advance(time.Second)
		}
	}
	ada := connectTo(t, room)
	if play(); len(ada.Received()) != 120 || !room.Awake() {
		t.Fatal("the game stopped while it had a player")
	}
	ada.Close(1000, "")
	if play(); room.Awake() {
		t.Error("it is awake a minute after its last socket closed")
	}
}

func TestAScheduleRepeatsThroughSleepAndFailures(t *testing.T) {
	var runs []string
	var failing bool
	interval := time.Hour
	h := actortest.NewHost(actor.Spec[actor.NoState]{
		Name:    "digest",
		Methods: actor.Methods[actor.NoState]{"alarms": actor.JSON(func(c *actor.Context, _ *actor.NoState, _ struct{}) (int, error) { return len(c.Alarms()), nil })},
		Schedules: actor.Schedules[actor.NoState]{"hourly": {
			Next: func(after time.Time) time.Time { return actor.Every(interval)(after) },
			Run: func(_ *actor.Context, _ *actor.NoState, at time.Time) error {
				if failing {
					return errors.New("no")
				}
				runs = append(runs, at.Format("15:04"))
				return nil
			},
		}},
	})
	defer h.Close()
	digest := h.Actor("digest", "k")
	wake := func() {
		if listed, err := digest.Call("alarms", nil); string(listed) != "0" {
			t.Fatalf("a handler sees %s alarms: %v", listed, err)
		}
	}
	want := func(times ...string) {
		t.Helper()
		if !slices.Equal(runs, times) {
			t.Fatalf("it ran for %v, want %v", runs, times)
		}
		runs = nil
	}
	wake()
	h.Advance(90 * time.Minute)
	wake() // which must not put it off
	h.Advance(time.Hour)
	want("01:00", "02:00")

	failing = true
	h.Advance(3 * time.Hour)
	failing = false
	h.Advance(30 * time.Minute)
	want("03:00")

	interval = time.Minute // as after a deploy
	wake()
	h.Advance(2 * time.Minute)
	want("06:01", "06:02")
}

func TestAScheduleThatDoesNotAdvanceIsRefused(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("the kind was accepted")
		}
	}()
	actortest.NewHost(actor.Spec[int]{
		Name: "stuck", OnClose: func(*actor.Context, *int, actor.Conn, int, string) error { return nil },
		Schedules: actor.Schedules[int]{"never": {Next: actor.Every(0), Run: func(*actor.Context, *int, time.Time) error { return nil }}},
	})
}

func TestNothingThatAFailedHandlerHasQueuedTakesEffect(t *testing.T) {
	var instance *actor.Instance
	var kept actor.Conn
	for name, queue := range map[string]func(){
		"Send":      func() { kept.Send(actor.Text("paid")) },
		"Broadcast": func() { instance.Broadcast(actor.Text("paid")) },
		"Submit": func() {
			actor.Submit(instance, func(ctx *actor.Context, _ *none) error { ctx.Broadcast(actor.Text("paid")); return nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDiary(t)
			d.BoundSockets = true
			d.OnConnect = func(ctx *actor.Context, _ *none, conn actor.Conn, _ actor.ConnectRequest) error {
				instance, kept = ctx.Instance(), conn
				return nil
			}
			d.method("pay", func(_ *actor.Context, who string) error {
				var timer sync.WaitGroup
				if who == "handler" {
					queue()
				} else {
					timer.Go(queue)
				}
				timer.Wait()
				return errors.New("declined")
			})
			_, a := d.start()
			ada := connectTo(t, a)
			_, _ = a.Call("pay", []byte("a timer meanwhile"))
			wantTexts(t, ada, 0, "paid")
			_, _ = a.Call("pay", []byte("handler"))
			wantTexts(t, ada, 1012)
		})
	}
}

func TestADestroyHasItsOwnCloseThoughATimerSends(t *testing.T) {
	d := newDiary(t)
	d.BoundSockets = true
	d.OnConnect = func(*actor.Context, *none, actor.Conn, actor.ConnectRequest) error { return nil }
	d.OnDestroy = func(ctx *actor.Context, _ *none) error { ctx.Instance().Broadcast(actor.Text("frame")); return nil }
	_, a := d.start()
	ada := connectTo(t, a)
	a.Destroy()
	wantTexts(t, ada, 4410)
}
