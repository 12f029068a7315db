# One idea for lost disks and lost datacenters: lives
<!-- topic: The protocol -->

## The problem

Three things looked separate in the starting design: a shard that may have lost data, an actor whose state is gone, and a datacenter that
is declared lost and later replaced. Each needs to tell "before" from "after" for one shard in one datacenter.

## What was chosen

A shard has a *life* number, which rises whenever it may have lost data. Frames between datacenters name both ends' lives, and a binding names
its home's life. Then:

- **Rejoining** is taking a new life and surveying everyone. Each peer stops listening to earlier lives before it answers.
- **State is lost** if the binding's life is before the home's last loss. One number covers every actor, with no scan.
- **Declaring a loss** is an ordinary decision, on a reserved key, that says "lives before n are dead". Bindings that name such a life are orphans, and
  whoever next needs one claims it.
- **A replacement datacenter** is empty nodes that rejoin. It needed no code of its own.
- Terms, sessions and feed positions all take the life as their high part, so none of them can go backwards. [Generations](generations.md) count lives from the actor's arrival.

## Options that lost, on paper

- **Skip the survey when no peer has heard anything that the shard has forgotten.** It would make a single-replica restart cheap. But two short rollbacks at once can hide
  each other. So every rejoin reads all bindings from four peers, and they then read its own. That is slow at tens of millions of keys, and three replicas avoid it.
- **Abstain from versions in flight,** as the design says. Five datacenters that lose power together would all abstain.
- **Rebuild the forgotten vote from the peers' answers.** Answers are read at different times, and a counterexample turned up at once: a rebuilt acceptance outranks a claim that
  wins the fast path after the survey. So a rejoined voter is *unsure* instead: see `lost-data-in-consensus.md`.

A rejoin no longer reads all bindings, nor always waits for everyone: see [rejoin-quorum.md](rejoin-quorum.md).

## Seeing that state was lost

A shard's *beat* rises twice a second, and peers remember the highest that they heard. A review on the running cluster showed what that misses:

- With one replica, a rollback of under half a second, or any rollback during a cut, went unreported: a counter read 1 after it had answered 3. Now such a shard also beats
  with every save, hosts remember the beat, and a rejoining shard asks them.
- All three disks put back from one backup vouch for each other, so nothing rejoined, and a destroyed actor ran again for good. Now every Grant echoes the beat, and a shard that is
  shown one from its own future stops and rejoins. It can still answer from the past for the round trip that this takes.

## A lost datacenter that is switched on again

Its operator vouched that it was off, but machines come back. If its three disks vouched for each other, it was ignored and never told, so its actors existed twice for good.
If it rejoined, as a datacenter of one node does at every start, it was refused its replacement's life and took the next. The replacement then discarded its state.

The life that a rejoining shard asks for says nothing of its data, but its beat does. So now **a disk whose last beat is from a lost life never takes another.** A survey carries that beat, and a peer that knows of the declaration
answers with that instead of meeting it. So it does to any other frame from a lost life. A shard that learns of its own loss stops, says why, and keeps its data until an operator empties the disks.
That replaced the rule that a life 64 ahead tells a shard nothing: such a shard now rejoins, and is refused if it was lost.

It is safe because it only refuses. An empty disk has no beat, and a replacement's beats are from its own life, so neither is touched.
The price is that a datacenter which was declared lost by mistake no longer rejoins by itself on its old disks. We could have allowed that until a replacement has served, but it would then fight one that starts later.

That left two ways for old disks to harm a replacement. [A later change](declaring-a-loss.md) closed both, and took the declaration out of consensus.

After the change, `BERTH_SOAK=1 go test ./test/sim -run 'TestSeeds$' -first 8100000 -seeds 2500` had no failure. No seed starts a lost datacenter's old disks, so that shows only that nothing else is refused.
