package e2e

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
)

type ledgerState struct {
	Count, Told int
	AsOf        time.Time
}

// ledger goes on from older state, and notes that it was told.
var ledger = actor.Spec[ledgerState]{
	Name: "ledger",
	Methods: actor.Methods[ledgerState]{
		"add": func(_ *actor.Context, s *ledgerState, _ []byte) ([]byte, error) {
			s.Count++
			return json.Marshal(s)
		},
		"get": func(_ *actor.Context, s *ledgerState, _ []byte) ([]byte, error) { return json.Marshal(s) },
	},
	OnStateLost: func(ctx *actor.Context, s *ledgerState) error {
		s.Told++
		s.AsOf, _ = ctx.StateAsOf()
		return nil
	},
}

func TestOlderStateIsKeptAndTheLossIsShown(t *testing.T) {
	w := startUncopied(t, 3)
	w.host(euWest, ledger)
	ref := w.client(euWest).Actor("default", "ledger", "k")
	add := func() (s ledgerState) {
		once := client.IdempotencyKey(unique()) // or the repeat of a call that was cut off would count again
		w.until("the ledger answers", func() bool {
			reply, err := ref.Call(w.ctx, "add", nil, once)
			return err == nil && json.Unmarshal(reply.Body, &s) == nil
		})
		return s
	}
	nodes, began := w.processes("node", euWest), time.Now()
	add()
	w.add(euWest, "k", 1)
	w.each(w.Snapshot, nodes...)
	copied := time.Now()
	add()
	w.add(euWest, "k", 2)
	// A write's caller may be answered 200 ms before its host hears of the commit, and P6 promises no report of a loss in that
	// time. A host answers a read only once it has heard, so these make both hosts witnesses.
	w.until("the ledger is read", func() bool {
		_, err := w.call(ref, "get", nil)
		return err == nil
	})
	w.do(200, euWest, "POST", "k/call/get", "")
	w.each(w.Rollback, nodes...)
	w.each(w.Start, nodes...)

	if s := add(); s.Count != 2 || s.Told != 1 || s.AsOf.Before(began.Truncate(time.Millisecond)) || s.AsOf.After(copied) {
		t.Errorf("after a rollback to between %v and %v, the ledger is %+v", began, copied, s)
	}
	w.add(euWest, "k", 1) // the counter's hook starts afresh

	w.each(w.Kill, nodes...)
	w.each(w.Start, nodes...)
	if s := add(); s.Count != 3 || s.Told != 1 {
		t.Errorf("after a restart, the ledger is %+v", s)
	}
	w.until("the status still tells of the loss", func() bool {
		out, _ := w.berth("", "status")
		text := strings.Join(strings.Fields(out), " ")
		return strings.Contains(text, euWest+" lost data in shard") && strings.Contains(text, "is complete up to") && !strings.Contains(text, "All is well")
	})
}
