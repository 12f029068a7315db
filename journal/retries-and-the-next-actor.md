# A retry must not reach the key's next actor
<!-- topic: The protocol -->

## The problem

An idempotency key makes it safe to repeat a call to the same actor. But if the actor is destroyed and the key is used again between
two attempts, the new actor has never heard of the call, and runs it a second time. A gateway avoids that by pinning its retries to the
ID that it first tried. A client whose *gateway* dies does not know that ID.

## Options

1. **Always resolve first, then call pinned.** Plainly right. It costs a second local round trip and twice the client's messages on every
   call to a key that this client has not seen, which with many clients is most of them.
2. **Refuse to repeat such a call unless the key has only ever had one actor.** Free, but every call in flight to a once-recreated key
   fails when a node freezes. The failover workload allows no failure.
3. **Ask how long the key has had its actor.** Chosen.

Each datacenter stamps a key's record when it learns that an actor of that key ended. The stamp is on a clock that passes from leader to
leader and never gains on real time. A client that lost its gateway asks for the key's actor and that age. If the age covers the time since its first
attempt, no other actor can have run the call, so it pins and repeats. Otherwise it asks for an inquest: see below.

The first attempt may also still be alive, in a frozen gateway. So for 22 s after a key changes hands, a gateway does not deliver a Go
client's unpinned call: it answers with the ID, and the client repeats the call pinned if it still wants it. Only just-recreated keys pay that round trip.

Both arguments need a bound on how late a frame can arrive, and so does expiring receipts. The transport gives one: see `transport.md`.

A move has the same problem one level down: repeated after someone else's move, it would undo that. So it is pinned to a version too. See `bugs.md`.

## Inquests

At first a call whose answer was lost, and whose actor was then destroyed, failed with `stale_actor` and "maybe". That was true, but a lost machine may fail no call, and
at full size it failed one or two in each run of `failover.json`, and 79 after the heal in `cutoff.json`. Most of those calls had never run.

The truth is in the dead actor's receipts, which its home erased with its state. We weighed these, and built only the last:

1. **Put the recent idempotency keys in the tombstone.** Every datacenter would have them, for good, and the key's next actor overwrites them at once. There would be no replies.
2. **Hand the receipts to the key's next actor.** It may be homed anywhere, so a create would wait for the last home.
3. **Ask the home that the attempt was sent to.** A client that lost its gateway does not know it, and the actor may have moved before its end.
4. **Erase the state 15 s late, and ask everyone.** Chosen. Nothing changes for a call that is answered. A destroy writes one more record, and deletes it later.

An inquest needed no new argument. Each datacenter answers the old question, "for how long can no earlier actor have saved this call?", and the first answer that covers the call's age
settles it. One that was not cut off knows of an old destroy, which is the case after a heal. The last home, finding no receipt, can answer for the dead actor's whole life, up to 20 s.
Finding one, it sends the reply. Silence and a missing record prove nothing, so a lost disk or a new leader can only cost the finding.

A receipt under a key that the caller chose is not sent. It may be an earlier request's, and P4 lets no request that began after a destroy be answered by that actor.

The price is that a read, or a write that was never saved, may now run on two actors of a key. The simulator had forbidden any two results. It now forbids two *saves*, seen on the disks,
which also covers a write whose result never left its host.

On a very busy 32-core machine, one run each:

| Calls by key that failed with `stale_actor` | Before | After |
|---|---|---|
| The simulator's seeds 0 to 999, counted with a temporary note | 1,482 of 35,212 | 400 of 35,111 |
| `berth bench workloads/failover.json --scale 0.02` | 4 | 0, and no other failure |
| `berth bench workloads/cutoff.json --scale 0.02` | 2 | 0 |

The simulator destroys its few keys far more often than any workload, among cuts and wiped disks. We did not sort its 400 by cause.

## What is left

An inquest has no finding, and the call fails as before, if:

- the key's next actor was destroyed or moved as well, since a home speaks only while the key is at most one version past the tombstone;
- the last home cannot be reached, or the actor had once lost its state;
- the actor has over 4 MiB of receipts, which would hold up its shard for each caller in doubt.

A caller over HTTP gets an inquest from its gateway, but cannot ask for one when it is the gateway that it lost.
