package actortest_test

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
	"berth.dev/berth/client"
)

type account struct{ Balance int }

var accounts = actor.Spec[account]{
	Name: "account",
	Methods: actor.Methods[account]{
		"deposit": actor.JSON(func(_ *actor.Context, a *account, amount int) (int, error) {
			if a.Balance += amount; a.Balance < 0 {
				return 0, errors.New("too little money")
			}
			return a.Balance, nil
		}),
		"treat": actor.JSON(func(ctx *actor.Context, _ *account, friend string) (int, error) {
			return actor.Call[int](ctx, "account", friend, "deposit", 5)
		}),
	},
}

func Example() {
	h := actortest.NewHost(accounts)
	defer h.Close()
	alice := h.Actor("account", "alice")

	fmt.Println(actortest.Call[int](alice, "deposit", 10))
	fmt.Println(actortest.Call[int](alice, "deposit", -25))
	fmt.Println(actortest.State[account](alice)) // the call that failed left no trace
	// Output:
	// 10 <nil>
	// 0 berth: actor_error: too little money
	// {10}
}

func Example_callsBetweenActors() {
	h := actortest.NewHost(accounts)
	defer h.Close()

	fmt.Println(actortest.Call[int](h.Actor("account", "alice"), "treat", "bob"))
	fmt.Println(actortest.State[account](h.Actor("account", "bob")))
	// Output:
	// 5 <nil>
	// {5}
}

func ExampleHost_Advance() {
	h := actortest.NewHost(actor.Spec[actor.NoState]{
		Name: "plant",
		Methods: actor.Methods[actor.NoState]{"sow": func(ctx *actor.Context, _ *actor.NoState, _ []byte) ([]byte, error) {
			ctx.SetAlarm("water", ctx.Now().Add(8*time.Hour), nil)
			return nil, nil
		}},
		OnAlarm: func(ctx *actor.Context, _ *actor.NoState, alarm actor.Alarm) error {
			fmt.Println(ctx.Now().Format(time.Stamp), alarm.Name, "the", ctx.Key())
			ctx.SetAlarm(alarm.Name, alarm.At.Add(24*time.Hour), nil)
			return nil
		},
	})
	defer h.Close()
	fern := h.Actor("plant", "fern")

	if _, err := fern.Call("sow", nil); err != nil {
		panic(err)
	}
	h.Advance(48 * time.Hour)
	fmt.Println("awake:", fern.Awake(), "next:", fern.Alarms()[0].At.Format(time.Stamp))
	// Output:
	// Jan  1 08:00:00 water the fern
	// Jan  2 08:00:00 water the fern
	// awake: false next: Jan  3 08:00:00
}

func ExampleActor_LoseState() {
	h := actortest.NewHost(accounts)
	defer h.Close()
	alice := h.Actor("account", "alice")

	fmt.Println(actortest.Call[int](alice, "deposit", 10))
	alice.LoseState()
	_, err := alice.Call("deposit", nil)
	fmt.Println(errors.Is(err, client.ErrStateLost)) // since the kind has no OnStateLost
	// Output:
	// 10 <nil>
	// true
}

func ExampleActor_Restore() {
	told := accounts
	told.OnStateLost = func(ctx *actor.Context, _ *account) error {
		taken, ok := ctx.StateAsOf()
		fmt.Println("back to", taken.UTC().Format(time.Stamp), ok)
		return nil
	}
	for _, kind := range []actor.Kind{accounts, told} {
		h := actortest.NewHost(kind)
		defer h.Close()
		alice := h.Actor("account", "alice")

		_, _ = actortest.Call[int](alice, "deposit", 10)
		h.Advance(time.Hour)
		backup := alice.Backup()
		_, _ = actortest.Call[int](alice, "deposit", 5)
		alice.LoseState()
		alice.Restore(backup)
		for range 2 { // the hook is told once
			balance, err := actortest.Call[int](alice, "deposit", 1)
			fmt.Println(balance, errors.Is(err, client.ErrStateLost))
			alice.Crash()
		}
	}
	// Output:
	// 11 false
	// 12 false
	// back to Jan  1 01:00:00 true
	// 11 false
	// 12 false
}

func ExampleActor_Connect() {
	h := actortest.NewHost(actor.Spec[actor.NoState]{
		Name: "room",
		OnConnect: func(_ *actor.Context, _ *actor.NoState, conn actor.Conn, r actor.ConnectRequest) error {
			conn.Attach([]byte(r.Query.Get("name")))
			return nil
		},
		OnMessage: func(ctx *actor.Context, _ *actor.NoState, conn actor.Conn, m actor.Message) error {
			ctx.Broadcast(actor.Text(fmt.Sprintf("%s: %s", conn.Attachment(), m.Data)), conn)
			return nil
		},
	})
	defer h.Close()
	room := h.Actor("room", "lobby")

	ann, _ := room.Connect(url.Values{"name": {"Ann"}})
	bob, _ := room.Connect(url.Values{"name": {"Bob"}})
	room.Sleep()
	if err := ann.Send(actor.Text("hello")); err != nil {
		panic(err)
	}
	fmt.Printf("%s, and Ann has %d\n", bob.Received()[0].Data, len(ann.Received()))
	// Output: Ann: hello, and Ann has 0
}

func ExampleActor_Stream() {
	h := actortest.NewHost(actor.Spec[actor.NoState]{
		Name: "parrot",
		Methods: actor.Methods[actor.NoState]{"say": func(ctx *actor.Context, _ *actor.NoState, text []byte) ([]byte, error) {
			for word := range strings.FieldsSeq(string(text)) {
				if err := ctx.Emit([]byte(word)); err != nil {
					return nil, err
				}
			}
			return []byte("done"), nil
		}},
	})
	defer h.Close()

	reply, err := h.Actor("parrot", "polly").Stream("say", []byte("good morning"), func(part []byte) bool {
		fmt.Println(string(part))
		return true
	})
	fmt.Println(string(reply), err)
	// Output:
	// good
	// morning
	// done <nil>
}

// With no hook for lost state, an actor does not go on from disks that went back in time until an operator accepts that.
func ExampleActor_RollBack() {
	h := actortest.NewHost(accounts)
	defer h.Close()
	alice := h.Actor("account", "alice")

	_, _ = actortest.Call[int](alice, "deposit", 10)
	alice.RollBack(alice.Backup())
	for range 2 {
		_, err := actortest.Call[int](alice, "deposit", 1)
		fmt.Println(errors.Is(err, client.ErrStateLost))
		alice.Crash()
	}
	// Output:
	// true
	// true
}
