# The benchmark's report took a lost datacenter's actor for a survivor's

**How it showed.** Before any release. In every run of `docs/measure.sh region-loss` with a tenth of the population, 29 of the survivors' calls failed: 4 while failing over, and 25 after that. A run with another scale had none.

**How it was found.** Equal counts pointed to the schedule, which needs no cluster. Of the keys that are destroyed shortly before the loss, one has 4 and 27 calls from the survivors in those phases, of which the last two outlast the declaration.
The same schedule, with only that key's operations sent to real processes, gave 4 and 25 failures.

| Sent | Answered | For key 522305 | The answer |
|---|---|---|---|
| 39.603 s | 39.836 s | A destroy, from `us-east` | Done |
| 39.788 s | 39.920 s | A call, from `us-east` | A new actor, whose home is `us-east` |
| 40 s | | `us-east` is lost | |

**Cause.** The report ignored any call that was sent before a change had been answered, since that may tell of the time before the change. So it took the key for vacant, and so for spared.
The actor was of an ordinary kind, in the lost datacenter. Its calls rightly failed until the declaration, and the checker, which keeps its own account, rightly excused them.

**Fix.** An answer that names another actor than the destroyed one counts. A create from the lost datacenter that went unanswered leaves its key in doubt if the key was vacant.
That used to hold for every new key and for no other, so some of the survivors' actors were left out that now count.

**Test.** `TestWhoseActorAKeyHasAtALoss`.
