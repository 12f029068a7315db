# Which copies must wait 30 s
<!-- topic: The standby copy -->

## The problem

A copy lacks the receipts of calls whose idempotency keys Berth chose, because nearly every Save has one and copying them is costly. A repeat of such a call would take effect twice on the recovered state. So no copy was used until 30 s after its last Save.
That stopped every busy actor of a shard after even a small rollback, including those that no such call had touched, and it ruled out a failover in seconds. A caller in another datacenter saw only a timeout: the home's gateway kept trying until the deadline, which the caller's gateway reached first.

## What was built

One rule replaces the wait for all. **A delta says whether it left a receipt out, and the holder notes when the last such receipt expires.** A recovery waits until then, and no longer.

- A kind that always waits has all its receipts copied, so it never waits. Safety does not rest on the home knowing the kind: if it is wrong for a moment, as during a deploy, the delta says so and that copy waits.
- Saves by alarms and sockets, and by calls with their caller's own key, leave nothing out. A whiteboard comes back as soon as its home is declared lost.
- A former home's copy has all its receipts. Two copies of one revision can therefore differ, and the recovery takes the one that is usable sooner.

What must still wait is refused at once if the wait outlasts the call's deadline, as `unavailable` with the seconds that are left. A recovery that waits for a datacenter says so 600 ms before the deadline.

## Options for the actors that still wait

| Option | Verdict |
|---|---|
| Run at once, and hold back only calls that say they are repeats | Wrong. A handler that runs again after its host has died sends its inner calls under the same keys, and nothing on their way need know that. |
| Rely on the fences that follow a loss | Wrong. A caller that has had no answer passes the fence, and that is the very caller whose first attempt may be in the copy. |
| Copy every receipt | Rejected for its cost: one more key for each Save on three replicas, with the whole reply, and none of them merges. A kind that needs this can choose to wait for its copy. |
| Copy them only while a shard is quiet | Rejected. Every rehearsal would show no wait, and the real loss would have one. |
| Copy only a digest of each key, a frame's worth in one record | The best candidate. A repeat could then be refused alone, as "took effect, but its reply is lost". It needs a new kind of receipt in both hosts, which hosts of 0.1.0 would misread, so it was not built. |
| Run at once, and let in only the calls whose deadlines show that they began after the last Save | Not built. A timeout that counts from when its request is read grows by up to 4 s at each of three hops, so the first safe call comes 12 s after that Save, and a reported loss has usually used most of those. Calls by actors would still wait, since a handler that runs again gives old keys new deadlines. No gateway could cache the route meanwhile, and the gap would have to follow the actor through a move and into its next copy. |
| Run at once, and let in only a client's first attempt, whose key it has just drawn | Sound, and not built. Repeats and calls by actors would wait, and nearly all other calls would not. But the host is the only place that every call passes, so both hosts need the rule, and the actor must be kept from hosts of 0.1.0, which would ignore it. The gap must also follow the actor through a move and into its next copy. A mistake in any of those applies a write twice. |
| Run at once, and hold back only the calls that write | Wrong. A repeat of "take the last item" finds none, writes nothing, and says so, though its first attempt took one. |

The wait that is left runs from the last copied write, and not from the declaration or the rejoin. An operator who takes 30 s to declare a loss never sees it, and nor does an actor whose home's own state is as new as its copy.
Losing a standby never causes it: only a recovery from a copy waits.
So it is a stated limit, in the guarantees and in [the reference](../docs/reference/durability.md#the-standby-copy).

Receipts have [since been copied](bugs/recovery-waits-for-receipts.md) up to a bound, so few copies still wait.

## How it is checked

The simulator notes when each receipt was first committed, and fails any recovery whose state lacks one of the last 30 s. That check reads the homes' disks, and not the holder's note. `recovery_wait_test.go` in `internal/shard` has stories of copies that must wait, and of copies that must not.
