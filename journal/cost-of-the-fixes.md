# What the fixes since 5f53012a cost

Each bug's page gives its own cost. This page has the one measurement of all of them together, and the costs that a user is most likely to meet.

## At a quarter of the peak

`5f53012a` and `e7a22c8d` ran `docs/measure.sh peak` alternately, three times each, on an otherwise idle machine of 32 cores. Nothing was tuned. [docs/performance.md](../docs/performance.md#what-the-fixes-for-correctness-cost) has every run.

| Median | Before | After | Outside the spread of the runs before |
|---|---|---|---|
| The worst p99 over the floor, ms | 16.4 | 16.0 | no |
| p99 of a call to an awake actor, ms | 10.5 | 12.2 | yes |
| CPU an operation, µs | 172 | 177 | no |
| Largest node, MiB | 1,165 | 1,216 | yes |
| Space amplification | 1.99 | 2.38 | yes |

We did not profile these runs, so we do not know which fixes cause the three differences. A likely part is [the record and the packet that each Save now takes](bug-spliced-state.md).
The fixes that came after `e7a22c8d` have not been timed.

## What that workload does not show

It has no fault, no browser and no typed state. None of these has been measured, beyond the limits that the code sets.

| When | Cost |
|---|---|
| A voter that may have the only copy of a write is missing | Its shards [wait for it, or for an operator](missing-voters.md#the-waits-that-it-adds). |
| An actor has lost all its state | It is [held](bug-hold-comes-too-late.md) until an operator restores or releases it, and scheduled backups [fail meanwhile](bug-empty-backup-replaces-good.md). |
| A shard has just rejoined | For 23 s a create takes [one more round trip and backoff](bug-rollback-loses-fence.md). After a loss, each call to an actor is [refused once and repeated](bug-answered-call-runs-after-loss.md) for 30 s. |
| A kind's last host has died | A destroy [waits up to 6 s](bug-pause-skips-destroy-hook.md) for a host to run its hook. |
| Work really kills hosts | It kills [seven in its first two hours](bug-innocent-quarantine.md), and not three. |
| A Go actor has typed state | Each call [decodes it once more](bug-read-erases-fields.md), and a write twice more. |
| The client is in a browser | Most errors say `"maybe"`, and each request [takes one more trip](bug-resent-request-told-no.md). A read [waits for a commit](bug-resent-read-writes-later.md), and a stream [first gets a ticket](bug-resent-stream-starts-twice.md). |
| A client sends many large calls at once | They [take turns](bug-large-calls-crowd-out-work.md), starting from 4 MiB. |
| An upgrade from `5f53012a` | The protocol and the data folder have new versions. An older folder is refused, and left untouched. |
