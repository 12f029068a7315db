package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A saboteur injects faults in rounds. Each round breaks links, nodes and hosts at once, mends them, and waits until
// every node is ready. That wait is what keeps the disk faults within Berth's assumptions.
type saboteur struct {
	*recorder
	rng   *rand.Rand
	alive []string
	added map[string]int // nodes, by datacenter
	err   error          // under the recorder's lock
}

// A lane is one part of a round. It returns once it has undone what it did.
type lane func(ctx context.Context)

func (s *saboteur) sabotage(ctx context.Context, o options) (settled bool) {
	healthy := pick(s.rng, s.dcs...)
	if err := s.command("dc", "declare-lost", healthy, "--yes"); err == nil || !strings.Contains(err.Error(), "hear") {
		s.complain(stillHeard, errors.Join(fmt.Errorf("declaring %s lost while it was healthy was not refused for that reason", healthy), err))
		return false
	}
	// Dealing the kinds from shuffled decks makes even a short run meet most of them.
	linkDeck, nodeDeck := s.rng.Perm(linkFaults), s.rng.Perm(nodeFaults)
	for round := range o.rounds {
		dcs := s.shuffled()
		length := s.between(5*time.Second, 11*time.Second)
		linkKind := linkDeck[round%linkFaults]
		if round == 0 {
			linkKind, length = 0, o.cut
		}
		lanes := []lane{s.linkLane(linkKind, dcs, length), s.hostLane(pick(s.rng, dcs[0], dcs[1], dcs[4]), length)}
		if round > 0 {
			victims := pick(s.rng, dcs[:2], dcs[1:3])
			lanes = append(lanes, s.nodeLane(nodeDeck[round%nodeFaults], victims, length))
		}
		if o.churn {
			lanes = append(lanes, s.churnLane(dcs[3]))
		}
		sleep(ctx, 1500*time.Millisecond) // so that others witness what follows a snapshot
		var running sync.WaitGroup
		for _, l := range lanes {
			running.Go(func() { l(ctx) })
		}
		running.Wait()
		if s.err != nil || !s.settle(ctx) {
			return false
		}
	}
	if !s.blackout(ctx) {
		return false
	}
	if o.ending == "lose" || o.ending == "any" && s.rng.IntN(2) == 0 {
		if o.standby {
			return s.loseCopied(ctx)
		}
		return s.loseTwo(ctx)
	}
	return true
}

const linkFaults = 8

func (s *saboteur) linkLane(kind int, dcs []string, length time.Duration) lane {
	beat := s.between(150*time.Millisecond, 2500*time.Millisecond)
	return func(ctx context.Context) {
		whole := s.note(links, "", "")
		var exact *fault
		switch kind {
		case 0, 1:
			s.fault("cut", dcs[0])
			exact = s.note(isolate, dcs[0], "")
		case 2:
			s.fault("cut", dcs[0], "--to", dcs[1])
			exact = s.note(oneLink, dcs[0], "")
		case 3:
			s.fault("cut", dcs[0], dcs[1], "--to", strings.Join(dcs[2:], ","))
		case 4: // one cannot speak, and another cannot hear
			s.fault("cut", dcs[0], "--one-way")
			s.fault("cut", dcs[2], dcs[3], dcs[4], "--to", dcs[1], "--one-way")
		case 5: // a chain, in which each reaches only its neighbours
			for i := range 3 {
				s.fault("cut", dcs[i], "--to", strings.Join(dcs[i+2:], ","))
			}
		case 6:
			for _, dc := range dcs[:4] {
				s.fault("latency", dc, "--factor", "2")
			}
		case 7:
			for i := 0; length > 2*beat; i, length = i+1, length-2*beat {
				s.fault("cut", dcs[i%2])
				sleep(ctx, beat)
				s.fault("heal")
				sleep(ctx, beat)
			}
		}
		sleep(ctx, length)
		if exact != nil {
			exact.End = s.now()
		}
		s.fault("heal")
		whole.End = s.now()
	}
}

const nodeFaults = 7

// nodeLane strikes two datacenters, at different moments.
func (s *saboteur) nodeLane(kind int, dcs []string, length time.Duration) lane {
	var strikes []lane
	for _, dc := range dcs {
		nodes := s.nodes[dc]
		victims, verb, mend, label := []node{pick(s.rng, nodes...)}, "kill", "start", nodeDown
		switch kind {
		case 0:
			verb = pick(s.rng, "kill", "stop")
		case 1:
			verb, mend = "pause", "resume"
		case 2:
			verb = "wipe"
		case 3, 4:
			verb = "rollback"
			s.fault("snapshot", victims[0].Name)
		case 5: // a power cut
			victims = nodes
		case 6:
			verb, victims = "wipe", nodes[s.rng.IntN(min(2, len(nodes))):]
		}
		if most := 2*len(victims) > len(nodes); most && (verb == "wipe" || verb == "rollback") {
			label = dataLoss
		} else if most {
			label = outage
		}
		wait, down := s.between(0, length/2), s.between(0, length/2+2*time.Second)
		strikes = append(strikes, func(ctx context.Context) {
			sleep(ctx, wait)
			for _, n := range victims {
				s.note(label, dc, n.Name)
				if verb == "pause" {
					frozen := s.note(nodeFroze, dc, n.Name)
					defer func() { frozen.End = s.now() }()
				}
				s.fault(verb, n.Name)
			}
			sleep(ctx, down)
			for _, n := range victims {
				s.fault(mend, n.Name)
			}
		})
	}
	return func(ctx context.Context) {
		var running sync.WaitGroup
		for _, strike := range strikes {
			running.Go(func() { strike(ctx) })
		}
		running.Wait()
	}
}

func (s *saboteur) hostLane(dc string, length time.Duration) lane {
	name, signal := hostName(dc, s.rng.IntN(hostsPerDC)), pick(s.rng, syscall.SIGSTOP, syscall.SIGSTOP, syscall.SIGKILL, syscall.SIGTERM)
	wait, down := s.between(0, length/3), s.between(time.Second, 8*time.Second)
	return func(ctx context.Context) {
		sleep(ctx, wait)
		log.Printf("%s: %v", name, signal)
		if signal == syscall.SIGSTOP {
			f := s.note(hostFroze, dc, name)
			s.keep(s.signalHost(name, signal))
			sleep(ctx, down)
			s.keep(s.signalHost(name, syscall.SIGCONT))
			f.End = s.now()
			return
		}
		s.note(hostDown, dc, name)
		s.keep(s.endHost(name, signal))
		sleep(ctx, down)
		s.keep(s.startHost(dc, name))
	}
}

// churnLane moves a quarter of a datacenter's replicas to a new node, and back. That excuses no failure.
func (s *saboteur) churnLane(dc string) lane {
	return func(context.Context) {
		f := s.note(churn, dc, "")
		s.fault("add", dc)
		s.added[dc]++
		s.fault("remove", fmt.Sprintf("%s-node-%d", dc, len(s.nodes[dc])+s.added[dc]))
		f.End = s.now()
	}
}

// blackout kills every node and host in the world, and starts them again.
func (s *saboteur) blackout(ctx context.Context) (settled bool) {
	sleep(ctx, time.Second)
	for _, dc := range s.dcs {
		for _, n := range s.nodes[dc] {
			s.note(outage, dc, n.Name)
		}
	}
	for _, verb := range []string{"kill", "start"} {
		var running sync.WaitGroup
		for _, dc := range s.dcs {
			for _, n := range s.nodes[dc] {
				running.Go(func() { s.fault(verb, n.Name) })
			}
			for i := range hostsPerDC {
				if verb == "kill" {
					s.keep(s.endHost(hostName(dc, i), syscall.SIGKILL))
				} else {
					s.keep(s.startHost(dc, hostName(dc, i)))
				}
			}
		}
		running.Wait()
	}
	return s.err == nil && s.settle(ctx)
}

// loseTwo keeps two datacenters in the dark, and then loses two of the three that know what was acknowledged meanwhile.
func (s *saboteur) loseTwo(ctx context.Context) (settled bool) {
	dcs := s.shuffled()
	s.note(links, "", "")
	s.fault("cut", dcs[0], dcs[1], "--to", strings.Join(dcs[2:], ","))
	sleep(ctx, 5*time.Second)
	s.alive = dcs[:3]
	for _, dc := range dcs[3:] {
		s.note(lost, dc, "")
		s.fault("lose", dc)
		for i := range hostsPerDC {
			s.keep(s.endHost(hostName(dc, i), syscall.SIGKILL))
		}
	}
	s.fault("heal")
	for _, dc := range dcs[3:] {
		log.Printf("declare-lost %s", dc)
		if err := eventually(ctx, func() error { return s.command("dc", "declare-lost", dc, "--yes") }); err != nil {
			s.complain(heals, err)
			return false
		}
	}
	s.release(ctx, dcs[3:]...)
	return sleep(ctx, 6*time.Second) && s.settle(ctx)
}

// loseCopied loses a datacenter whose state has a copy. The declaration must be all that its actors need, and they must keep what they wrote until a while before.
func (s *saboteur) loseCopied(ctx context.Context) (settled bool) {
	dcs := s.shuffled()
	gone, copied := dcs[0], s.now()
	sleep(ctx, 5*time.Second)
	s.alive = dcs[1:]
	f := s.note(lost, gone, "")
	f.Kept = copied
	s.fault("lose", gone)
	for i := range hostsPerDC {
		s.keep(s.endHost(hostName(gone, i), syscall.SIGKILL))
	}
	f.Accepted = s.now() // an actor that is recovered from its copy needs no hook, so the declaration stands in for one
	if err := eventually(ctx, func() error { return s.command("dc", "declare-lost", gone, "--yes") }); err != nil {
		s.complain(heals, err)
		return false
	}
	inParallel(upTo(residents), func(i int) {
		if err := s.insist(ctx, op{Kind: add, Key: residentKey(gone, i), DC: dcs[1]}); err != nil {
			s.complain(heals, err)
		}
	})
	return sleep(ctx, 6*time.Second) && s.settle(ctx)
}

// expectHold requires that the residents of a datacenter which has lost all its state come to be refused as held, and none is served.
func (s *saboteur) expectHold(ctx context.Context, home, from string) {
	inParallel(upTo(residents), func(i int) {
		var o *op
		_ = eventually(ctx, func() error {
			if o = s.send(op{Kind: add, Key: residentKey(home, i), DC: from}); o.Retryable && o.Code != held {
				return errors.New(o.Code)
			}
			return nil
		})
		if o.Code != held {
			s.complain(heldUntilReleased, errors.New(o.String()))
		}
	})
}

// release requires that the actors of datacenters that were declared lost are held, and then lets them start afresh.
// It takes one datacenter at a time, so the release of one must leave the next one's held.
func (s *saboteur) release(ctx context.Context, gone ...string) {
	for _, dc := range gone {
		s.expectHold(ctx, dc, s.alive[0])
		if err := eventually(ctx, func() error { return s.acceptLosses(dc, s.alive[0]) }); err != nil {
			s.complain(heals, err)
		}
		s.mu.Lock()
		for _, f := range s.Faults {
			if f.Kind == lost && f.DC == dc {
				f.Released = s.now()
			}
		}
		s.mu.Unlock()
	}
}

// settle waits until every living datacenter is ready and serves its residents, and ends the faults that are open.
func (s *saboteur) settle(ctx context.Context) bool {
	began := time.Now()
	errs := make([]error, len(s.alive))
	var waiting sync.WaitGroup
	for i, dc := range s.alive {
		waiting.Go(func() {
			for _, n := range s.nodes[dc] {
				if errs[i] = eventually(ctx, n.ready); errs[i] != nil {
					return
				}
			}
			for j := 0; j < residents && errs[i] == nil; j++ {
				errs[i] = s.insist(ctx, op{Kind: add, Key: residentKey(dc, j), DC: dc})
			}
		})
	}
	waiting.Wait()
	if err := errors.Join(errs...); err != nil {
		if ctx.Err() == nil {
			s.complain(heals, err)
		}
		return false
	}
	now := s.now()
	for _, f := range s.Faults {
		if f.End == never && f.Kind != lost {
			f.End = now
		}
	}
	log.Printf("settled in %.1f s, at %.1f", time.Since(began).Seconds(), s.now().Seconds())
	return ctx.Err() == nil
}

func (s *saboteur) note(kind, dc, process string) *fault {
	f := &fault{Kind: kind, DC: dc, Process: process, Start: s.now(), End: never}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Faults = append(s.Faults, f)
	return f
}

func (s *saboteur) fault(args ...string) {
	log.Printf("%.1f %s", s.now().Seconds(), strings.Join(args, " "))
	s.keep(s.command(append([]string{"fault"}, args...)...))
}

func (s *saboteur) keep(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = errors.Join(s.err, err)
}

func (s *saboteur) shuffled() []string {
	dcs := slices.Clone(s.dcs)
	s.rng.Shuffle(len(dcs), func(i, j int) { dcs[i], dcs[j] = dcs[j], dcs[i] })
	return dcs
}

func (s *saboteur) between(low, high time.Duration) time.Duration {
	return low + time.Duration(s.rng.Int64N(int64(high-low)))
}
