package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"berth.dev/berth/client"
)

// A troubleMaker injects the faults of a run, and reports whether the cluster settled after them.
type troubleMaker = func(*saboteur, context.Context, options) (settled bool)

// keepsState matches the scenarios in which no datacenter loses state. The others, and the rounds of faults, hold a namespace
// with no standby to its promises about lost state, unless -standby is given. The standby's own promises are checked in promises/.
var keepsState = regexp.MustCompile(`^(second-restart|clean-restart|power-cut|returns-as|one-bad-disk|nothing-vouches|operator-vouches|two-others|deadlines)`)

// run makes a record. It may return one beside an error.
func run(ctx context.Context, o options, dir string, trouble troubleMaker) (*record, error) {
	began := time.Now()
	r := &recorder{cluster: &cluster{berth: o.berth, dir: dir, epoch: began.UnixNano()}, clients: map[string]*client.Client{}}
	err := r.start(ctx, o)
	if err == nil && !o.standby && !keepsState.MatchString(o.scenario) {
		err = eventually(ctx, func() error { return r.command("namespace", "set", "default", "--standby", "off") })
	}
	if err == nil {
		err = r.drive(ctx, o, trouble)
	}
	err = errors.Join(err, r.stop())
	if drift := (r.now() - time.Since(began)).Abs(); drift > 5*time.Millisecond {
		return nil, errors.Join(err, fmt.Errorf("the wall clock was set by %v, so the record's order is not to be trusted", drift))
	}
	executions, unread := readExecutions(filepath.Join(dir, "executions"))
	if unread != nil {
		return nil, errors.Join(err, unread)
	}
	r.Executions = executions
	return &r.record, err
}

// drive keeps the cluster under load for as long as trouble lasts.
func (r *recorder) drive(ctx context.Context, o options, trouble troubleMaker) error {
	for _, dc := range r.dcs {
		c, err := client.Dial(ctx, client.Config{Nodes: r.addresses(dc), CAFile: r.ca})
		if err != nil {
			return err
		}
		defer c.Close()
		r.clients[dc] = c
	}
	s := &saboteur{recorder: r, rng: rand.New(rand.NewPCG(o.seed, 0)), alive: r.dcs, added: map[string]int{}}
	for _, dc := range r.dcs {
		s.note(outage, dc, "") // until the hosts have registered
	}
	if !s.settle(ctx) {
		return ctx.Err()
	}

	loadCtx, stopLoad := context.WithCancel(ctx)
	var loading sync.WaitGroup
	loading.Go(func() { (&load{recorder: r}).run(loadCtx, o) })
	settled := trouble(s, ctx, o)
	stopLoad()
	loading.Wait()
	if settled && sleep(ctx, briefly) {
		r.readEverything(ctx, s.alive)
		r.listEverything(ctx, s.alive)
	}
	return errors.Join(s.err, ctx.Err())
}

// errOwing is for the checker to judge, which can say what was owed.
var errOwing = errors.New("an alarm or a close hook has yet to run")

// insist repeats a request until its answer is one that waiting will not change.
func (r *recorder) insist(ctx context.Context, request op) error {
	return eventually(ctx, func() error {
		if o := r.send(request); o.Retryable || o.Code == "unknown_actor_name" {
			r.releaseIfHeld(o)
			return errors.New(o.String())
		} else if o.Owing {
			return errOwing
		}
		return nil
	})
}

// held is the refusal of a call to an actor that has lost all its state, until a restore or a release.
const held = "held_for_restore"

// releaseIfHeld does what an operator with no backup does on seeing that refusal, for a datacenter whose disks were emptied.
// Any other hold stays, and the checker reports it.
func (r *recorder) releaseIfHeld(o *op) {
	if o.Code != held || !r.releasing.TryLock() {
		return
	}
	defer r.releasing.Unlock()
	r.mu.Lock()
	emptied := map[string]bool{}
	for _, f := range r.Faults {
		if f.Kind == dataLoss && f.Released == 0 && f.holds(o) {
			emptied[f.DC] = true
		}
	}
	r.mu.Unlock()
	for dc := range emptied {
		_ = r.acceptLosses(dc, o.DC) // if it fails, the next refusal repeats it
	}
}

// acceptLosses releases one datacenter's actors. That covers its losses so far, and no other datacenter's.
func (r *recorder) acceptLosses(dc, from string) error {
	r.mu.Lock()
	for _, f := range r.Faults {
		if f.Kind == dataLoss && f.DC == dc && f.Accepted == 0 {
			f.Accepted = r.now()
		}
	}
	r.mu.Unlock()
	err := r.command("restore", "release", dc, "--dc", from)
	log.Printf("%.1f berth restore release %s: %v", r.now().Seconds(), dc, err)
	return err
}

// readEverything asks about every key that was ever used, in each of the three ways.
func (r *recorder) readEverything(ctx context.Context, alive []string) {
	keys := map[string]bool{}
	for _, o := range r.Ops {
		keys[o.Key] = true
	}
	log.Printf("reading %d keys", len(keys))
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	var readers sync.WaitGroup
	slots := make(chan struct{}, 256)
	for i, key := range slices.Sorted(maps.Keys(keys)) {
		slots <- struct{}{}
		readers.Go(func() {
			for j, kind := range []string{lookup, consistent, get} {
				if err := r.insist(ctx, op{Kind: kind, Key: key, DC: alive[(i+j)%len(alive)], NoCreate: kind == get, Final: true}); err != nil && !errors.Is(err, errOwing) {
					r.complain(heals, err)
					break
				}
			}
			<-slots
		})
	}
	readers.Wait()
}

func (r *recorder) listEverything(ctx context.Context, alive []string) {
	r.Listings = map[string][]client.Listing{}
	for _, dc := range alive {
		if err := eventually(ctx, func() error {
			var all []client.Listing
			for listing, err := range r.clients[dc].List(ctx, "default", "", "") {
				if errors.Is(err, client.ErrForbidden) {
					return nil // then the rule judges nothing, and the report shows that
				} else if err != nil {
					return err
				}
				all = append(all, listing)
			}
			r.Listings[dc] = all
			return nil
		}); err != nil {
			r.complain(heals, err)
		}
	}
}

func (r *recorder) complain(rule string, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Complaints = append(r.Complaints, complaint{rule, err.Error()})
}
