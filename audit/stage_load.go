package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"
)

// The families of key that scenarios add to the load.
const (
	sleeper   = "sleeper"   // written once, before any fault, and then left alone
	changed   = "changed"   // destroyed or moved after a snapshot, and then called from both sides of a cut
	abandoned = "abandoned" // asked for at a frozen node, by a caller that gives up
	overrun   = "overrun"   // has a socket whose message overruns its deadline once
	borrowed  = "borrowed"  // called twice with one idempotency key
	orphan    = "orphan"    // of a kind that only some datacenters run, and homed in one that is lost
	emigrant  = "emigrant"  // has an alarm, and moves out of a datacenter just as that is lost

	batch        = 24 // keys of a family at a time
	handlerLimit = 5 * time.Second
)

func upTo(n int) []int {
	all := make([]int, n)
	for i := range all {
		all[i] = i
	}
	return all
}

// prepare creates the probed residents, the sleepers, and the actors whose bindings will change.
func (s *stage) prepare() {
	s.createProbes()
	s.sleepers = make([]*op, 2*batch)
	inParallel(upTo(len(s.sleepers)), func(i int) { s.sleepers[i] = s.send(op{Kind: add, Key: lively(sleeper, i), DC: s.dc}) })
	s.createBatch()
}

func (s *stage) createProbes() {
	inParallel(upTo(probes), func(i int) { s.keep(s.insist(s.ctx, op{Kind: add, Key: residentKey(s.dc, i), DC: s.dc})) })
}

func (s *stage) createBatch() {
	s.batches++
	inParallel(upTo(batch), func(i int) {
		if o := s.send(op{Kind: add, Key: s.batchKey(hooked, changed, i), DC: s.dc}); o.ok() {
			s.stageMu.Lock()
			s.watched = append(s.watched, o)
			s.stageMu.Unlock()
		}
	})
}

// changeBindings destroys half of the last batch and moves the other half away, over some time. It also creates the next batch.
func (s *stage) changeBindings(length time.Duration) {
	for i := range batch {
		change := op{Kind: destroy, Key: s.batchKey(hooked, changed, i), DC: s.dc}
		if i%2 == 0 {
			change.Kind, change.To = move, pickOf(s, s.others...)
		}
		after := s.between(0, length*3/4)
		s.background.Go(func() {
			s.wait(after)
			s.send(change)
		})
	}
	until := s.now() + length
	s.createBatch()
	s.wait(until - s.now())
}

// startStories adds to the load, until ctx ends, what the rules on old disks, deadlines, 1011 and idempotency keys need.
func (s *stage) startStories(ctx context.Context) {
	l := &load{recorder: s.recorder}
	s.tokens = map[string]string{"alice": s.token("alice"), "bob": s.token("bob")}
	start := func(gap time.Duration, story func(rng *rand.Rand, n int)) {
		l.every(ctx, gap, rand.New(rand.NewPCG(s.rng.Uint64(), 0)), story)
	}
	start(25*time.Millisecond, func(rng *rand.Rand, _ int) {
		s.stageMu.Lock()
		watched := s.watched
		s.stageMu.Unlock()
		if len(watched) > 0 {
			first := pick(rng, watched...)
			request := pick(rng, op{Kind: add, Pin: first.ID}, op{Kind: add, NoCreate: true}, op{Kind: consistent})
			request.Key = first.Key
			l.ask(rng, pick(rng, s.dc, pick(rng, s.others...)), request)
		}
	})
	// Short timeouts, from near and far, which a frozen process anywhere on the way outlasts.
	start(40*time.Millisecond, func(rng *rand.Rand, _ int) {
		dc := pick(rng, s.dc, pick(rng, s.others...))
		s.send(op{Kind: add, Key: numbered("hurried", rng.IntN(60)), To: s.dc, DC: dc, Node: pick(rng, s.nodes[dc]...).Name, Timeout: 400 * time.Millisecond})
	})
	start(time.Second, func(rng *rand.Rand, n int) {
		l.overrunOnce(rng, pick(rng, s.dc, pick(rng, s.others...)), lively(overrun, n))
	})
	start(200*time.Millisecond, func(rng *rand.Rand, n int) { l.borrowKey(rng, s.dc, lively(borrowed, n)) })
	s.background.Go(l.stories.Wait)
}

func (s *stage) token(subject string) string {
	out, err := exec.Command(s.berth, "token", "create", "client", "-n", "default", "--subject", subject, "--dir", s.devDir()).Output()
	s.keep(err)
	return strings.TrimSpace(string(out))
}

// overrunOnce sends a message whose handler overruns only the first time that it runs, and two more behind it.
func (l *load) overrunOnce(rng *rand.Rand, dc, key string) {
	line := l.connect(l.from(rng, dc, op{Key: key}))
	if line == nil {
		return
	}
	open := line.sync()
	line.op.Socket.Overruns = open
	open = open && line.say(input{StallUntil: l.now() + handlerLimit + time.Second}) && line.say(input{}) && line.sync()
	line.hangUp(open)
}

// borrowKey makes a call, and then another with its idempotency key: as another subject, or with another method or body.
func (l *load) borrowKey(rng *rand.Rand, home, key string) {
	from := func(request op) op {
		request.Key, request.Keyed, request.DC = key, true, pick(rng, home, pick(rng, l.dcs...))
		request.Node = pick(rng, l.nodes[request.DC]...).Name
		return request
	}
	first := l.send(from(op{Kind: add, To: home, Subject: "alice"}))
	if first.ok() {
		time.Sleep(pick(rng, 0, time.Second))
		l.send(from(op{Kind: pick(rng, add, get), Pin: first.ID, Subject: pick(rng, "alice", "bob"), Borrows: first.N}))
	}
}

// abandon sends requests of every kind to a frozen node, gives up on them, and goes on at other nodes.
// The node must stay frozen until it returns.
func (s *stage) abandon(frozen node) {
	s.batches++
	inParallel(upTo(4*batch), func(i int) {
		key := s.batchKey(hooked, abandoned, i)
		elsewhere := func(kind string) { _ = s.insist(s.ctx, op{Kind: kind, Key: key, DC: s.dc, Node: s.members[2].Name}) }
		request := op{Kind: []string{add, add, add, create, destroy, move}[i%6], Key: key, DC: s.dc, Node: frozen.Name, Timeout: 300 * time.Millisecond, Expires: true}
		if request.Kind == move {
			request.To = s.others[0]
		}
		if request.Kind == destroy || request.Kind == move {
			elsewhere(add)
		}
		// Some callers hang up, and others keep the connection open beyond the thaw.
		if i%4 == 0 {
			s.background.Go(func() { s.send(request) })
			s.wait(time.Second)
		} else {
			request.HangsUp = true
			s.send(request)
		}
		if request.Kind == add || request.Kind == create {
			elsewhere(request.Kind)
			elsewhere(destroy)
		}
	})
}

func (s *stage) makeOrphans(home string) (keys []string) {
	for i := range batch {
		keys = append(keys, s.batchKey(regional, orphan, i))
	}
	inParallel(keys, func(key string) { s.keep(s.insist(s.ctx, op{Kind: add, Key: key, DC: home})) })
	return keys
}

// adopt calls orphans only from datacenters that do not run their kind.
func (s *stage) adopt(orphans []string) {
	callers := slices.DeleteFunc(slices.Clone(s.alive), runsRegional)
	inParallel(upTo(len(orphans)), func(i int) {
		dc := callers[i%len(callers)]
		if err := s.insist(s.ctx, op{Kind: add, Key: orphans[i], DC: dc, Node: []string{"", s.nodes[dc][0].Name}[i%2]}); err != nil {
			s.complain(heals, err)
		}
	})
}

// emigrate sets alarms, and starts moves at such times that some are only just decided when it returns. It returns what waits for them.
func (s *stage) emigrate(home string) (wait func()) {
	keys := make([]string, 3*batch)
	for i := range keys {
		keys[i] = s.batchKey(hooked, emigrant, i)
	}
	inParallel(keys, func(key string) {
		s.send(op{Kind: add, Key: key, DC: home, Deeds: deeds{Alarms: []alarmOrder{{Name: "0", After: 8 * time.Second}}}})
	})
	to := pickOf(s, slices.DeleteFunc(slices.Clone(s.others), func(dc string) bool { return dc == home })...)
	var moving sync.WaitGroup
	for _, key := range keys {
		moving.Go(func() { s.send(op{Kind: move, Key: key, DC: home, To: to}) })
		s.wait(15 * time.Millisecond)
	}
	return moving.Wait
}

// inspectSleepers reads their state without waking them, which is the only way to see that of an actor with no hook for lost state.
func (s *stage) inspectSleepers() {
	for _, o := range s.sleepers {
		if !o.ok() {
			continue
		}
		found := inspection{Write: o.N}
		if err := eventually(s.ctx, func() (err error) { found.Last, err = s.lastWrite(o.Key); return err }); err != nil {
			s.complain(heals, err)
			return
		}
		s.Inspections = append(s.Inspections, found)
	}
}

func (s *stage) lastWrite(key string) (string, error) {
	name, key, _ := strings.Cut(key, "/")
	response, err := web.Get(s.members[0].URL + "/v1/admin/namespaces/default/actors/" + name + "/" + url.PathEscape(key))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("inspecting %s: %s", key, response.Status)
	}
	var body struct{ State struct{ JSON state } }
	err = json.NewDecoder(response.Body).Decode(&body)
	return body.State.JSON.last(), err
}
