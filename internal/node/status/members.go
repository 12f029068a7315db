package status

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/balance"
	"berth.dev/berth/internal/wire"
)

// members returns the newest that any node of a datacenter reports, or else those that the shard started out with.
func (a *assembly) members(dc wire.DC, shard wire.Shard) *wire.Members {
	newest := new(wire.Members)
	for _, node := range a.cluster.Replicas(dc, shard) {
		newest.Voters = append(newest.Voters, uint32(node))
	}
	for _, node := range a.cluster.NodesOf(dc) {
		if all := a.reports[node].GetMembers(); int(shard) < len(all) {
			if m := all[shard]; cmp.Or(cmp.Compare(m.Term, newest.Term), cmp.Compare(m.Index, newest.Index)) > 0 {
				newest = m
			}
		}
	}
	return newest
}

// voters leaves out any of which the node that asks has yet to hear.
func (a *assembly) voters(dc wire.DC, shard wire.Shard) (voters []wire.Addr) {
	for _, voter := range a.members(dc, shard).Voters {
		if a.cluster.Has(wire.Addr(voter)) {
			voters = append(voters, wire.Addr(voter))
		}
	}
	return voters
}

func (a *assembly) holds(node wire.Addr) (replicas int) {
	for shard := range a.cluster.Shards {
		if balance.Has(a.members(node.DC(), wire.Shard(shard)), node) {
			replicas++
		}
	}
	return replicas
}

// rebalancing reports whether a move is under way, or is next. It does not count a rebuild that has yet to fall due.
func (a *assembly) rebalancing(dc wire.DC) bool {
	var nodes []balance.Node
	for _, addr := range a.cluster.NodesOf(dc) {
		node := balance.Node{Addr: addr}
		if a.cluster.Node(addr).Standing == cluster.Leaving || a.reports[addr].GetRebalancing() {
			return true
		} else if !a.answered(addr) || a.reports[addr].DiskFull {
			node.Health = balance.Unfit
		}
		nodes = append(nodes, node)
	}
	var shards []*wire.Members
	for shard := range a.cluster.Shards {
		shards = append(shards, a.members(dc, wire.Shard(shard)))
	}
	next := balance.NextReplicas(nodes, shards, 1, func(wire.Shard) bool { return true })
	return len(next) > 0 || slices.ContainsFunc(shards, balance.Moving)
}

// onTwoVoters begins a sentence about the shards that have suspended a node. It is empty if none has.
//
// A silent node that is still the learner does not count. If a voter restarted on that word, the shard would wait for the silent one.
func (a *assembly) onTwoVoters(node wire.Addr) string {
	var numbers []string
	name := a.cluster.Node(node).Name
	for _, s := range a.Shards {
		if s.Suspended == name && s.State != Leaderless && (s.Learner != name || a.answered(node)) {
			numbers = append(numbers, strconv.Itoa(s.Shard))
		}
	}
	switch dc := a.dcName(node.DC()); len(numbers) {
	case 0:
		return ""
	case a.cluster.Shards:
		return fmt.Sprintf("Every shard of %s runs on two voters", dc)
	case 1:
		return fmt.Sprintf("Shard %s of %s runs on two voters", numbers[0], dc)
	default:
		return fmt.Sprintf("Shards %s of %s run on two voters", list(numbers), dc)
	}
}

// diagnoseSuspensions is for nodes that are back, and have yet to vote again. reportMissing speaks of those that are still away.
func (a *assembly) diagnoseSuspensions(dc wire.DC) {
	for _, node := range a.cluster.NodesOf(dc) {
		shards := a.onTwoVoters(node)
		if shards != "" && a.answered(node) {
			a.report(Warning, a.dcName(dc), fmt.Sprintf("%s until %s has caught up.", shards, a.cluster.Node(node).Name),
				"This passes by itself, if its disk has room. Until it is ready, a restart of another node stops those shards for some seconds.")
		}
	}
}

// diagnoseMoves says which replica is on its way where, and what a leaving node waits for.
func (a *assembly) diagnoseMoves(dc wire.DC) {
	for _, s := range a.Shards {
		if s.DC != a.dcName(dc) || s.Learner == "" || s.Learner == s.Suspended {
			continue
		}
		replaced := cmp.Or(s.Suspended, s.Replicas[len(s.Replicas)-1])
		a.report(Warning, s.DC, fmt.Sprintf("Shard %d of %s is being copied to %s, which will take the place of %s.", s.Shard, s.DC, s.Learner, replaced), passes)
	}
	for _, node := range a.cluster.NodesOf(dc) {
		if a.cluster.Node(node).Standing != cluster.Leaving {
			continue
		}
		advice := "It stops by itself once it has none. Leave it running until then."
		if !a.answered(node) {
			advice = passes
		}
		if a.spares(dc) < 3 {
			advice = fmt.Sprintf("They need three other nodes that answer and have room, and there are %d. Start or add one.", a.spares(dc))
		}
		a.report(Warning, a.dcName(dc), fmt.Sprintf("%s is leaving, and waits for its last %d replicas to move.", a.cluster.Node(node).Name, a.holds(node)), advice)
	}
}

// spares counts the nodes that could take a replica.
func (a *assembly) spares(dc wire.DC) (n int) {
	for _, node := range a.cluster.NodesOf(dc) {
		if a.answered(node) && !a.reports[node].DiskFull && a.cluster.Node(node).Standing == cluster.Active {
			n++
		}
	}
	return n
}

// reportMissing says what follows from a node that does not answer.
func (a *assembly) reportMissing(node wire.Addr) {
	name, dc := a.cluster.Node(node).Name, a.dcName(node.DC())
	summary := name + " does not answer: it is down, frozen or cut off."
	if a.holds(node) == 0 {
		a.report(Warning, dc, summary+" It holds no replica, so nothing waits for it.", fmt.Sprintf("Start it, or if it is gone for good, run `berth node remove %s`.", name))
		return
	}
	advice := "Start it again, on its own disk if it still has one. Until it is ready, shards stop whenever another node of " + dc + " is down too."
	switch {
	case a.spares(node.DC()) < 3:
	case a.cluster.Node(node).Standing == cluster.Leaving:
		advice = "Until they have been rebuilt on the others, shards stop whenever another node of " + dc + " is down too."
	default:
		advice += fmt.Sprintf(" Once it has been silent for %v, its %d replicas are rebuilt on the others.", a.cluster.RebuildAfter(), a.holds(node))
	}
	effect := "Its shards have no replica to spare."
	if shards := a.onTwoVoters(node); shards != "" {
		effect = shards + ", with no replica to spare."
	}
	a.report(Warning, dc, summary+" "+effect, advice)
}
