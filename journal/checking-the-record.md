# Checking 65 million operations against the promises
<!-- topic: Knowing that it is right -->

A full-scale run records 65 million operations on millions of keys, with 100,000 on the hottest and 5,000 at
once on a storm key. `internal/ops/check` has to judge that soon, miss nothing, and never cry wolf, since a checker
that does gets loosened. Times are from a busy 32-core machine, using 6 cores.

## Porcupine cannot take a storm as it comes

On generated, correct storms of 5,000 operations, Porcupine without any reduction finished two of six (in under
30 ms), and was stopped after 3 s on the other four. So it gets less to do, in ways that change no verdict:

- **Implied reads go.** A read that fits wherever another read of the same thing fits is dropped. A storm's
  4,289 steps become 3, and a hot key's 83,443 become 61.
- **A failed destroy or move is an offer,** which a later step takes up only if it must, and not an operation that
  stays open forever.
- **The counter never goes to Porcupine.** Its counts fix the order of the writes, so one sort decides it.

That was not enough for a storm that also holds destroys and moves, about 17 in 200 ms. Three such histories took:

| Change | Time for each, stopped at 4 s |
|---|---|
| Reduction alone | stopped, 0.9 s, stopped |
| `stale_actor` answers shrunk to an instant | stopped, 1.4 s, stopped |
| Reads of one thing taken in order | stopped, 1.1 s, 3.3 s |
| No ending an actor while a step still needs it alive | 30 ms, 14 ms, 23 ms |

The first two guesses were wrong about the cause. The search placed a destroy too early, and found out only
after trying every order of what lay between. Ordering the reads stayed because it matters at four times the
churn: with it two of three such histories finish within 4 s, and without it none. So there are histories that
the search cannot decide, far beyond any workload here. After a minute it reports that key as inconclusive,
which fails the run.

A history of 64.9 million operations on 4 million keys takes 11.5 s. The records are 4.2 GB, and the process
that generated and checked them peaked at 9 GB.

## Checking the checker

- Each rule has a doctored record that breaks it, most of them beside the nearest one that does not.
- The counter check and the reduced register each agreed with Porcupine on a plain, unreduced model over
  200,000 small disturbed histories, of which about a fifth were illegal.
- 350,000 keys' histories from a correct model, with overlaps, failures, skewed clocks, a cut and a loss, raise no
  alarm. At first one did: a move that timed out may have taken the actor to a datacenter that was then lost, and
  from there any other may rehome it.

## Where the doubt goes to Berth

- Any operation that can create may have created any actor born while it ran, or at any time after it failed.
- After an excused loss of state, the counter starts from wherever it is first seen.
- A failed write with no pin may count once for each of its key's actors.
- A cut-off datacenter is held to an actor only if the record shows that it knew the actor was its own. A destroy
  or move that ended in "maybe" excuses its key's failures in every later cut.
- A routine lookup's home is not checked, only its ID.

```sh
go test ./internal/ops/check -run 'Crowds' -v
go test ./internal/ops/check -run 'Agrees' -v -rapid.checks=20000
BERTH_SOAK=1 go test ./internal/ops/check -run 'Correct'
go test ./internal/ops/check -run '^$' -bench Peak -benchtime 1x
```

## A second review

The join that withdraws a guessed loss was reviewed by someone who had not written it, on 17 doctored records and 60,000 random ones. It passed nothing that the first checker rejected,
but two doubled writes could hide behind it, so it now needs a write that may have been answered from an old receipt.
One gap is known and left: an answered write that overlaps a loss of state can excuse one extra count at any later time in that epoch.
