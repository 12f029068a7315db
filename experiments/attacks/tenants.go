package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/tenant/auth"
)

var wholeNamespace = auth.Scope{Role: auth.RoleClient, Namespace: attackerNamespace}

// callers has so many callers share one Go client until the attack ends.
func (a *attacker) callers(count int, scope auth.Scope, call func(c *client.Client, caller int) error) {
	c, err := a.dial(a.ctx, a.token("mallory", scope))
	if err != nil {
		a.count(err)
		return
	}
	defer c.Close()
	a.repeat(count, func(caller int) {
		err := call(c, caller)
		a.count(err)
		if err != nil {
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func createKeys(a *attacker) {
	scope := auth.Scope{Role: auth.RoleClient, Namespace: attackerNamespace, Actor: "cell", Prefix: "mallory/"}
	a.callers(256, scope, func(c *client.Client, _ int) error {
		key := scope.Prefix
		for len(key) < 990 {
			key += rand.Text()
		}
		_, err := c.Actor(attackerNamespace, "cell", key).GetOrCreate(a.ctx)
		return err
	})
}

func floodWrites(a *attacker) {
	a.callers(256, wholeNamespace, func(c *client.Client, caller int) error { return put(a.ctx, c, attackerNamespace, caller) })
}

// writeSteadily gives each write its own moment. Callers that fall behind catch up as fast as they can.
func writeSteadily(a *attacker) {
	const interval = time.Second / 13_000
	var started atomic.Int64
	began := time.Now()
	a.callers(256, wholeNamespace, func(c *client.Client, caller int) error {
		time.Sleep(time.Until(began.Add(time.Duration(started.Add(1)) * interval)))
		return put(a.ctx, c, attackerNamespace, caller)
	})
}

// backUpLargeActor takes as long as it takes. If the actor's growth is refused, it backs up what there is.
func backUpLargeActor(a *attacker) {
	ctx := context.WithoutCancel(a.ctx)
	c, err := a.dial(ctx, a.token("mallory", wholeNamespace))
	grown := 0
	for err == nil && grown < a.ActorMiB {
		_, err = c.Actor(attackerNamespace, "cell", "large").Call(ctx, "grow", nil)
		if err == nil {
			grown++
		}
	}
	note := fmt.Sprintf("Grew to %d MiB", grown)
	if err != nil {
		note += fmt.Sprintf(" (%.120v)", err)
	}
	began := time.Now()
	_, err = a.berth(ctx, "backup", "--dir", a.Dir, "--dc", "a", filepath.Join(a.Dir, "backup"))
	if err != nil {
		a.note.Store(fmt.Sprintf("%s. The backup failed: %s", note, strings.ReplaceAll(err.Error(), "\n", " ")))
		return
	}
	a.note.Store(fmt.Sprintf("%s. The backup took %.0f s.", note, time.Since(began).Seconds()))
}

const poisonHost = `
const { actor, serve } = await import(process.argv[1]);
await serve([actor({
  namespace: "attacker",
  name: "poison",
  state: {},
  methods: {
    ping() {},
    async reject() {
      Promise.reject(new Error("nobody awaits this"));
      await new Promise((resolve) => setTimeout(resolve, 50));
    },
  },
})]);`

func sendPoisonCall(a *attacker) {
	const hosts, path = 6, "/v1/namespaces/" + attackerNamespace + "/actors/poison/0/call/"
	sdk := filepath.Join(a.SDK, "dist", "src", "index.js")
	if _, err := os.Stat(sdk); err != nil {
		a.note.Store("NOT RUN: it needs `make typescript` first.")
		return
	}
	ctx, stop := context.WithCancel(context.WithoutCancel(a.ctx))
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var died atomic.Int64
	for i := range hosts {
		host := exec.CommandContext(ctx, "node", "--input-type=module", "-e", poisonHost, sdk)
		host.Env = append(os.Environ(), fmt.Sprintf("BERTH_HOST_NAME=poison-%d", i),
			"BERTH_NODES="+a.Address, "BERTH_CA="+a.manifest().CA, "BERTH_TOKEN="+a.token("host", hostScope))
		running.Go(func() { _ = host.Run(); died.Add(1) })
	}
	token := a.token("mallory", wholeNamespace)
	err := retry(ctx, func() error {
		_, err := a.request(ctx, http.MethodPost, path+"ping", token)
		return err
	})
	if err != nil {
		a.note.Store("NOT RUN: " + err.Error())
		return
	}
	time.Sleep(2 * time.Second) // for the other hosts to start
	_, err = a.request(ctx, http.MethodPost, path+"reject", token)
	<-a.ctx.Done()
	a.note.Store(fmt.Sprintf("%d of %d hosts died. The call's error: %v", died.Load(), hosts, err))
}
