# Outside tests of the archive, and of what came with it
<!-- topic: Knowing that it is right -->

The archive, the heir's recovery, the standby's arrears, reads beside the leader, more shards, reused buffers, spreading and following were tried on real processes as each was merged, by a model that wrote none of their code.
The runs are those of [the audit](../audit/promises/README.md). Each had a fresh seed, and was made once.

**On the merged code, `2c65155c`, 19 of 22 runs passed.** None gave a wrong answer, crashed, or lost a write that a promise covers. The three others are below, and were not repeated.

## The merged code

Four clusters ran at once, each on six or seven cores. They made 865,985 requests, and met 680 faults.

| Passed | Scenarios |
|---|---|
| Upgrades from 0.3.0 | `upgrade 0` (forward, back and forward), `upgradespread 2`, `destroyed 2` with each standby on the other release |
| Losses | `justarrived` and `destroyed 0` with 60 shards, which had both lost writes before. `again 1`, `failover 3`, `takenback 2`, `catchup 4`, `resident 1`, `copiedlosses 1`, `blackout`, `shortuncopied` |
| Others | `short` in Go and in Python, `evacuated 0`, `following 0`, `bulk 1`, `rules` in TypeScript |

| Failed | What the record shows |
|---|---|
| `cargo 1`: Y7 | Amid power cuts 3 s apart, 112 requests that had not asked for a copy were refused as `not_replicated`. Those that were read waited for a restarted home to hear from another datacenter. The cores were not starved, so **that wait breaks Y7 as it is written.** |
| `retired 0`: D8 | One actor was told of a loss. Its only call had gone to the retiring datacenter and ended in doubt, and its generation and time are those of the datacenter that was then destroyed. So it was very likely created there, which the checker does not allow for. The checker is unchanged. |
| `stories 7`: W1 | In a cut, two sockets waited about 5 s for an echo. Their actor's handler was calling across the cut, and failed after 4.9 s. Both sockets then got their echoes. The checker is unchanged. |

The simulator passed 1,500 fresh mixed seeds there.

## What was found

| Find | Verdict |
|---|---|
| **A wrong state from the archive.** A home's disks went back by 8 s. While its actors waited for their copies, passes stored the older states as the present ones. A restore to such a time gave 7 actors a state of 31 s before, and named no gap. | Fixed in `b02ae4e9`. One later run broke P1 for one actor, and its record was deleted unread. [The likely cause](bugs/archive-wrong-once-after-old-disks.md) is a fault of the checker, which directed runs then showed. |
| **Writes that were up to 1.7 s old were lost with their home,** where Y3 allows a second. Their actors had just moved there, and were told. | [Fixed since](bugs/moved-state-delays-its-copy.md), and as old as `ca6773fd` at least. |

## While the changes were merged

Those were 49 runs, with 1,832,053 requests and 1,048 faults, and 40 passed. A cluster had four cores, often shared with a simulator or a build, at a load average of 30 to 100. So a failure of progress shows little.

| The code | Passed | Failed |
|---|---|---|
| `ca6773fd`, for what [the last check](outside-tests-of-the-takeover.md) left out | `fulldisk`, `backups`, `tenants`, `erased`, `movedbackup`, `newest`, `evacuated`, `justarrived` twice. In TypeScript `backup 4`, `fulllocks`, `imported`, `overwritten 1`, `failures`. In Python `lazysql` | `fullwake`: [known](bugs/wake-hook-needs-room.md). `short` in Python: Y7. `rules` in TypeScript: progress |
| The archive's branch | `lazysqlarchived 1`, `failoverarchived 0`, `archived 3` | `archived 0`, by the new checker's fault: it took hooks that ran after the sweep for restored writes |
| The heir's index, arrears and slow hosts (`4089fcd3`, `1fd75e3c`) | `destroyed 2`, `again 0`, `upgrade 0`, `upgradespread 1`, `catchup 1` with 60 shards, `failover 3`, `takenback 1`, `seeding 0`, `pauses 0` in TypeScript | |
| Also the archive (`65526d5c`) | `archivedloss` 0 and 2, `resident 0` | `archived 4`: **P1.** `rules` in TypeScript: progress |
| Also reads beside the leader, and the roll call (`e5f44cf5`, `0de3f7b8`) | `afresh 0`, `lazy 1`, `following 1`, `stories 3`, `upgradecargo 1`, `lazysql 3` | `cargo 1`: Y7. `destroyed 0` with 60 shards: **Y3** |
| Also the table of recent keys (`3c406980`, `b02ae4e9`) | `archived 4`, and `justarrived` three times | `justarrived` with 60 shards: **Y3** |

- **Y7.** After power cuts, 4 and 84 calls were refused as `not_replicated` while their restarted home waited to hear from another datacenter. That [was seen before](outside-tests-of-the-redesigns.md), and again on the merged code.
- **`rules` in TypeScript** had 39 and 3 probes refused with "the way to the actor's host is full". In the first a socket also closed, since its actor took no message for 20 s. It passed on the merged code, with more cores.

The simulator passed 5,300 fresh seeds of `TestMixedFeatures`: 300 on `4089fcd3`, and 2,500 each on `1fd75e3c` and `e5f44cf5`.

## How the archive is judged

Two archivers race in each datacenter, and a third of their runs are killed. `--keep` is so short that objects are removed meanwhile.
After the sweep, every actor is put back to a time amid the faults, and that is undone. It is put back to a second time by commands that are killed, and then to just after the first restore.
Each write names the one before, so one read shows the moment of a restored state. That must be no later than the time, have all that was answered before its homes' last passes began, and have been saved.
A run has about 600 passes, and puts 2,200 to 4,700 actors back. Up to 22 were named for a gap. With a fifth of the objects changed, cut short, missing or swapped, every export failed or gave the same bytes.

## Upgrades

The stored beat, the new fields of watermarks, a copy's host version and spread standbys now go through 0.3.0, forward, back and forward in `TestAClusterGoesBackAfterNewNodesHaveRestoredALostDatacenter`, which then loses that home.
That test does not notice if a number with no beat is taken for unchanged: so small a home is seeded before any scan matters. `TestAWriteFromBeforeAnUpgradeIsCopiedAfterIt` does. Its other rows were not tried against a broken build.

## Arguments that were read

| Argument | Verdict |
|---|---|
| The index of copies by home, and the inventory's sections | No hole found. After a declaration a record only moves to a section that is read later, and a stale entry only names one key too many. |
| A release that skips its pass; an inherited actor that is known to have no state | No hole found |
| Erasing the recent keys | Sound. Their extent moves in the same batch, and a scan that finds some gone reads the placements. |
| A new leader that answers a declaration early | Sound only since its node must itself have listened for 3 s, with no pause and with a majority |

## Tests that were changed

| Change | Verdict |
|---|---|
| The sweep's pace | Stricter on starvation, and **looser on what it may take from survivors:** 440 actors in 4 s while writes queue, where it was 10 in 5 s. That follows the rule that was deleted. Only runs at size can show that it is safe. |
| The heir's pace, three times | The first was looser. The last allows 45 in the first second and 130 a second later, which is stricter than the 550 before. It goes by a gateway's word that it is crowded, so a queue of writes alone no longer slows an heir. |
| A declaration at most doubles a survivor's p99 | Stricter. It was expected to fail and must now pass, and a rush of calls has taken over the known issue. |
| A simulated backup need not have an unshown write from before a failover | As strict. It must now have every count that was shown. |
| The simulator's operator declares a retired datacenter that every disk has forgotten | As strict. The fault and the required end are the same, and R4 allows the wait. |
| Following with every feature never retires a listed datacenter | Right, since the command refuses that |
| Following's check of needless moves passes over those that a list or an evacuation may have made | Needed for the new mixtures |
| A restored actor may be empty if a loss had left it so | As strict. It must have been told on no state, and have lost all its shown writes before that time. A first draft of this rule was looser, and was dropped. |
| The test of a moved actor's copy is no longer expected to fail | Its assertion is the same. |
| Three tests of elections run with either scan | Stricter |
| A prefetched record never hides a write | Moved to the reads beside the leader, with its mutants |
| The ceilings of a write's bytes | Raised on purpose, by 5 to 14%, for the recent keys |

## Not checked

- The archive in a bucket, a deleted or listed namespace in it (P7), `--written-by-version`, the loss of a whole cluster, and a restore to a time under load or in TypeScript. Only `e2e` and the package's own tests have some of those.
- The archive on the merged code, and a starved standby.
- More than 60 shards, cold disks, slow nodes and hosts, and anything on separate machines. Spreading ran only as far as the audit's load sets it off.
- The scripts of earlier bugs, real losses of power, and most of the plan's lines.
