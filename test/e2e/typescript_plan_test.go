package e2e

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"berth.dev/berth/internal/sdkcore/attempt"
	"berth.dev/berth/internal/wire"
)

// planCase is one request's course, as sdk/typescript/e2e/plan.test.ts reads it. Times are in milliseconds.
type planCase struct {
	Intent   json.RawMessage `json:"intent"`
	Hash     uint64          `json:"hash,string"`
	Timeout  int64           `json:"timeout"`
	Attempts []planAttempt   `json:"attempts"`
}

type planAttempt struct {
	SentAt  int64           `json:"sentAt"`
	Request json.RawMessage `json:"request"`
	EndedAt int64           `json:"endedAt"`
	Event   string          `json:"event"`
	Reply   json.RawMessage `json:"reply"`
	Wait    float64         `json:"wait"`
	Result  json.RawMessage `json:"result"`
}

// TestTypeScriptPlan gives random answers to the Go client's plan, and demands the same decisions of the TypeScript client's.
// So a change to internal/sdkcore/attempt fails here until sdk/typescript/src/framed/plan.ts has followed it.
func TestTypeScriptPlan(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	cases := make([]planCase, 20_000)
	for i := range cases {
		cases[i] = drawPlanCase(random)
	}
	text, err := json.Marshal(cases)
	if err != nil {
		t.Fatal(err)
	}
	file := filepath.Join(t.TempDir(), "cases.json")
	if err := os.WriteFile(file, text, 0o600); err != nil {
		t.Fatal(err)
	}
	run(t, typescript(t), "env", "BERTH_CASES="+file, "node", "--enable-source-maps", "--test", "dist/e2e/plan.test.js")
}

func drawOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawPlanCase(random *rand.Rand) planCase {
	in := drawIntent(random)
	c := planCase{Hash: wire.HashKey(in.Key), Timeout: drawOne[int64](random, 100, 2000, 10_000, 10_000)}
	c.Intent = asJSON(&wire.Request{
		Op: in.Op, Key: in.Key, Id: in.Pin, Home: in.Home, Method: in.Method, Body: in.Body,
		IdempotencyKey: in.IdempotencyKey, KeepReceipt: in.KeepReceipt, NoCreate: in.NoCreate, Trace: in.Trace,
	})
	plan := attempt.New(in, 0, time.Duration(c.Timeout)*time.Millisecond, func() uint64 { return 0 })
	for now := time.Duration(0); ; {
		var request wire.Request
		plan.Next(&request, now)
		a := planAttempt{SentAt: now.Milliseconds(), Request: asJSON(&request), Event: "reply"}
		now += drawOne[time.Duration](random, 0, 1, 1, 5, 20, 20, 750, 2000) * time.Millisecond
		var step attempt.Step
		switch dice := random.IntN(30); {
		case dice == 0:
			a.Event, step.Result = "abandon", plan.Abandon(wire.CodeTimeout, "")
		case dice < 3:
			a.Event, step = "unsent", plan.Unsent(now)
		case dice < 9:
			a.Event, step = "lost", plan.Answered(&wire.Reply{Error: plan.Unanswered(wire.CodeUnavailable, "")}, now)
		default:
			reply := drawReply(random)
			a.Reply = asJSON(reply)
			step = plan.Answered(reply, now)
		}
		a.EndedAt, a.Wait = now.Milliseconds(), step.Wait.Seconds()*1000
		if step.Result != nil {
			if step.Result.Error != nil {
				step.Result.Error.CutOff = false
			}
			a.Result = asJSON(step.Result)
			c.Attempts = append(c.Attempts, a)
			return c
		}
		c.Attempts = append(c.Attempts, a)
		now += step.Wait.Round(time.Millisecond)
	}
}

func drawIntent(random *rand.Rand) attempt.Intent {
	in := attempt.Intent{
		Op: drawOne(random, wire.Op_CALL, wire.Op_CALL, wire.Op_CALL, wire.Op_MOVE, wire.Op_MOVE, wire.Op_DESTROY, wire.Op_RESCHEDULE,
			wire.Op_GET_OR_CREATE, wire.Op_LOOKUP, wire.Op_LOOKUP_AUTHORITATIVE),
		Key:   "default/kind/" + strings.Repeat("kü😀", random.IntN(30)) + strconv.Itoa(random.Int()),
		Home:  drawOne(random, "", "eu-west"),
		Trace: drawOne(random, nil, nil, nil, &wire.Trace{Parent: "parent", State: "state"}),
	}
	if attempt.NeedsIdempotencyKey(in.Op) {
		in.Pin, in.IdempotencyKey, in.KeepReceipt = drawOne(random, "", "", "", "a"), "key", random.IntN(2) == 0
	}
	if in.Op == wire.Op_CALL {
		in.Method, in.Body, in.NoCreate = "add", make([]byte, drawOne(random, 0, 3, 130)), random.IntN(3) == 0
	}
	return in
}

// drawReply also makes replies that no gateway would send.
func drawReply(random *rand.Rand) *wire.Reply {
	reply := &wire.Reply{
		Id:         drawOne(random, "", "a", "a", "b"),
		Generation: drawOne[uint64](random, 0, 0, 3),
		SettledMs:  drawOne[uint32](random, 0, 21, 22, 780, 60_000, 60_000),
	}
	if random.IntN(3) > 0 {
		reply.Binding = &wire.Binding{Version: 1 + random.Uint64N(4), Destroyed: random.IntN(3) == 0}
	}
	code := drawOne(random, "", "", "", "", "", wire.CodeConfirmActor, wire.CodeConfirmActor, wire.CodeConfirmActor, wire.CodeStaleActor,
		wire.CodeStaleActor, wire.CodeNotFound, wire.CodeUnavailable, wire.CodeUnavailable, wire.CodeTimeout, wire.CodeOverloaded, wire.CodeOverloaded,
		wire.CodeNoMajority, wire.CodeNoHost, wire.CodeHeld, wire.CodeStaleRoute, wire.CodeStreamBroken, wire.CodeActorError, wire.CodeKeyReused, wire.CodeDiskFull)
	if code != "" {
		reply.Error = &wire.Error{Code: code, Maybe: random.IntN(4) == 0 && code != wire.CodeConfirmActor, CutOff: random.IntN(10) == 0}
		if code == wire.CodeUnavailable {
			reply.Error.Fence = drawOne[uint64](random, 0, 0, 7, 1<<60+1)
		}
		reply.Error.EndsDoubt = code == wire.CodeDiskFull && !reply.Error.Maybe && reply.Generation != 0
	}
	return reply
}

func asJSON(m proto.Message) json.RawMessage {
	text, err := protojson.Marshal(m)
	if err != nil {
		panic(err) // its strings are valid UTF-8
	}
	return text
}
