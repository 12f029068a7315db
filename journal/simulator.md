# The simulator
<!-- topic: Knowing that it is right -->

## The problem

Berth's promises are about orders of events that real processes seldom produce, and never twice. `test/sim` runs the real shard leaders, gateways,
meshes, hosts and client retries in one goroutine, so that a seed picks one such order and replays it.

    go test ./test/sim                                           # 600 seeds, and those that once failed
    BERTH_SOAK=1 go test -timeout 0 -v ./test/sim                # 100,000 seeds, with a count of each rare branch
    go test -v ./test/sim -run 'TestSeeds$' -first 5000 -seeds 100
    go test ./test/sim -run TestReplay -seed 42                  # every frame, fault and operation of one seed

A seed is about 120 operations during 4 to 18 s of faults, and then the recovery. On a busy 32-core machine 12,000 seeds took 46 s on 12 cores.
`bugs.md` has what it found.

## What is real, and what is not

The drivers are copies of those in `node`, `actor` and `client`, without the goroutines. Frames are encoded and parsed, except for statuses, which are
most of all frames and which nothing safe rests on. The Raft store is a model of its contract, and has seeded tests of its own. The model is allowed everything
that the contract allows: to elect at any moment, to lose or silently keep a leader's last batches, and to leave a deposed leader running for 5 s.
One class of seeds [runs the real store](simulator-store.md) instead.

## Checking the record was not enough

The first version had the checkers of P1 to P7, and a few checks against the disks. Of 18 mutants, four survived 600 seeds: a new leader that does not wait out inherited
leases, of either kind; no allowance for clock drift; and a rejoin that asks only a majority. Three more were caught by three seeds or fewer. A broken lease does harm only if
a call comes in the same instant, from the right place.

So the simulator checks the rules as well as their consequences. It notes every lease that a host is sent, and fails if the host acts without one or is declared
dead under one. When a home claims a successor, it asks every other leader for the key there and then, and fails if one answers from its own copy. After that all 18 were caught,
though three by only one or two seeds, which any change to the code would reshuffle. Themes fixed two of those: a quarter of the seeds now take a mixture that is aimed at one weak spot.
A theme did nothing for the repeated move, whose second effect is seldom seen by a caller; a check that no token makes two versions did.

The rejoin mutant is caught by the rule that it breaks, that everyone has met the new life. No seed has shown the two decisions that it allows.

## Other choices

- **Each seed leaves most things out.** It draws one to five kinds of fault, and gives each operation a weight that may be 0.
- **Half of the faults lie in wait** for a kind of message, and strike its sender or receiver, since a step of a move lasts a millisecond.
- **Recovery is polled, not waited for.** Each stage is allowed 25 s and ends as soon as it is done.
- **Leaks are found by destroying every actor at the end.** Then no vote, placement, copy, state, mark or request may be left anywhere.
- **The list of rare branches is read from the source,** so a new `Note` must be reached or be excused by name.

## What it does not cover

- A rollback that has no witness left. Other datacenters must have heard a later beat; or, with one replica and one rollback at a time, the hosts must still be running.
- Three disks put back together without the store noticing, and a deposed leader whose reads see a later leader's writes.
- A datacenter that is declared lost and is not. Overload: no seed has tens of thousands of requests at once.
- A kept seed replays a bug only on the code that it failed on. Mutants last longer, but several of the bugs took thousands of seeds, which is too many for one.

## The long run

On 574db90, `BERTH_SOAK=1 go test ./test/sim -run 'TestSeeds$' -first 43000` ran 100,000 seeds and 12.2 million operations in ten minutes, with no failure.
It reached every noted branch but the refusal of overload, the rarest 17 times. The two long runs before it had each stopped at two failing seeds: see `bugs.md`.
