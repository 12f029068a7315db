package actor_test

import (
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/wire"
)

// The node's clock is an hour ahead, as after a pause of the host's machine, while the host's lease seems good for a minute.
func TestAHostWhoseClockStoodStillAsksForALeaseBeforeItReads(t *testing.T) {
	var reads atomic.Int32
	d := start(t, actor.Spec[struct{}]{Name: "test", Methods: actor.Methods[struct{}]{
		"read": func(*actor.Context, *struct{}, []byte) ([]byte, error) {
			reads.Add(1)
			return []byte("old"), nil
		},
	}})
	d.want(d.send("a", "read", ""), "old")

	reply := make(chan *wire.Reply, 1)
	d.do(func() {
		d.laterSessions++
		d.seq++
		m := &wire.Request{
			Seq: d.seq, Op: wire.Op_CALL, Key: "default/test/a", Id: "id-a", Generation: 1, Method: "read", TimeoutFrom: int64(clock.Now() + time.Hour),
		}
		d.waiting[m.Seq] = waitingCall{m, reply}
		d.conns[0].Send(wire.Frame{Shard: wire.ShardOf(m.Key, shards), Body: m})
	})
	if d.want(reply, wire.CodeStaleRoute); reads.Load() != 1 {
		t.Error("its handler ran on a superseded copy")
	}
}
