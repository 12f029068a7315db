package shard

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/ops/cli"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/wire"
)

const (
	// commandLimit is far longer than any command takes while every datacenter is in reach.
	commandLimit = 40 * time.Second
	// A command's first request is answered within firstRequest, and a retirement ends within longestCommand.
	firstRequest, longestCommand = 400 * time.Millisecond, 5 * time.Second
	// aWhile is long enough for a cut to be noticed, and for whatever it held up to be decided after it.
	aWhile = 5 * time.Second
)

// command is one of an operator's, and what it promises of each leader.
type command struct {
	name    string
	run     func(*cli.Session, context.Context) error
	promise func(shard int, l *Leader) bool
}

func evacuating(dc wire.DC) command {
	return command{"evacuate " + fiveNames[dc:dc+1],
		func(s *cli.Session, ctx context.Context) error { return s.Evacuate(ctx, fiveNames[dc:dc+1]) },
		func(_ int, l *Leader) bool { return l.dir.Closure.Emptied(dc) }}
}

func cancelling(dc wire.DC) command {
	return command{"cancel",
		func(s *cli.Session, ctx context.Context) error { return s.CancelEvacuation(ctx, fiveNames[dc:dc+1]) },
		func(_ int, l *Leader) bool { return !l.dir.Closure.Closed(dc) }}
}

func retiring(dc wire.DC) command {
	return command{"retire " + fiveNames[dc:dc+1],
		func(s *cli.Session, ctx context.Context) error { return s.Retire(ctx, fiveNames[dc:dc+1]) },
		func(_ int, l *Leader) bool { return l.dir.Closure.Retired(dc) }}
}

func voting(names string) command {
	return command{"voters " + names,
		func(s *cli.Session, ctx context.Context) error { return s.ChangeVoters(ctx, strings.Split(names, "")) },
		func(_ int, l *Leader) bool {
			voters := cluster.VotersIn(l.dir.Voters.Record())
			return !voters.Changing() && strings.Join(l.t.Cluster.NamesOf(voters.Present), "") == names
		}}
}

func suspending(on bool) command {
	return command{fmt.Sprint("suspend ", on),
		func(s *cli.Session, ctx context.Context) error { return s.Suspend(ctx, "default", on) },
		func(shard int, l *Leader) bool {
			return shard != int(wire.NamespaceShard) || l.dir.Binding(wire.NamespacePrefix+"default").GetNamespace().GetSuspended() == on
		}}
}

func holding(on bool) command {
	return command{fmt.Sprint("hold ", on),
		func(s *cli.Session, ctx context.Context) error { return s.Hold(ctx, on, false, "") },
		func(_ int, l *Leader) bool { return l.Holding() == on }}
}

// holds reports whether a command's promise does, once all that was under way has been decided.
func (o *operated) holds(c command) bool {
	time.Sleep(aWhile)
	return o.everywhere(c.promise)
}

func (o *operated) must(dc wire.DC, c command) {
	o.Helper()
	if err := <-o.begin(dc, commandLimit, c.run); err != nil {
		o.Fatalf("%s: %v", c.name, err)
	}
}

// succeeded waits for a command, which must end by itself.
func (o *operated) succeeded(c command, ended <-chan error) bool {
	o.Helper()
	began := time.Now()
	err := <-ended
	if o.Logf("%s: %v", c.name, err); time.Since(began) > commandLimit/2 {
		o.Fatalf("%s did not end", c.name)
	}
	return err == nil
}

// throughAHeal runs a command that begins in a cut.
func (o *operated) throughAHeal(dc, cutOff wire.DC, c command) {
	o.Helper()
	ended := o.begin(dc, commandLimit, c.run)
	time.Sleep(aWhile)
	o.setCut(cutOff, false)
	if o.succeeded(c, ended) && !o.holds(c) {
		o.Fatalf("%s succeeded, and does not hold after the heal", c.name)
	}
}

// race begins the second command a little after the first, in another datacenter.
func (o *operated) race(first, second command, lead time.Duration) (firstSucceeded, secondSucceeded bool) {
	o.Helper()
	one := o.begin(dcA, commandLimit, first.run)
	time.Sleep(lead)
	other := o.begin(dcB, commandLimit, second.run)
	return o.succeeded(first, one), o.succeeded(second, other)
}

// moments fall between the round trips of a command's first request, and then between its later requests.
func moments(until time.Duration) (all []time.Duration) {
	for at := tick; at < until; at += max(2*remote, at/2) {
		all = append(all, at)
	}
	return all
}

func TestACommandThatSucceedsHasDoneWhatItSays(t *testing.T) {
	for _, pair := range []struct {
		c, opposite command
		lasts       time.Duration
	}{
		{evacuating(dcD), cancelling(dcD), longestCommand / 2},
		{cancelling(dcD), evacuating(dcD), firstRequest},
		{retiring(dcD), cancelling(dcD), longestCommand},
		{cancelling(dcD), retiring(dcD), firstRequest},
		{voting("abcd"), voting("abc"), firstRequest / 2},
		{voting("abc"), voting("bcd"), longestCommand / 2},
		{holding(true), holding(false), firstRequest / 2},
		{holding(false), holding(true), firstRequest / 2},
		{suspending(true), suspending(false), firstRequest / 2},
	} {
		c, opposite := pair.c, pair.opposite
		story := func(name string, tell func(*operated)) {
			t.Run(fmt.Sprintf("%s or %s/%s", c.name, opposite.name, name), func(t *testing.T) {
				t.Parallel()
				operate(t, tell)
			})
		}
		story("where the opposite is unheard of", func(o *operated) {
			o.must(dcA, c)
			time.Sleep(time.Second)
			o.setCut(dcA, true)
			o.Log(<-o.begin(dcB, aWhile, opposite.run))
			o.throughAHeal(dcA, dcA, c)
		})
		for _, at := range moments(pair.lasts) {
			if at < firstRequest/2 {
				story(fmt.Sprint("after the opposite was cut off at ", at), func(o *operated) {
					o.must(dcA, c)
					time.Sleep(time.Second)
					ended := o.begin(dcB, time.Second, opposite.run)
					time.Sleep(at - tick)
					o.setCut(dcB, true)
					o.Log(<-ended)
					o.throughAHeal(dcA, dcB, c)
				})
			}
			story(fmt.Sprint("interrupted at ", at), func(o *operated) {
				o.Log(<-o.begin(dcA, at, c.run))
				time.Sleep(time.Second)
				if o.must(dcB, c); !o.holds(c) {
					o.Fatal("the repeat succeeded, and does not hold")
				}
			})
			story(fmt.Sprint("with itself at ", at), func(o *operated) {
				if one, other := o.race(c, c, at); !one && !other || !o.holds(c) {
					o.Fatal("neither succeeded, or it does not hold")
				}
			})
			story(fmt.Sprint("with the opposite at ", at), func(o *operated) {
				one, other := o.race(c, opposite, at)
				if kept := other && o.holds(opposite) || one && o.holds(c); (one || other) && !kept {
					o.Fatal("no command that succeeded holds")
				}
			})
		}
	}
}

func TestOfTwoEvacuationsThatWouldLeaveAKindNoHomeOneIsRefused(t *testing.T) {
	for _, lead := range moments(firstRequest) {
		operate(t, func(o *operated) {
			o.scarce = true
			if one, other := o.race(evacuating(dcC), evacuating(dcD), lead); one == other {
				o.Fatalf("%v apart, the first and the second succeeded: %v", lead, one)
			}
		})
	}
}

func TestTwoVotersAreRetiredAtOnce(t *testing.T) {
	for _, lead := range moments(longestCommand) {
		operate(t, func(o *operated) {
			if one, other := o.race(retiring(dcC), retiring(dcD), lead); !one || !other {
				o.Fatalf("%v apart, one has failed", lead)
			}
		})
	}
}

// inShard does something to one shard's leader in a, as a command would that is then interrupted.
func (o *operated) inShard(shard int, do func(*directory.Directory) *wire.Error) {
	o.Helper()
	o.mu.Lock()
	err := do(o.shards[shard].leaders[dcA].dir)
	if o.mu.Unlock(); err != nil {
		o.Fatal(err)
	}
	time.Sleep(aWhile)
}

func TestARetirementTakesAVoteThatOnlySomeShardsStillGive(t *testing.T) {
	operate(t, func(o *operated) {
		o.inShard(0, func(d *directory.Directory) *wire.Error { return d.Voters.Change(quorum.Of(dcA, dcB, dcC), 0) })
		o.must(dcA, retiring(dcD))
	})
}

func TestADatacenterThatOnlySomeShardsHaveRetiredIsNotLost(t *testing.T) {
	operate(t, func(o *operated) {
		o.must(dcA, voting("abc"))
		for _, shard := range []int{0, 1, 1} {
			o.inShard(shard, func(d *directory.Directory) *wire.Error {
				return d.Closure.Retire(&wire.Evacuate{Close: 1 << dcD, Retire: true, Version: d.Closure.Record().GetVersion()})
			})
		}
		o.setCut(dcD, true)
		if state := o.nodes[dcA].Status().Named("d").State; state != status.Unreachable {
			o.Errorf("d is %s", state)
		}
		if cancel := cancelling(dcD); o.succeeded(cancel, o.begin(dcA, commandLimit, cancel.run)) || !o.holds(evacuating(dcD)) {
			o.Error("a cancellation that is too late must change nothing")
		}
		o.setCut(dcD, false)
		o.must(dcA, retiring(dcD))
	})
}
