# Finding and stopping a caller
<!-- topic: Exposing it, and operating it -->

A security review found that an operator could neither see whose load a node had, nor stop it, short of withdrawing a key on every node.
It also found that a host could fail half of another tenant's calls with 8 KB/s. [The limits](../docs/operations/limits.md) describe the result.

## Suspending a namespace

A suspension and the revoked subjects are fields of the namespace's record, so they are decided, spread and caught up on by code that existed.
The question was where to enforce them. We compared two places on paper, and built only the second.

- **In each gateway, home and host.** The home would stop ringing alarms and waking actors, and the host would stop running them. That needs the record in every shard and a change to both SDKs,
  and it trusts the host, which may be the attacker.
- **Where tokens are checked.** A node refuses the namespace's tokens, and closes what they have opened, by the sweep that already ends expired tokens. That includes its hosts' connections.
  To the protocol this is the loss of every host, which the simulator already covers: acknowledged writes are durable, and alarms wait in their index.

The price is that calls under way end as `maybe`, and that a destroy hook cannot run during a suspension.
In `TestAnOperatorFindsAndStopsACaller`, on a busy machine, all five datacenters had refused and closed everything 0.3 s after a revocation, and 0.7 s after a suspension. The sweep runs once a second.

A node serves before shard 0 has told it of the namespaces, so that no shard waits for another. A restart would therefore have let a revoked subject back in.
Refusing all requests until shard 0 answers would have ended that independence. So each node saves the records that stop somebody in a file beside its store.

## A rate for each subject

- **A map of subjects** grows with whatever a tenant's backend signs.
- **A count-min sketch** has a fixed size, but a collision refuses an innocent subject, and it cannot name the busiest.
- **A small set-associative table for each namespace,** which evicts whoever has used the least of its rate. An eviction can only forgive, and whoever floods stays in the table. The same entries count requests for `berth namespace top`.

We built the third. `TestAFloodingSubjectIsHeldToItsRateAmongAnyNumberOfOthers` holds one subject to its rate among 100,000 others.

One limit for all subjects has no safe default: 500 a second is generous for a browser, and would break a backend. So there are two, and only that for narrowed tokens has a default.
`BenchmarkAdmit` takes 56 ns for a token with no subject, and 204 ns with one, on a very busy machine. An operation costs over 100 µs in all, so a subject adds about 0.15%.
Requests by namespace are counted under the lock that each gateway holds already. Subjects are not in the metrics, because callers choose their names.

## Small frames that cost a leader much

| A host sends | The leader did | Now |
|---|---|---|
| `gone`, and then an empty heartbeat | Stored a new session with all of the connection's methods, at every shard. | `gone` is final for a connection. |
| Heartbeats without pause | Measured all of its methods, and answered, at every shard. | 8 a second for each connection, and the size is remembered. |
| A new connection, or a heartbeat after its lease has lapsed | Stored a new session. | Charged to the namespace's budget for sessions. |
| A new method | Counted, sorted and hashed the whole catalog. | The count is kept up to date, and the rest is charged. |
| `gone`, or nothing for 3 s | Visited every awake actor of the shard. After a lapse, every gateway searched its requests. | A session lists its own actors, and gateways hear only of one that has had any. |
| The end of a connection | Every gateway sorted and visited its requests. | Once in each 20 ms tick, for all hosts together. |
| `Load` or `Recall`, again and again | Read and sent up to a page or a value each time. | What has been sent before is charged to a budget for reads. |
| Any frame about an actor that is not awake | Read the store. | Charged to a third budget. |

We considered charging the measured time of each frame. But on a busy machine that would charge an honest host for a pause of the node, and cost it its lease. So costs are counted in bytes, in pure code,
and nothing that a healthy host needs in order to keep running is charged at all.

The node had two cores, and the victim wrote 100 times a second for 10 s. Each row is one run before and one after, on a machine whose load was 370 to 490.
The victim alone had a p99 of 228 ms in one run and 10 ms in the next, so trust the failures and the CPU more than the latency. An idle node used 0.16 to 0.18 cores.

| Attack, with 6,000 methods | Victim's calls that failed | p50, ms | p99, ms | Node's cores |
|---|---|---|---|---|
| Alternating heartbeats | 560, then 0 | 70, then 3.8 | 8,289, then 16 | 1.15, then 0.19 |
| 20 connections a second, each saying `gone` | 0, then 0 | 21, then 3.8 | 188, then 114 | 0.74, then 0.29 |
| 10,000 heartbeats a second | 0, then 0 | 8.4, then 5.0 | 59, then 41 | 0.68, then 0.24 |

The second attack spends its namespace's reserve in its first half second, and the victim feels that. A smaller reserve would slow the start of a fleet of thousands of hosts.

Two costs remain uncharged. Every `Renew` lists each versioned actor name, up to 1 MiB. And an actor that is stopped and called again has its whole state loaded each time, at the loader's pace.
