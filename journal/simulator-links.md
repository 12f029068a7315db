# What the simulator could not see
<!-- topic: Knowing that it is right -->

Reviews of 5f53012a found wrong answers and lost writes that 64,000 fresh seeds had missed. Each needed something that the simulator never did.

| It lacked | Now | Finds, with the fix taken out |
|---|---|---|
| Faults of a single link. A datacenter's machines could only be split in two. | `linkSeeds`: any link is cut or stalled, one way or both, several times a second, often at the frames of a wake, a stop or a move. A deposed leader goes on talking to hosts that do not hear its successor (`test/sim/links.go`). | [A deposed leader's old state](bugs/deposed-leader-state.md): 8 of 900 seeds of `TestSingleLinks` |
| A leader whose turn takes time. A deposed leader's data was frozen. | A turn can be held up while its replica follows the next leader (`test/sim/stall.go`). Leaders read through `kv.TermReader`, as on a node. `handoverSeeds` do little else. | [A held-up leader's second copy](bugs/held-up-leader.md): 2 of 700 seeds of `TestLeadersChangeAtWakes`, and 4 more have old state |
| Calls whose runs differ. A call always wrote, or never did. | `conditionSeeds`: a call writes, does nothing or fails, by the state that it finds (`test/sim/hindsight.go`). | [A call that writes after its answer](bugs/answered-call-writes-later.md): 9 of 150 seeds |
| A call made with a stale binding after a heal. An authoritative lookup corrected it first. | That lookup now follows the call (`test/sim/recovery.go: serveAmong`). | [A binding that is never corrected](bugs/stale-binding-never-corrected.md): a quarter of the seeds of `TestAQuorumServesActorsThatLeftASilentHome`, and none of 600 ordinary ones |
| Deadlines. Frames lost them. | Half of the seeds with `linkSeeds` keep them, and no handler may start after its own. | |
| Four or six datacenters on the model of the store, and time for many losses | `longSeeds` | |
| Most pairs of features | `TestMixedFeatures` draws any mixture. | [A destroy that skips its hook](bugs/destroy-skips-hook.md) on a full disk |

There are also new checks. No handler may see less than its home has saved. A destroy that is repeated under its key must spare the key's next actor. With `linkSeeds`, no inspection at any node may show less than a caller has seen, and a caller's later repeat must get the first reply.

Still missing: the TypeScript host, quotas, nodes that are added or removed, and the whole ten minutes of a kept receipt.

## Fresh seeds

| Code | Seeds of `TestMixedFeatures` | Result |
|---|---|---|
| With the fixes of leaders and calls, early on | Two runs that were stopped before they had counted their seeds, about 35 minutes of one core | One destroy skipped its hook on a full disk, which was then still open. Four surges met calls that fail in some states, which surges no longer have. |
| a818a217 | 1,000 | 2 failed, both [faults of the checkers](tests-that-failed-by-chance.md#found-since) |
| A few merges later, with those mended | 2,250 | None failed |

That is far fewer than the 50,000 that these features deserve. The ordinary seeds also found that [a late reply named no actor](bugs/late-reply-names-no-actor.md).
