# A task's output is state that the home pushes

<!-- topic: What an actor can do, and how it is seen -->

**The problem.** A streamed reply belongs to one caller and one host. A second tab cannot join it, and nothing of it survives a break.

**What was built.** Each Save holds what a task has emitted since the last as one numbered batch. Hosts write batches and never read them. The reader's own node asks the home's leader from some batch on,
and for 3 s the leader pushes each further one straight from the Save that has just committed, with no read. The node asks again every second, and that one rule is the renewal,
the flow control, the repair of a lost frame, the way to a new leader, and the keep-alive.

| Option | Why it lost |
|---|---|
| Long polls, as first designed, with a gateway in the home turning them into a stream's parts | A stream breaks at any lost frame or change of leader, so both ends would still need to resume. Readers would also hold places in gateways that calls need. |
| Long polls across the wide area | A token would wait for up to a further round trip. |
| The channels that push sockets' posts | They are ordered and acknowledged, which a reader that can ask again by number does not need. |

The price is that each renewal sends one round trip's worth of batches twice, and that the leader sends a frame for each reader, even if several are on one node. Beyond 1,024 readers of one actor, the rest get only the answers to their own questions.

**Two histories can share numbers.** After a loss, batch 101 may be written again with other words. So an event's ID names the generation that saved its batch, and the leader answers a reader whose last batch it lacks with a reset.
That is not enough: the answer to a question from batch 100 can arrive after pushes up to 120 from the lost history. Each frame therefore names the generation that it follows, and the reader drops one that does not continue its own.

**A retry counts events.** The first design named the first event to discard, which is wrong once two steps emit side by side. The record keeps a count for each unfinished step.

**Batches leave by the rules of an inspection:** after the commit, once the host is a witness of it, and for a replicated kind once a second datacenter has it.

**At the limits,** with a TypeScript host and client, and nine nodes on three busy cores, one run each. A reader in the home got 250 events of 200 KiB in 2.1 s, and 200,000 small ones in 2.1 s. One in the next datacenter caught up with those in 1.0 s.
Catching up is slowest when every event is its own batch, since a question reads at most 1,024: 5,000 took 1.7 s from Tokyo.
