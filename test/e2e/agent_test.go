package e2e

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
)

// This binary is also the host of the agent, so that a test can kill one.
func init() {
	if os.Getenv("BERTH_E2E_AGENT") == "" {
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	if err := actor.Serve(ctx, actor.Config{}, agentKind); err != nil {
		panic(err)
	}
	syscall.Exit(0)
}

func (w *world) hostAgents(dc, name string) *os.Process {
	host := exec.CommandContext(w.ctx, os.Args[0])
	host.Env = append(os.Environ(), "BERTH_E2E_AGENT=1", "BERTH_HOST_NAME="+name,
		"BERTH_NODES="+strings.Join(w.addresses(dc), ","), "BERTH_CA="+w.cluster.Manifest().CA)
	var log strings.Builder
	host.Stderr = &log
	w.must(host.Start())
	w.Cleanup(func() {
		if _ = host.Wait(); strings.Contains(log.String(), "DATA RACE") || strings.Contains(log.String(), "panic") {
			w.Errorf("%s:\n%s", name, &log)
		}
	})
	return host.Process
}

// agent is the state of an actor that streams, calls others, and has every hook.
type agent struct {
	Answers, Wakes, Sleeps, Notes int
	Uses                          int `json:",omitempty"` // of its local; only in a reply
}

// question asks for so many parts, each a number and some padding.
type question struct {
	Parts, Padding int
	Gap            time.Duration
	Fail           bool
}

type token struct {
	N       int
	Padding string `json:",omitempty"`
}

var uses = actor.NewLocal(func(*actor.Context) (*int, error) { return new(int), nil })

var agentKind = actor.Spec[agent]{
	Name:    "agent",
	OnWake:  func(_ *actor.Context, a *agent) error { a.Wakes++; return nil },
	OnSleep: func(_ *actor.Context, a *agent) error { a.Sleeps++; return nil },
	OnDestroy: func(ctx *actor.Context, _ *agent) error {
		_, err := ctx.Call("counter", "destroyed-"+ctx.Key(), "add", nil)
		return err
	},
	Methods: actor.Methods[agent]{
		"ask": actor.Stream(func(ctx *actor.Context, a *agent, q question, emit func(token) error) (int, error) {
			used, _ := uses.Get(ctx)
			*used++
			a.Answers++
			for n := range q.Parts {
				if err := emit(token{n, strings.Repeat("-", q.Padding)}); err != nil {
					return 0, err
				}
				select {
				case <-time.After(q.Gap):
				case <-ctx.Done():
					return 0, ctx.Err()
				}
			}
			if q.Fail {
				return 0, errors.New("as asked")
			}
			return a.Answers, nil
		}),
		"get": actor.JSON(func(ctx *actor.Context, a *agent, _ struct{}) (agent, error) {
			used, err := uses.Get(ctx)
			seen := *a
			seen.Uses = *used
			return seen, err
		}),
		// relay passes a note along a path of agents, and answers with what stopped it.
		"relay": actor.JSON(func(ctx *actor.Context, a *agent, path []string) (string, error) {
			if a.Notes++; len(path) == 0 {
				return "end", nil
			}
			last, err := actor.Call[string](ctx, "agent", path[0], "relay", path[1:])
			if failure, ok := errors.AsType[*client.Error](err); ok {
				return failure.Code, nil
			}
			return last, err
		}),
		// count adds to a counter. On the host that it names, it then dies before anything is saved.
		"count": actor.JSON(func(ctx *actor.Context, a *agent, fatal string) (int, error) {
			out, err := actor.Call[struct{ Count int }](ctx, "counter", "for-"+ctx.Key(), "add", nil)
			if a.Notes++; err == nil && ctx.Host() == fatal {
				os.Exit(1)
			}
			return out.Count, err
		}),
	},
}
