// Package testactor is the actor that workloads call: a counter, and some kilobytes of state beside it.
//
// It is an ordinary actor, written on the public SDK. Everything that a workload says of it
// arrives in each request, so one host serves any workload. Its replies can be checked one by
// one, and its state carries a digest, so a write that was lost in part does not go unseen.
package testactor

import (
	"fmt"
	"strings"
	"time"

	"berth.dev/berth/actor"
)

// How callers know the test actor.
const (
	Namespace = "default"
	Name      = "bench"
	// FailoverName is that of the same actor as a kind that fails over. The benchmark ends its keys with FailoverSuffix.
	FailoverName   = "bench-failover"
	FailoverSuffix = "~"
)

// NameOf returns the name under which the benchmark calls a key.
func NameOf(key string) string {
	if strings.HasSuffix(key, FailoverSuffix) {
		return FailoverName
	}
	return Name
}

// Its methods. Each takes a Request and gives a Reply.
const (
	Read  = "read"
	Write = "write" // adds 1, and saves the request over part of the state
	Seed  = "seed"  // grows the state towards its size, as Write does too, and does not count
	Audit = "audit" // reads all of the state, to say whether it is Damaged
)

// SeedBytes is the most by which one call grows the state, since a call may write only so much.
const SeedBytes = 1024 * chunkBytes

// Kind describes the test actor to a host.
func Kind() actor.Kind { return spec() }

// Failover is Kind under FailoverName.
func Failover() actor.Kind {
	kind := spec()
	kind.Name, kind.Durability, kind.AutoFailover = FailoverName, actor.Replicated, true
	return kind
}

func spec() actor.Spec[actor.NoState] {
	return actor.Spec[actor.NoState]{
		Namespace: Namespace,
		Name:      Name,
		Methods: actor.Methods[actor.NoState]{
			Read: method(func(*state, Request, []byte) {}),
			Seed: method(func(s *state, req Request, _ []byte) { s.seed(req) }),
			Write: method(func(s *state, req Request, body []byte) {
				s.seed(req)
				s.write(req.Number, body)
			}),
			Audit: method(func(s *state, _ Request, _ []byte) { s.audit() }),
		},
		SleepAfter: 90 * time.Second, // as in the workloads; it holds from a restart until the next call
		OnStateLost: func(ctx *actor.Context, _ *actor.NoState) error {
			s := load(ctx) // empty, or older
			s.lost = true
			s.save()
			return nil
		},
	}
}

func method(do func(s *state, req Request, body []byte)) actor.Method[actor.NoState] {
	return func(ctx *actor.Context, _ *actor.NoState, body []byte) ([]byte, error) {
		req, err := decodeRequest(body)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", actor.ErrBadRequest, err)
		}
		s := load(ctx)
		do(&s, req, body)
		ctx.SleepAfter(req.Sleep)
		return Reply{
			Number: req.Number, Checksum: checksumOf(body), Count: s.count, Lost: s.lost, Damaged: s.damaged,
			ID: []byte(ctx.ID()), Generation: ctx.Generation(), Datacenter: []byte(ctx.Datacenter()), Host: []byte(ctx.Host()),
			HostVersion: uint32(ctx.HostVersion()),
		}.Encode(req.ReplyBytes), nil
	}
}
