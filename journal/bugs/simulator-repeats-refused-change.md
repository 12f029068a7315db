# The simulator's network repeated a destroy that had been refused

**How it showed.** Seed 17592186049831 broke P1 and P2. A developer found it while trying fresh seeds. A home that was rejoining refused a destroy, and its caller was told that nothing had been done.
The network had made a second copy of that Ask, with the same number. It arrived 3.5 s later, when the home served again, and the actor was destroyed.

**Cause.** The simulator did what Berth's network cannot. A certain refusal depends on each frame's arriving at most once, which is why the simulator never repeated a call's Request. It did repeat the Asks that destroy, move, reschedule or create.

- A connection is TLS over TCP, and delivers a frame at most once. Its queue ends with it, and no new connection is given the old one's frames (`net/transport/conn.go`).
- A node puts a frame on one connection to one neighbour, and tries no other if that fails (`node/forward.go: transmit`, `node/links.go: send`). A relay does the same (`node/trust.go: takeOver`).
- A leader takes a frame from its inbox once. A node that no longer leads drops it (`node/leader.go: takeTurn`).
- A gateway never sends an attempt twice. It makes a new one with a new number, and if the last is unanswered, its errors say "maybe" (`gateway/retry.go: repeat`). So a frame that is only late does no such harm.

A relay whose key has been stolen can repeat a signed frame. It can also send a destroy of its own, and Berth [does not tolerate it](../../docs/operations/certificates.md#what-a-node-is-trusted-with).

**Fix.** The simulator still repeats those Asks, and delivers both copies, so leaders meet all that they did before. It loses a certain refusal of such an Ask on its way back (`test/sim/network.go: losesRefusal`).
The gateway then times out and asks again, as it does whenever a real leader gets a question twice. No checker has changed, and a refusal of an Ask that was not repeated is judged as before.

**Options that lost.** Not repeating these Asks would lose the late copies that found [earlier bugs](../bugs.md). A leader that remembered what it had refused would not stop a copy that reached its successor.

**Tests.** The seed is in `TestSeedsThatOnceFailed`, and fails without the change. `TestARefusalIsCertainOnlyIfNoOtherAttemptIsAbout`, in `gateway`, holds the gateway to the last point above, for all four operations.

**Cost.** None. Berth itself is unchanged.

**Checked independently.** A second developer found no path that repeats an Ask. A gateway that was made to forget its doubt fails 91 of 800 seeds with the change, and 92 without.
A wrong refusal that is given only to an Ask which the simulator has repeated is no longer seen.
