# A leader works ahead of its disks
<!-- topic: The protocol -->

## The problem

The directory and the home both follow one rule: nothing leaves before what it depends on is durable. Both also have to be pure, so
that a simulator can run them. The usual shape, a replicated state machine, would put each vote or save through the Raft log as a command
and run the protocol on all three replicas. That triples the protocol's CPU, and leases and timers, which only a leader has, do not fit in it.

## What was chosen

Only the leader runs the protocol. It writes plain keys and values, reads its own writes at once, and hands them to the store a batch at a
time. Followers only apply batches. When a leader is deposed, its whole `lead.Term` is dropped, and the next one starts from the store:
there is no code to undo anything.

Messages wait in one of three ways, and choosing among them is most of the care in `directory` and `home`:

| | Waits for | Used by |
|---|---|---|
| `Once` | the last write of one record, which is usually long past | answers to gateways |
| `Then`, `Send` | everything written so far | votes, decisions, acknowledgements of saves |
| `Confirm` | that, and proof of still leading | a voter's answer to an authoritative read |

The simpler rule, that everything waits for a commit, was rejected on paper: it would add a commit to every get-or-create and cache miss.

## Leases without a commit each

The design has the granting shard confirm its leadership before each grant. With 16 shards, four peers and two hosts renewing twice a
second, an idle datacenter would commit about 220 times a second for that alone, and one with 600 hosts far more.

Instead a leader grants *what is left* of a lease that began when its last committed batch was proposed. No later leader can have begun
before that moment, and a new leader waits a full lease before it relies on silence. So a grant needs no commit, and one write every
250 ms keeps an idle shard's leases long. The same lease lets a home answer for its own actors, which is what a cut-off datacenter lives on.

These are arguments, not measurements. Neither alternative was built.
