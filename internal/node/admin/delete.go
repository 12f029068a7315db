package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/wire"
)

// DeleteNamespace has a majority decide a namespace's last record, unless that has been done, and says what is left of it.
// That is nothing once it has left every shard, and then every node's files, in all datacenters that are not lost.
// The shards go on by themselves, but the nodes wait to be asked.
func (a *Admin) DeleteNamespace(ctx context.Context, name string) (waiting string, _ *wire.Error) {
	if !a.cfg.Namespaces.Get(name).GetDeleted() {
		return "the shards have yet to hear of the deletion", a.decideDeletion(ctx, name)
	}
	c := a.cluster()
	reports, _ := a.poll(c.Nodes())
	var (
		shards, nodes []erasing
		notLost       quorum.Set
	)
	for _, node := range status.NodesNotLost(c, reports) {
		nodes, notLost = append(nodes, erasing{name: c.Node(node).Name, to: node}), notLost.With(node.DC())
	}
	for dc := range notLost.All() {
		for shard := range c.Shards {
			shards = append(shards, erasing{fmt.Sprintf("shard %d in %s", shard, a.name(dc)), wire.LeaderAddr(dc), wire.Shard(shard)})
		}
	}
	if waiting := a.askErasing(ctx, "shards", shards, func(seq uint64) wire.Message { return &wire.Erase{Seq: seq, Namespace: name} }); waiting != "" {
		return waiting, nil
	}
	return a.askErasing(ctx, "nodes", nodes, func(seq uint64) wire.Message { return &wire.Scrub{Seq: seq, Namespace: name} }), nil
}

func (a *Admin) decideDeletion(ctx context.Context, name string) *wire.Error {
	if err := cmp.Or(a.NeedVersion(wire.Version2, "deleting a namespace"), a.needNamespaces()); err != nil {
		return err
	}
	deciding, cancel := context.WithTimeout(ctx, timeout-pollTimeout)
	defer cancel()
	unknown, last := a.cfg.Namespaces.Need(name), a.cfg.Namespaces.Get(name)
	if last == nil {
		return unknown
	}
	for ; !last.Deleted; last = a.cfg.Namespaces.Get(name) { // somebody else may have changed it meanwhile
		answer := a.define(deciding, a.cfg.Self.DC(), &wire.Namespace{
			Name: name, Version: last.Version + 1, Deleted: true, Suspended: true, Standby: wire.StandbyOff, StandbyVersion: last.Version + 1,
			Datacenters: last.Datacenters, DatacentersVersion: last.DatacentersVersion,
		}, false)
		switch {
		case answer == nil:
			return &wire.Error{Code: wire.CodeTimeout, Detail: "the datacenters have yet to agree", Maybe: true}
		case answer.Error != nil:
			answer.Error.Maybe = true // an earlier attempt may have proposed it
			return answer.Error
		case answer.Binding.GetVersion() > last.Version:
			a.cfg.Namespaces.Learn(answer.Binding.Namespace)
		default: // its shard is behind this node
			pause(deciding, backoff)
		}
	}
	a.spread(ctx, last)
	return nil
}

// erasing is a shard's leader, or a node.
type erasing struct {
	name  string
	to    wire.Addr
	shard wire.Shard
}

// askErasing says how many of them are done, and what one of the others waits for. It returns "" if all are done.
func (a *Admin) askErasing(ctx context.Context, plural string, all []erasing, question func(seq uint64) wire.Message) string {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	left := make([]string, len(all))
	var asking sync.WaitGroup
	for i, e := range all {
		asking.Go(func() {
			if answer := ask[*wire.Erased](ctx, a, e.to, e.shard, question); answer == nil {
				left[i] = e.name + " does not answer"
			} else if answer.Waiting != "" {
				left[i] = e.name + " " + answer.Waiting
			}
		})
	}
	asking.Wait()
	if left = slices.DeleteFunc(left, func(why string) bool { return why == "" }); len(left) == 0 {
		return ""
	}
	return fmt.Sprintf("%d of %d %s are done, and %s", len(all)-len(left), len(all), plural, left[0])
}

func (a *Admin) onScrub(f wire.Frame, m *wire.Scrub) {
	answer := &wire.Erased{Seq: m.Seq, Waiting: "has yet to hear of the deletion"}
	if a.cfg.Namespaces.Get(m.Namespace).GetDeleted() {
		answer.Waiting = a.cfg.Scrub(m.Namespace)
	}
	a.cfg.Transmit(wire.Frame{From: a.cfg.Self, To: f.From, Via: f.Via, Body: answer})
}
