# What the fixes since 5f53012a cost
<!-- topic: Speed -->

Each bug's page gives its own cost. This page has the measurements of all of them together, and the costs that a user is most likely to meet.

## At a quarter of the peak

`5f53012a` and `2f441f82` ran `docs/measure.sh peak` alternately, three times each, on an otherwise idle virtual machine of 32 cores. Nothing was tuned, and no run had a failure or a violation. [docs/performance.md](past-performance.md#what-the-fixes-for-correctness-cost) has every run.
A difference counts only if the median after lies outside the range before.

| Median (range) | Before | After | Outside the range before |
|---|---|---|---|
| The worst p99 over the floor, ms | 15.6 (15.1 to 17.2) | 16.0 (15.8 to 16.6) | no |
| p99 of a call to an awake actor, ms | 10.2 (9.9 to 11.0) | 12.4 (12.3 to 12.6) | yes |
| p99 of a call that wakes, ms | 10.6 (10.2 to 11.3) | 12.9 (12.9 to 13.1) | yes |
| CPU an operation, µs | 167.5 (163.0 to 176.9) | 181.8 (179.9 to 184.9) | yes, by 9% over the median |
| Largest node, MiB | 1,166 (1,158 to 1,173) | 1,199 (1,185 to 1,202) | yes |
| Space amplification | 2.00 (1.97 to 2.00) | 2.41 (2.40 to 2.42) | yes |
| Steal, s | 13 (5 to 54) | 10 (10 to 11) | no |

Every run met the target of 25 ms. Those of `2f441f82` had little steal, the time that the cores waited for physical ones, so they do not show how it does under more.
The older build took 161 to 177 µs in the earlier comparisons, so part of the 9% may be noise.
We did not profile these runs, so we do not know which fixes cause the differences. A likely part is [the record and the packet that each Save now takes](bugs/spliced-state.md).

`2f441f82` [asks for no huge pages](bugs/huge-pages-stall-nodes.md), which had once saved 12 to 15% of user time. Its 181.8 µs is close to the 181.0 of `6407f9b5`, which asked for them.
That does not show that they saved nothing: the two builds did not run alternately, `6407f9b5` had more steal, and we did not check whether the kernel granted them.
The fixes that came after `2f441f82` have not been timed.

## Earlier comparisons

`e7a22c8d`, `f194caa9` and then `6407f9b5` were compared with `5f53012a` in the same way. Their runs are the first eighteen of [fixes.jsonl](results/manual/fixes.jsonl). Bold marks a median outside the range before.

| Median | Before | `e7a22c8d` | Before | `f194caa9` | Before | `6407f9b5` |
|---|---|---|---|---|---|---|
| The worst p99 over the floor, ms | 16.4 | 16.0 | 24.1 | **16.3** | 14.5 | **18.0** |
| p99 of a call to an awake actor, ms | 10.5 | **12.2** | 11.9 | 12.3 | 9.8 | **12.9** |
| CPU an operation, µs | 172 | 177 | 176.3 | **177.0** | 163.3 | **181.0** |
| Largest node, MiB | 1,165 | **1,216** | 1,153 | **1,196** | 1,172 | **1,198** |
| Space amplification | 1.99 | **2.38** | 1.99 | **2.40** | 1.99 | **2.37** |
| Steal, s | 73 | **40** | 179 | **24** | 35 | 64 |

Steal was uneven, so we do not credit `f194caa9` with its lower worst p99.
**One run of `6407f9b5` missed the target of 25 ms**, with 31.4, under 151 s of steal. We do not know that steal was the cause: the older build had 17.1 ms under 174 s in that comparison, though 27.7 under 179 s in the one before.

## What that workload does not show

It has no fault, no browser and no typed state. Few of these have been measured, beyond the limits that the code sets.

| When | Cost |
|---|---|
| A voter that may have the only copy of a write is missing | Its shards [wait for it, or for an operator](missing-voters.md#the-waits-that-it-adds). |
| An actor has lost all its state | It is [held](bugs/hold-comes-too-late.md) until an operator restores or releases it, and scheduled backups [fail meanwhile](bugs/empty-backup-replaces-good.md). |
| A shard has just rejoined | For 23 s a create takes [one more round trip and backoff](bugs/rollback-loses-fence.md). After a loss, each call to an actor is [refused once and repeated](bugs/answered-call-runs-after-loss.md) for 30 s. |
| A kind's last host has died | A destroy [waits up to 6 s](bugs/pause-skips-destroy-hook.md) for a host to run its hook. |
| Work really kills hosts | It kills [seven in its first two hours](bugs/innocent-quarantine.md), and not three. |
| A Go actor has typed state | Each call [decodes it once more](bugs/read-erases-fields.md), and a write twice more. |
| The client is in a browser | Most errors say `"maybe"`, and each request [takes one more trip](bugs/resent-request-told-no.md). A read [waits for a commit](bugs/resent-read-writes-later.md), and a stream [first gets a ticket](bugs/resent-stream-starts-twice.md). |
| A Node.js client opens a stream, or calls over HTTP | It [takes one more request](bugs/remembered-id-fails-call.md), which counts towards rate limits. With `create: false`, away from the home, that needs a majority. |
| An actor and its client close a socket at once | The client's close [is not confirmed](bugs/actors-close-passes-for-echo.md), even if nothing was skipped. |
| Two backups have one name | The second [waits for the first](bugs/older-backup-replaces-newer.md). |
| A node is overloaded over HTTP | It serves [about 5% fewer calls of 30 KB](bugs/slow-uploads-look-like-overload.md). |
| A client sends many large calls at once | They [take turns](bugs/large-calls-crowd-out-work.md), starting from 4 MiB at the client and 1 MiB at a gateway. |
| An actor with an alarm is being written to | Each alarm, and the calls behind it, [wait for up to two commits](bugs/unsaved-alarm-rings.md). |
| A backup or a move | [One more local commit](bugs/thawed-disk-passes-for-newer.md) for each shard of a backup and each page of a move. A backup takes [two more reads and about 10 bytes](bugs/clocks-order-backups.md) for each actor. |
| A restore of several files | It first [reads them once more for each 500,000 actors](bugs/backup-ranked-by-start.md), in some 100 MB of memory. |
| A datacenter has no leader at all | Its nodes [refuse tenants after 5 s](bugs/nodes-make-each-other-current.md), unless they reach leaders in a majority of the datacenters. So does one with [two silent nodes and no leader of shard 0](bugs/minority-misses-revocation.md), which does not count towards that majority. |
| Every disk in reach takes over about 1.3 s to sync | Nodes [refuse tenants](bugs/thawed-leader-passes-for-leader.md) with `unavailable`: 10% of lookups at 1.4 s, 38% at 2 s, and 85% at 2.8 s, when the host was lost too. Before, they refused none. |
| A node starts, or has been out of touch | Each of its neighbours [sends it every namespace's record](bugs/restart-revives-suspension.md). |
| Always | Each node's question to shard 0, once a second, [takes a commit](bugs/thawed-leader-passes-for-leader.md). Every 2 s each node sends [one small question to each other datacenter](bugs/full-datacenter-misses-revocation.md). |
| A kind has a hook for destroys | Its actors [cannot be destroyed while the namespace is suspended](bugs/suspension-skips-destroy-hook.md). If it has no host, a destroy [waits until 3 s after the leader's last pause](bugs/paused-leader-misses-restarted-host.md) or [the namespace's last reinstatement](bugs/reinstate-skips-destroy-hook.md), and [until its node has been current for 3 s](bugs/stale-node-skips-destroy-hook.md). |
| A shard has no voter that vouches | The removal of a node [does not finish](bugs/spare-removes-a-voter.md) meanwhile. |
| A proxy serves plain HTTP and drops `Content-Length: 0` | A call through `fetch` that returns nothing [fails with `"maybe"`](bugs/cut-headers-pass-for-reply.md). |
| An upgrade from `5f53012a` | The protocol and the data folder have new versions. An older folder is refused, and left untouched. |
