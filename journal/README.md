# The journal

One page for each decision: the problem, what was tried, the numbers, and the wrong guesses. Pages describe the code as it was when they were written. Older measurements are in [results](results), and the latest in [docs/performance.md](../docs/performance.md).

**The protocol**

- [Why this consensus](consensus.md), [against its rivals](consensus-rivals.md), and [with lost data](lost-data-in-consensus.md)
- [A leader works ahead of its disks](leader-works-ahead.md)
- [Marks live in the lease, not on disk](marks-in-grants.md)
- [One idea for lost disks and lost datacenters: lives](lives.md)
- [Rejoining without every datacenter](rejoin-quorum.md)
- [Numbers that are given out on an operator's word](vouched-numbers.md), [witnesses that come late](late-witnesses.md), and [a founder's disk](founders.md)
- [Declaring a loss without consensus](declaring-a-loss.md)
- [A retry must not reach the key's next actor](retries-and-the-next-actor.md)
- [The host: receipts, late frames, and the cost of an idle actor](host.md)
- The store: [its log](store-log.md), and [old and empty disks](store-rejoin.md)
- [One rule for old disks](vouching.md), which replaced that
- [Connections](transport.md)
- [A request must not start after its deadline](deadlines.md)
- [An idempotency key names one request of one subject](idempotency-keys.md)

**What an actor can do, and how it is seen**

- [WebSockets and broadcast](connections.md), and [the whiteboard](whiteboard.md)
- [Streamed replies](streams.md)
- [Failed messages, late sends and silent nodes](socket-failures.md)
- [Errors and changes that come after a handler has returned](late-errors.md)
- [Calls between actors, hooks and locals](calls-between-actors.md)
- [Alarms](alarms.md)
- [The TypeScript SDK](typescript.md), and [guides that a test follows](guides.md)
- [Listing actors](listing.md), [the cluster's status](status.md) and [the console](console.md)

**Exposing it, and operating it**

- [Tokens and namespaces](tokens.md), and [believing a relayed frame](relays.md)
- [One tenant must not starve another](limits.md)
- [Charging for bytes and CPU time before parsing](charging-before-parsing.md)
- [What the defenses against attacks achieve, and what they cost](attacks-measured.md)
- [Finding and stopping a caller](stopping-a-caller.md)
- [Adding and removing nodes](members.md)
- [Drains, deploys and versions](deploys.md)
- [Backup and restore](backup.md), and [keeping older state](older-state.md)
- [Actors that move between backups, and actors that fail in one](moves-between-backups.md)
- [Keeping generations below 2^53](generations.md)
- [Metrics, traces and logs](observing.md)
- [Following the operator's page](following-the-page.md)
- [What callers and operators see while a shard waits](waiting-shards.md)

**Knowing that it is right**

- [Bugs, and what found them](bugs.md)
- [The simulator](simulator.md), [with the real store](simulator-store.md), and [fuzzing](fuzzing.md)
- [Checking a record against the promises](checking-the-record.md)
- [Faults on real processes, and real losses of power](real-faults.md)
- [An audit from the outside](audit.md), [a second with sockets, alarms and streams](audit-second.md), [that on separate machines](audit-machines.md), and [one of old disks and dead nodes](audit-old-disks.md)
- [Reading the core as a newcomer](reading-the-core.md)

**Speed**

- [How `berth bench` measures](bench.md), and [the delay proxy](dev-proxy.md)
- [One command on every machine](separate-machines.md): agreeing on time 0, following one clock, and space amplification
- [The baseline](baseline.md)
- [Waking less often](batching.md), and then [one thread, the whole way](event-loop.md)
- [Where a call's latency goes](latency-budget.md), with urgent frames and a share of the hosts for each node
- [The cost of an idle cluster](idle-cost.md)
- [Writing less, and more evenly](disk-writes.md), and then [buffers in front of Pebble](state-engine.md)
- [Fewer round trips to a host](host-round-trips.md)
- [What a create costs](create-cost.md), and [why it waits for three commits](three-commits.md)
- [Losing a node quickly](failover.md)
- [Taking actors from a silent host](silent-hosts.md)
- [Slow nodes and hosts](slow-nodes.md)
- [Quotas: counting without reading](quotas.md)
- [A disk that fills](full-disk.md)
- [Overload, and a hot actor's neighbours](overload.md)
- [Admission control: one limit, a queue for bursts, and a window in the client](admission-control.md)
- [What a cut costs those who are not cut off](cut.md)
- [Unkind traffic](unkind-traffic.md): [claims that meet](claims-that-meet.md), and [waking megabytes](large-states.md)
- [Storms of calls on one key](storms.md), and [why bursts that create looked slower](bursts.md)
- [Calls and alarms that kill hosts](poison.md)
- [Backing up a large actor](large-backups.md)
- [What a large write costs](heavy-writes.md), and [heavy writes on separate machines](heavy-writes-on-machines.md)
- [Catching up, and flow control between replicas](catching-up.md)
- [What grows in a node and a host](memory-bounds.md)
- [What grows in a node and a host](memory-bounds.md), and [one memory budget for each](memory-budget.md)
- [Waking without a commit](waking.md)
- [The TypeScript client on Node.js](typescript-frames.md)
- [What a call over HTTP costs](http-calls.md)
- [The work in user space for each call](cpu-per-call.md)
- [Both sides of two trade-offs](trade-offs.md)
- [What the later features cost the main job](winning-back.md)
- [Tidewell's whole peak](full-size.md), and [ten times that](ten-times.md)
