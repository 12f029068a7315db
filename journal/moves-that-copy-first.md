# Moves that copy first
<!-- topic: The standby copy -->

A move stopped its actor and then sent the state, at 64 MiB a second. That is 2 s at the usual quota, and 16 s for a gigabyte, which fails every call meanwhile. An evacuation moves actors that nobody asked to have moved, so it cannot do that.

## Which copy

The design had the move make its target a holder of the standby's copy, catch that up, and stop the actor for the last delta. One mechanism would then serve everything. Reading the code showed what that needs:

| | A holder's copy | A move's own pages |
|---|---|---|
| With the standby off | There is no sender, and holders erase what they get. | The same. |
| Becoming the state that runs | It lies under a number from 2^63 up. Either every reader of a state learns a second way to name one, or it is rewritten while the actor waits. | The binding names it, as before. |
| What it lacks | Connections, posts, the history, and brief receipts, which may be in any slot. Small entries lie in its record. | Nothing. |
| Catching up after an election | It goes on from the lists of keys. | It starts again. |

The second took under 300 lines and no new frame, so it was built. Starting again after an election is its price.

## How

The first round reads the state page by page with no snapshot, while a *watch* in the table of states lists every key that anyone writes. Each later round sends the present values of the listed keys.
Once under 1 MiB is listed, or after eight rounds, the actor stops. The last round has those keys and the home's own few entries, and the rest is the ordinary move.

- **Pages now share keys.** A round begins only once the last is durable at the target, and the target writes no page twice. It used to write duplicates, which did no harm while no two shared a key. So this waits for the cluster's version.
- **The copy must be named before the actor's last generation is known,** since the name is the next home's first generation. It is taken 16,384 ahead, and the move fails as retryable if the actor wakes more often than that.
  The name is saved before a page leaves. Without that, a new leader's move took the same name, the target took its pages for duplicates, and a deleted entry came back.
- **The target adds up the pages to get the actor's size,** so the last page says how much too much that is.
- **A destroy ends the copy.** It would otherwise wait for minutes behind a move that it makes pointless.
- **The move outlasts its request.** A caller whose time is nearly up is told how far it has come, with `"maybe"`, and `berth actor move` asks again.

## The second copy

The first real run showed a pause of a quarter of a second, and then no answer to a replicated call for 24 s. The next home was sending the whole state to its standby, as after any move.
Yet the former home keeps those very entries, under the revision that they had there. Its record now says which arrival they became, so it takes the next home's deltas.
If it is that home's standby, nothing is sent whole at all. Otherwise it serves as the detour until the standby has the state.

## Figures

An `archive` of 1,030 MiB in entries of 4 KiB was moved twice, with one caller writing 16 KiB after another. Three datacenters of one node shared four cores of a busy machine, and each figure is from one run.

| | The move took | The slowest write, with its round trip |
|---|---|---|
| To us-west | 23.7 s | 0.26 s |
| From there to eu-west | 23.6 s | 0.32 s |
| The same, with every write replicated | 23.7 s | 0.46 s |

In that last run the first move began 8 s after the gigabyte had been written, and two replicated writes failed before the actor had stopped. Its standby was still behind, and [was being sent the whole gigabyte](bugs/backlog-went-whole.md).
