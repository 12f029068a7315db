# A deposed leader gave a host old state

**How it showed.** A leader was cut off from its peers, while one host did not hear its successor. The actor took a write through the successor, and its host left.
Both leaders then placed the next generation on that one host, the old leader only in memory. A gateway sent the host a call, the host sent its `Load` to the old leader, and that answered from its old store.
Reads were stale, and the next write overwrote an acknowledged one for good. A cluster did so in 10 tries of 10.

**The cause.** `onLoad` assumed that a generation is durable if a host speaks of it. But the host may have heard of it from another leader, by way of a gateway.

**The fix.** A generation is `unplaced` until this leader's own placement of it has committed, or was durable in advance as a reservation.
`Home.current`, through which every `Load`, `Recall`, `Save`, `Stopped` and `Trial` passes, ignores a host that speaks of such a generation.

Every other frame that a leader sends was checked for the same mistake:

| Frames | What they rest on |
|---|---|
| The first `State`, a route, a `Ring` | The placement is durable (`OncePlaced`). |
| `Lease` | The session is durable, and the lease runs from the last commit. |
| `Saved`, riders, posts, `Order`, `Copied`, the end of a change | All earlier writes are durable. A deposed leader's `EVICT` can end only a generation that its host has yet to load, since a host that has heard the successor ignores it. |
| `Copy` | The generation that names the copy is durable. |
| A lookup's answer, a listing, the feed | Durable records, which may be old. |
| An inspection, an inquest, a restore's verdicts, a vote on a read, a survey, the answer to a `Follow`, a backup | A commit proves the lead. |
| A candidate, a backlog, the echo of a `Trial`, a request for a `Witness` | They promise nothing. |

One more was found: the refusal to add or remove a node left at once, perhaps from a deposed leader that lacked the last change. It now waits for a proof of the lead.

**Tests.** `TestADeposedLeaderGivesNoHostOldState` and `TestCountsHoldWhileHostsLoseSingleNodes` in `internal/shard`, and `TestAWriteOutlivesALeaderThatIsCutOff` in the soak of `e2e`.
The mutant is `home_answers_for_a_generation_that_is_only_in_memory`.

**The cost.** None that a caller can see: no host hears of a generation from its own leader before the commit.

A second reader found that this fix changed no existing test but to remove its mark.
The refusal of a Save is now durable before its `EVICT` leaves, so a deposed leader sends none: see [the gaps in refusals](refused-save-gaps.md).
