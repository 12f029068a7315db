# Holding the cluster to its promises
<!-- topic: Knowing that it is right -->

[PROMISES.md](../audit/promises/PROMISES.md) has the 96 promises of the product's description and of its documents at `5f53012a`. It was listed, and [the audit](../audit/promises/README.md) was written, by people who wrote none of Berth.
`audit/promises/run-all` repeats it. Each run is recorded here.

## At `5f53012a`

`SEED=145160`, six clusters at once, on 32 cores that other work kept at a load average of 104 to 267. 40 of 72 runs passed: [each run](results/promises-5f53012a.txt). In those and 70 earlier runs, 27 promises broke.
Two results have no proven cause. After a false vouch, `vouch 4` broke A1 once. At a load average of 223 the TypeScript client answered four calls after 11.8 s; the same seed passed on a quiet machine.

## Scenarios for the known bugs

Most of the bugs that reviews found at `5f53012a` needed a request or a fault that the audit lacked. Fifteen scenarios were added, and five items, which are marked in the list.
Each was run on `5f53012a`, and then on the fixes as they landed (from `dac7aa6d` to `62f91a2a`). The load average was 43 to 270, on 32 cores. Each cell is one run, with the number of violations.

| Scenario | Bug | At `5f53012a` | After the fixes |
|---|---|---|---|
| `locks` | `answered-call-writes-later` | E13 149 | passes |
| `flushes` | `inner-call-wrong-receipt` | H6 29 | passes |
| `deposed` | `deposed-leader-state` | D1 5 | passes |
| `onedisk 0` | `one-bad-disk` | D2 213, D3 304, D8 309 | passes |
| `twin 1` | `replaced-machine-returns` | A1 4, D1 5, D2 59, D9 8, K1 1, X8 1 | passes |
| `twin 0` | the same | R9 12 | not run |
| `oldepoch` | `old-epoch-wins` | D2 267, B7 231 | passes |
| `refused4` | `refused-declaration-destroys` | L4 4, D2 65, A3 33, X7 3 | passes |
| `refused3` | the same | L1 1, D2 152, K4 11 | passes |
| `unheld 0` | `read-blocks-restore`, `empty-backup-replaces-good` | B2 117, B7 229, B8 1 | passes |
| `longkeys 0` | `batch-too-large` | R9 7, S8 4, R8 8,006 | passes |
| `hostile` | `connect-answer-panics` | R9 7, S3 2 | passes |
| `fulldisk` | `dropped-save-hangs` | R11 41 | passes |
| `hangs` | `hung-handlers` | R9 10 | **R9 10**, before any fix for it |
| `overload` | `overload-not-refused` | E12 74, at a load average of 125 | passes, at 91, with no fix: so it depends on the machine |
| `latewrites` | none | passes | passes in TypeScript |

Two scenarios first missed their bugs. `deposed` needs one shard, little load, and a host that does not reach nodes through the wires that are cut. `longkeys` needs the Go client, since 12,000 HTTP connections take longer to open than a cut takes to be noticed.

### What the runs on the fixes found

At `48d0b369`, each once:

- **K6,** in `locks` with TypeScript, seed 132214320. A get-or-create waited in a paused node, and the client repeated it through another, with success. The actor was destroyed, the node thawed, and the key had an actor again. [Fixed](bugs/late-attempt-creates.md).
- **W5,** in the other audit's `late-disk`, seed 935072818. A socket was opened after `dc vouch --off`. The missing disk returned and showed a loss, so the shard rejoined, and closed that socket with 1012.
  Its actor had lost nothing, and was not told. Its close hook never ran, and it still listed the connection two minutes later. [Fixed](bugs/late-loss-skips-close-hook.md).
- **D4 and X6,** in `vouch 4`, seed 132552004, after a false vouch. An actor that had moved away ran again in its old home. One write there was never reported as lost, and that copy's generation was above the true one's, which is what X6 saw.
- An alarm of a busy actor was over 2 s late, in the other audit's `power-cut-of-4`, seed 866843569, at a load average of 147. The cause is not known.

The audits made four mistakes of their own, in new rules and scenarios. One forbade reads under a lease from before the fault, and one did not know the error that TypeScript gives for `NaN`.
One started a second copy of a running node to see it refuse an address. One demanded service in a cut of a node that a busy machine had kept down for about 3 s.

## At `bf51e61c`, with the fixes

Someone who wrote none of the fixes ran the plan with `SEED=154364`, six clusters at once, at `becb1aea`, which differs from `bf51e61c` only in the audits and this page. Other tests shared the 32 cores, and each run met a load average of 167 to 461.
Time ran out after 81 of the 98 lines, which include every scenario. 55 of those passed, with 2,814,233 requests, 1,917,180 runs of handlers and 1,674 faults.
There are [each run and the lines that did not run](results/promises-bf51e61c.txt), and [the verdict for each promise](results/promises-bf51e61c-verdicts.txt).

| Verdict | Promises |
|---|---|
| Held, 60 | K2, K3, K5 to K7, K9, A2, A4, X9, D1 to D3, D5, D7 to D9, D11, E1, E2, E5 to E9, E11, E13, C3, C4, R5, L1, L3, L4, B1 to B8, T1 to T4, W1, W2, W4, W6, H2, H3, H6, S1 to S9 |
| Held but for a false vouch, or a handler that had its turn before a pause, 12 | K1, K4, K8, A1, A3, X2 to X8 |
| [Given up in part](#what-the-fixes-gave-up), and otherwise held, 5 | D6, R2, R4, H1, H4 |
| Broken, 24 | The next table has them. D4, C1, C2, R3 and L2 are also given up in part. |

| Broken | In | By |
|---|---|---|
| D4, and so D10 | `vouch 5`, `6`, `7` | [`unwitnessed-rollback`](bugs/unwitnessed-rollback.md): all disks went back in a cut, and all processes died. |
| D4 | `losses 1` | Two writes, each acknowledged within 40 ms of the death of every node and host, after which one disk went back and one was emptied. That fits the same bug, if the third disk did not have them yet. |
| D4 | `vouch 4` | A false vouch, for the second time. An actor that had moved away ran in its old home too. That copy's writes were dropped at the heal, and the true copy was not told. |
| E4, W3, W5, and so X1 | `blinks` | [`pause-counts-as-overrun`](bugs/pause-counts-as-overrun.md) |
| H5 | `mayhem`, `pauses`, `flushes`, `hostkills` | [`two-kills-cost-a-quarantine`](bugs/two-kills-cost-a-quarantine.md), which this run found. Pauses cause it too. |
| R9 | `hangs` | [`hung-handlers`](bugs/hung-handlers.md) |
| E12 | `overload` | [`overload-not-refused`](bugs/overload-not-refused.md) |
| R11 | `fulldisk` | One create was refused as `disk_full` with `"maybe"`, and not `"no"`, just after a rolling restart. Nothing was created. An earlier attempt was probably in doubt. |
| C1, C2, C5, C6, R1, R3, R6, R7, R8, E3, W3 | `faults`, `cut`, `cutrestart`, `mayhem`, `onedisk 2`, `latedisk 1`, `vouch 5` | Refusals as `overloaded`, some slow answers, and ten sockets closed with 1012, at a load average of 330 to 461. Bounds on time are not promised on a starved machine, so this run neither confirms nor refutes them. |
| E3, E10, D12, R10, L2, and more of the row above | Eight of the nine runs with TypeScript | Calls through the SDK took up to 14 s. D12 failed only by slow probes. |

**The cause of that last row is not proven.** All calls of the TypeScript client pass through one process of the audit, and E3 and E10 count from before it. In `lose1`, only those calls were slow, and plain HTTP had a median of under 0.1 s.
One repeat of that seed passed, at a load average of up to 241. That suggests a starved process, but at `5f53012a` only `mayhem` failed so, at up to 223. A slower client is not ruled out.

**"Held" means in these runs.** The README's known issues break D12, T1, S3, S5, S8 and others, in ways that no scenario here tries. The bounds on time still need a run on a quiet machine.

## At `7ce45c89`, with the later fixes

Someone who wrote none of the fixes ran the whole plan with `SEED=165815`, seven clusters at once, at `3d439297`, which differs from `7ce45c89` only in the audit. It took 25 minutes.
76 of the 105 runs passed, with 3,627,579 requests, 2,502,763 runs of handlers and 2,146 faults. There are [each run, with its seed](results/promises-7ce45c89.txt), and [the verdict for each promise](results/promises-7ce45c89-verdicts.txt).

**The machine was starved again.** Little else ran on its 32 cores, but its hypervisor took 7 to 58% of their time, and 36% on average. Each run met a load average of 150 to 332. So a bound on time that held did so under strain, and one that failed has no fair verdict.

| Verdict | Promises |
|---|---|
| Held, 64 | K2, K3, K5 to K7, A2, A4, X2, X8, X9, D1 to D3, D5, D7 to D9, D11, E1, E2, E4 to E9, E11, E13, C3, C4, R1, R5 to R7, R10, L1, L4, B1 to B9, T1, T3, T4, W4 to W6, H2, H3, H6, S1 to S9 |
| Held but for a false vouch, or a handler that had its turn before a pause, 9 | K1, K4, K8, A1, A3, X4 to X7 |
| [Given up in part](#what-the-fixes-gave-up), and otherwise held, 6 | D6, C1, C2, L2, H1, H4 |
| Broken, 23 | The next table has them. D4, R2, R3 and R4 are also given up in part. |

| Broken | In | By |
|---|---|---|
| D4, and so D10 | `vouch 5`, `6`, `7` | [`unwitnessed-rollback`](bugs/unwitnessed-rollback.md). No other run lost a write untold. |
| H5 | `hostkills` | [`two-kills-cost-a-quarantine`](bugs/two-kills-cost-a-quarantine.md) |
| R11 | `fulldisk`, `fulllocks` | Eight refusals as `disk_full` said `"maybe"`, during or just after a fault. Berth did that when an earlier attempt was in doubt, as E2 requires. That is less than R11 promises, and has since been fixed in part: [`full-disk-leaves-doubt`](bugs/full-disk-leaves-doubt.md). |
| E12 | `overload` | 1,350 calls were refused as `overloaded`, but 383 timed out in doubt, and 58 of a burst were refused. The actor's rate had fallen from 85 to about 45 calls a second, which suggests the machine. **So this run does not confirm [the fix](bugs/overload-not-refused.md).** |
| X3, and so X1 | `pauses 0` | One handler started 26 ms after its host thawed, and 83 ms after its successor. It saved nothing. It probably [had its turn before the pause](#what-cannot-hold-in-full), but the audit dates a turn by its deadline, which a pause now moves. Not proven. |
| W1, W3 | `unheld 2` and `pauses`, with TypeScript | Eight sockets waited 45 s for an echo, and eleven were closed with 1012. No message was skipped or doubled. In `pauses` one message waited 29 s to be repeated, amid faults, though other sockets of its actor were served for part of that time. The cause is not proven. |
| R2, R3, R4, R8, R9, L3, T2 | `second`, `latedisk 1` and `5`, `rewind 0`, `unheld 1` and `2`, `backup 3` and `4`, `zombie 1`, `hangs` | Refusals as `overloaded`, and two alarms that were 3.3 s late, at a load average of 266 to 331. |
| E3, E10, K9, C5, C6, D12, W2, and more of R8 and R9 | Twelve runs with TypeScript | Slow calls through the audit's bridge. K9 failed by seven keys whose requests left the bridge after the last sweep had begun. D12 and W2 failed only by slow probes. |

**The slow TypeScript calls are mostly the audit's own.** The bridge now logs when its event loop lags, and when the client had each slow call. The loop stood still for up to 6 s at a time, and requests waited up to 38 s before the client was given them.
In `mayhem` the 3,095 slow calls waited a median of 20 s for the bridge, and 1.7 s in the client. The client itself took up to 16.3 s, but in no run did its longest call pass 10 s by a second more than the longest lag. Earlier runs with TypeScript, at load averages of 44 to 92, had no call over 10 s in the client.

**The two writes that `losses 1` lost at `bf51e61c`** did not recur in the four runs of `losses`, so their cause stays unproven.

**`restore from` gave up on one actor after 30 s,** in `unheld 2` and in an earlier run of `afresh 3`, while the load went on changing actors. It said so, and a repeat succeeded.

**At `0abc5425`,** with the fixes of `rollback-loses-fence` and `resent-stream-starts-twice`, the five lines of `lostfences` and `browser` were run with `SEED=215494`, at a load average of up to 108. K6 and W6 held. Only `browser 1` failed, with E4 12 times.
**At `87095308`,** with [the fix of that](bugs/resent-stream-loses-parts.md), `browser 1` and `lostfences 1` passed with `SEED=216453`, at up to 128.

### What was added

`fulllocks`, `revoked` and `afresh` are new, with the item B9. `hangs` has 4,000 hung handlers and pauses of hosts, and `latewrites` has late sends.

- With a host that ignores an earlier generation's notice of fences, `fulllocks` broke E13 95 times. With the real hosts it never did.
- At `5dac0c51`, `revoked` broke S5: a datacenter that thawed sent a revoked subject's socket a broadcast from 6 s after the revocation. At `7ce45c89` it passes.
- The other audit kept `hostLag`, which excused an untold loss of the last 200 ms when several disks failed. It has [since gone](bugs/unwitnessed-rollback.md). No excuse for a fixed bug was found.

## At `1471becb`: the failures again

The lines that had failed were run again with fresh seeds, one or two clusters at once, beside other work, at load averages of 48 to 178: [each run](results/promises-1471becb.txt). `overload` was left out.
21 of 25 passed, including every line that had failed by a bound on time. `hostkills` broke H5 and `fulllocks` R11, in both SDKs and as before. `vouch 5`, `6` and `7` were run at `16d8ce82`, and broke D4 as before.

| What had failed | Cause |
|---|---|
| `restore from` gave up on an actor | A bug: [`destroy-blocks-restore`](bugs/destroy-blocks-restore.md). The run of `afresh 3` left no record, so only that of `unheld 2` is proven. |
| W1 and W3, in `unheld 2` | Other actors stayed held for over a minute because of that bug. A relay to one waits for its 5 s, and the sockets' actors ran such relays almost back to back. |
| W1, in `pauses` | Nothing was lost. The message's first run was not saved, and its actor changed hosts three times in the next 29 s, amid pauses and refusals for overload. The socket stayed open, so its gateway had word of some message every 20 s. Probably it was repeating ones that had been handled: the record cannot show that. |
| X3, in `pauses 0` | The call was next in the queue of an actor whose last handler had started 13 ms before the pause. That fits a turn given before the pause, and the record cannot prove it. The audit's host now takes pauses out of a turn's date. |
| T2, in `backup 4` | The machine. In those seconds, with no fault, a plain write in that datacenter took a median of 1.2 s, and up to 3.2 s. One of the two alarms also waited for a reschedule and a wake. |
| Slow calls in TypeScript | The audit. Its one bridge needed 28% of a core, and at a load average of 320 a thread got about 6%. In these runs it lagged by 0.33 s at most. Each datacenter now has a bridge of its own. |

**What was added.**

- `failures` checks parts of D9, E8, H1, H2, T3, T4 and W4 that nothing did: panics, overruns, hooks that fail, a cycle across datacenters, and a destroy that is repeated with no pin. It passes in both SDKs.
- `unheld` keeps trying to destroy held actors, and no longer repeats a failed restore in silence. At `1471becb` it broke B2, B3, B6 and W3. With the fix all three variants pass.
- X3 also fails if the superseded handler's request was first sent during the pause. With a host that does not check its lease, `pauses` broke X3 841 times. With the real host it passes. The new dating was checked independently.

## At `11cb0d3f`: the whole plan again

Someone who wrote none of Berth or its fixes ran the whole plan with `SEED=176076`, four clusters at once. It took 36 minutes.
101 of the 107 runs passed, with 3,390,144 requests, 2,426,935 runs of handlers and 2,180 faults. There are [each run, with its seed](results/promises-11cb0d3f.txt), and [the verdict for each promise](results/promises-11cb0d3f-verdicts.txt).

The load average was 38 to 143 on 32 cores, and 72 on average, partly from simulations at the lowest priority. The hypervisor took 1% of the time, and 12% at most. No failure is put down to load, and `overload` passed, as did every other bound on time but the one below.
`afresh 0`, `locks 0` and `twin 0` first could not start, since another cluster had taken one of their ports. They were started again with the same seeds.

| Verdict | Promises |
|---|---|
| Held, 76 | K3, K5 to K7, K9, A2, X1, X2, X6, X9, D1 to D3, D5, D7 to D9, D11, D12, E1 to E13, C4 to C6, R1, R5 to R10, L1, L3, L4, B1 to B9, T1 to T4, W1 to W6, H2, H3, H6, S1 to S9 |
| Held but for a false vouch, or one handler that had its turn before a pause, 7 | K4, A3, X3 to X5, X7, X8 |
| [Given up in part](#what-the-fixes-gave-up), and otherwise held, 9 | D6, C1, C2, R2 to R4, L2, H1, H4 |
| Broken, 10 | The next table has them. D4 is also given up in part. |

| Broken | In | By |
|---|---|---|
| D4, and so D10 | `vouch 5`, `6`, `7` | [`unwitnessed-rollback`](bugs/unwitnessed-rollback.md). The writes were acknowledged in a cut, and then all of the home's processes died and all its disks went back. No other run lost a write untold. |
| H5 | `hostkills`, with TypeScript | [`two-kills-cost-a-quarantine`](bugs/two-kills-cost-a-quarantine.md). Two hosts were killed 1.2 s apart, each while it ran the same call. |
| R11 | `fulllocks`, with TypeScript | A new bug, since fixed: [`create-fence-outlasts-full-disk`](bugs/create-fence-outlasts-full-disk.md). |
| K1, K8, A1, and so K2, A4, C3 | `vouch 4` | A false vouch, which the audit failed to note as one. See below. |

**`vouch 4` brought back actors that had been destroyed** after the disks were copied, as a false vouch does. All 13 violations are of three such actors. After their destroys they were served only in that datacenter, from the vouch until 1.1 s after the heal.
The audit means to note that as `false-vouch`, but `register` dates these by the wrong moment. One call was sent before the vouch and answered after it, and is dated by its sending. Two lives that overlap are dated by the one that was last seen first.
That may also be the A1 of `5f53012a`. The check has [since been replaced](#the-rule-for-a-false-vouch).

**The audit's latest changes were checked,** and none loosens a check. `failures` was run on one build with five bugs put in, and found each: a failed hook for waking that counts (H2), a failed alarm that is dropped (T3, T4),
a failed message that is forgotten (W4), a repeated destroy that is not recognized (E8), and a cycle that is not noticed (H1). Its checks of panics and overruns have still not been seen to fail.

**R11 was checked too loosely in this run.** A refusal for a full disk that stays in doubt had become `unavailable`, and the check went by the code alone. It now goes by the detail too. By that rule the one record that was kept has no such refusal.

**At `337d5994`,** with that fix, that check and later fixes, 22 lines were run with the same seeds: those with full disks, and some with locks, losses, restores and restarts. [All passed](results/promises-337d5994.txt), with 706,263 requests and 705 faults,
at a load average of up to 145. The other 85 were not run there.

## At `e1d440e6`: the whole plan, and six more scenarios

Someone who wrote none of Berth or its fixes ran the whole plan with `SEED=212637`, four clusters at once. It took 36 minutes, and 101 of its 107 runs passed, with 3,406,639 requests and 2,236 faults.
Eleven new lines ran beside it, and 6 of those passed. In all there were 3,570,447 requests, 2,562,783 runs of handlers and 2,369 faults.
There are [each run, with its seed](results/promises-e1d440e6.txt), and [the verdict for each promise](results/promises-e1d440e6-verdicts.txt). Other work shared the 32 cores: each run met a load average of 70 to 222, and 136 on average.

| Verdict | Promises |
|---|---|
| Held, 71 | K2, K3, K5, K7, K9, A2, A4, X2, X8, D1, D3, D5, D7 to D9, D11, D12, E1, E2, E5 to E13, C3 to C6, R1, R5 to R8, R10, L1, L3, L4, B1 to B9, T1 to T4, W1 to W5, H2, H3, H6, S1 to S9 |
| Held but for a false vouch, or a handler that had its turn before a pause, 11 | K1, K4, K8, A1, A3, X3 to X7, D2 |
| [Given up in part](#what-the-fixes-gave-up), and otherwise held, 9 | X9, D6, C1, C2, R2 to R4, L2, H1 |
| Broken, 11 | The next table has them. D4 and H4 are also given up in part. |

| Broken | In | By |
|---|---|---|
| D4, and so D10 | `vouch 5`, `6`, `7` | [`unwitnessed-rollback`](bugs/unwitnessed-rollback.md), as before |
| D4 | `twodisks 3` | The same bug, with no cut before it and the third node running. 76 writes of 14 actors, all of one shard, were acknowledged in the last 340 ms before two nodes and every host died. That is less than the time between two beats. The other five shards reported their loss. |
| K6 | `lostfences 1` | [`rollback-loses-fence`](bugs/rollback-loses-fence.md), shown here for the first time on real processes. 17 of 60 creates that were told `"no"` had an actor afterwards, and 21 with another seed. |
| W6 | `browser 1` | [`resent-stream-starts-twice`](bugs/resent-stream-starts-twice.md), 10 times |
| E4, and so X1 | `browser 1` | **Not known before.** If the first copy of a stream has finished when the browser sends the second, the page gets `parts_lost`, which is not retryable. That was so 29 times. |
| H4 | `poisonstream` | [`stream-kills-hosts`](bugs/stream-kills-hosts.md). Five openings killed five hosts, in both SDKs. |
| H5 | `hostkills`, with Go | [`two-kills-cost-a-quarantine`](bugs/two-kills-cost-a-quarantine.md). The actor's hosts were killed at intervals of 1.5 to 2.6 s. |
| R11 | `fullwake` | [`wake-hook-needs-room`](bugs/wake-hook-needs-room.md). 36 of 168 reads were refused. |
| R9 | `hangs`, with TypeScript | Two of 718 probes were refused as `overloaded`, unexecuted, because the way to their host was full. The hosts were getting about 900 calls a second that hang, at a load average of about 200. The same seed passed at 97, which suggests starved hosts and does not prove it. |
| E3 | `browser 1` | The audit's bridge, at a load average of up to 185. One answer took 11.8 s, of which 5.2 s passed before the client was given the request. |

**At `92ee9d89`,** eleven lines were run with `SEED=215066`, at a load average of up to 62: `browser 0`, `lostfences`, `oldhosts`, `backups`, `backup 1`, `vouch 4`, `locks 0` and `calm`. Only `lostfences 1` failed, with K6 17 times.

### What was added

Each scenario for a bug that has been fixed was also run with that bug put back.

| Scenario | Bug | With the bug | At `e1d440e6` |
|---|---|---|---|
| `browser 0` | `resent-read-writes-later`, `resent-request-told-no` | E13 27, E11 9 | passes |
| `lostfences 0` | `answered-call-runs-after-loss` | E13 240 | passes, in both SDKs |
| `oldhosts` | `old-hosts-skip-destroy-hook` | H2 30 | passes, in both SDKs |
| `backups` | `backups-crowd-each-other-out` | B3 7 | passes |
| The Go host uses its reply's buffer again | `host-reuses-reply-buffer` | K5 77, in `overload` | `overload` and `repeats` pass |

E13 now also covers requests that the audit repeats itself under `Berth-Attempt`. The 107 lines ran with the audit as it was before these changes.
Two drafts of `lostfences 0` missed their bug: a node that has been frozen for 6 s refuses what waited in it. A draft of `lostfences 1` passed because its creates, which came from afar, were not refused. A draft of `browser 1` did not read a stream's result.

No scenario yet has the requests or faults behind `home-destroyed` with most datacenters lost, `own-encoding-trusted`, `late-write-is-silent`, `late-send-leaves-gap` with a killed host, `hung-handlers-keep-memory`, `large-calls-crowd-out-work`,
`handshake-flood-shuts-out-newcomers`, `two-dead-nodes`, `corrupt-store-blocks-refill`, `founding-interrupted` or `ready-before-catching-up`. So "held" says nothing of those.

### The rule for a false vouch

**The checker was wrong, and not Berth.** `vouch 4` was run five more times, and all five failed by the old rules: four with A1 or K1, and two with X6.
Each such A1 and K1 needs an answer that the datacenter gave between a false vouch and the heal, and the guarantees assume that a vouch is true.

The old rule gave each contradiction one date, and noted it if that fell within the lie. So it failed some that the lie explains, and passed some that it does not, such as a healthy datacenter that forgot an actor meanwhile.
`bindings` now checks each key as if the answers that may rest on the vouch had never arrived, and excuses nothing in what is left. `TestAFalseVouchExplainsOnlyItsOwnAnswers` has twelve stories.
The old rule fails three of the four that the vouch explains. Of the eight that it does not, the old rule passes four, and misses one violation in two more.

X6 took the true copy's next generation for an earlier one, because it was lower than the second copy's. Below a generation of that copy, it now counts one as earlier only if it had already run: `TestEachCopyIsHeldToItsOwnGenerations`.
By the new rules the five records pass, as do two new runs. `vouch 5`, `6` and `7` fail just as before.

**The new rules were checked independently.** The five records fail by the old rules and pass by the new, and the old rules fail the new stories. With no false vouch, `bindings` and X6 judge as they did.
`answeredByARead` only adds cases, and listing X9 as given up excuses no violation. One gap was in both the old rule and the new: an actor could outlive for good a destroy that was acknowledged just after the heal.
A destroy needs a majority, so no vouch explains that. It now fails the run, and is a thirteenth story. All seven records still pass.

**One effect of a false vouch outlasts the heal.** An actor that had moved away ran in its old home with the generation 112,700,252. Its true copy was told of the loss, and went on with 5, 6 and 8.
A store that takes generations as fencing tokens would refuse the true copy from then on. The audit notes that under X4.

## At `c43f3b73`: the whole plan, and four more scenarios

Someone who wrote none of Berth or its fixes ran the whole plan once with `SEED=216914`, four or five clusters at once. It took 35 minutes.
112 of the 118 runs passed, with 3,555,203 requests, 2,548,502 runs of handlers and 2,365 faults. There are [each run, with its seed](results/promises-c43f3b73.txt), and [the verdict for each promise](results/promises-c43f3b73-verdicts.txt).
Other work shared the 32 cores: each run met a load average of 45 to 220, and 110 on average. No check was changed.

| Verdict | Promises |
|---|---|
| Held, 78 | K2 to K7, K9, A2, A4, X1, X2, X5, X6, D1 to D3, D5, D7 to D9, D11, D12, E1, E2, E4 to E9, E11 to E13, C3 to C6, R1, R5 to R10, L1, L3, L4, B1 to B9, T1 to T4, W1 to W6, H2, H3, H6, S1 to S9 |
| Held but for a false vouch, or a handler that had its turn before a pause, 8 | K1, K8, A1, A3, X3, X4, X7, X8 |
| [Given up in part](#what-the-fixes-gave-up), and otherwise held, 10 | X9, D6, C1, C2, R2 to R4, L2, H1, H4 |
| Broken, 6 | The next table has them. D4 is also given up in part. |

| Broken | In | By |
|---|---|---|
| D4, and so D10 | `vouch 5`, `6`, `7` | [`unwitnessed-rollback`](bugs/unwitnessed-rollback.md), as before |
| H5 | `hostkills`, with Go | [`two-kills-cost-a-quarantine`](bugs/two-kills-cost-a-quarantine.md), for two calls. One of them ran on two hosts that were killed 1.1 s apart. |
| R11 | `fullwake` | [`wake-hook-needs-room`](bugs/wake-hook-needs-room.md). 44 of 168 reads were refused. |
| E3, E10 | `mayhem`, with TypeScript | Starved bridges, by their own logs, at a load average of 147. Their event loops stood still for up to 1.8 s, and requests waited up to 3.6 s before the client was given them. Counted from then, no handler started later than 10.33 s. The longest call took 11.56 s, and none passed 10 s by more than 11 ms beyond the longest lag of a bridge at that time. It was not run again. |

K6, W6, E4 and H4 broke at `e1d440e6`, in `lostfences 1`, `browser 1` and `poisonstream`. Those lines now pass.

Four scenarios were added, and run beside the plan. They are not in the figures above. Each line ran with one seed at both commits.

| Line | Bug | At `e1d440e6` | At `c43f3b73` |
|---|---|---|---|
| `founders 0` | [`replaced-founders-refound`](bugs/replaced-founders-refound.md) | No verdict: it was stopped after 300 s. | passes |
| `founders 1` | the same | R8 6: the replacement never served | passes |
| `movedbackup 0` | [`backup-drops-moved-actor`](bugs/backup-drops-moved-actor.md) | B8 1, B2 20 | passes |
| `movedbackup 1` | the same | not run | passes |
| `destroyhooks` | [`pause-skips-destroy-hook`](bugs/pause-skips-destroy-hook.md) | H2 188 | passes |
| `subjects`, in each SDK | [`new-subject-saves-twice`](bugs/new-subject-saves-twice.md) | E11 2: 20 calls were saved twice at each change of scope | passes |

A draft of `destroyhooks` failed R8 at both commits. It required success of a repeated destroy with no pin, which the guarantees allow to be `not_found`. It now pins its destroys. A draft of `subjects` could not read the Go client's counts after a line of its log.

Someone else read the four for checks that could never fail, and found none. But `founders 0` and `movedbackup 1` have not been seen to fail. `movedbackup` also passes B8 if its backup fails for another reason, and counts as a test of B6, though it sets no hold.

**At `1d468fcb`,** with later fixes, [eleven lines](results/promises-1d468fcb.txt) were run with `SEED=218700`, at a load average of up to 97. All passed. The whole plan was not run there.

## At `7af3364f`: the whole plan, and three more scenarios

Someone who wrote none of Berth or its fixes ran the whole plan once with `SEED=223695`, three or four clusters at once. It took 47 minutes.
115 of the 125 runs passed, with 3,637,361 requests, 2,592,770 runs of handlers and 2,408 faults. There are [each run, with its seed](results/promises-7af3364f.txt), and [the verdict for each promise](results/promises-7af3364f-verdicts.txt).
The clusters shared 22 of the 32 cores with other work. Each run met a load average of 61 to 218, and 144 on average. No check was changed for these runs, and they found no new bug in Berth.

| Verdict | Promises |
|---|---|
| Held, 76 | K2, K3, K5 to K7, K9, A2 to A4, X1, X2, X5, D1 to D3, D5, D7 to D9, D11, D12, E1, E2, E4 to E9, E11 to E13, C3 to C6, R1, R5 to R7, R9, R10, L1, L3, L4, B1 to B9, T1 to T4, W1 to W6, H2, H3, H6, S1 to S9 |
| Held but for a false vouch, or a handler that had its turn before a pause, 9 | K1, K4, K8, A1, X3, X4, X6 to X8 |
| [Given up in part](#what-the-fixes-gave-up), and otherwise held, 10 | X9, D6, C1, C2, R2 to R4, L2, H1, H4 |
| Failed, 7 | The next table has them. D4 is also given up in part. |

| Failed | In | By |
|---|---|---|
| D4, and so D10 | `vouch 5`, `6`, `7` | [`unwitnessed-rollback`](bugs/unwitnessed-rollback.md). The lost writes were acknowledged in a cut, between the copy of the disks and the death of every process. |
| D4, and so D10 | `twodisks 2` | The same bug. 40 writes of 10 actors, all of one shard, were acknowledged in the last 280 ms before two nodes and every host died. The third node had been isolated just before them. |
| H5 | `hostkills`, with TypeScript | [`two-kills-cost-a-quarantine`](bugs/two-kills-cost-a-quarantine.md), for two actors. Their hosts were killed 1.2 to 1.6 s apart. |
| R11 | `fullwake` | [`wake-hook-needs-room`](bugs/wake-hook-needs-room.md). 23 of 168 reads were refused. |
| E3, E10 | `browser 0` and `1`, `afresh 1`, all with TypeScript | Probably [starved bridges](#a-starved-bridge-or-a-slow-client), at load averages of 155 to 197. |
| R8 | `oldhosts`, with Go | The scenario was wrong. A destroy timed out with `"maybe"`. A new host then started, and the hook ran 9.8 s after the request, which took effect. The scenario required success of another destroy, and got `not_found`. |

`oldhosts` now takes `not_found` for that second destroy, but only if the first was left in doubt. It still requires the hook: with `old-hosts-skip-destroy-hook` put back, it breaks H2 30 times.
Another tester checked that it is as strict as before. The one answer that it newly accepts is right after a `"maybe"`, and the hook is still required of every actor. A `not_found` for an actor that lives would contradict the final sweep (K8).
With the failed run's seed, it passed, and broke H2 30 times with the bug put back.

### A starved bridge, or a slow client?

All 1,578 answers that broke E3 came through a bridge. In `browser`, requests waited up to 20 s before the client was given them. Counted from then, no handler of the three runs started later than 10 s.
But 71 calls spent over 10.5 s in the client, and the longest 11.96 s. Some bridge's event loop was lagging for the whole of each one's time past 10 s.

**Those logs could not say why a loop lagged.** A client that kept the thread busy would have looked the same. A bridge now logs how long its thread ran in each lag, and how long it waited for a core. Given a busy loop, it ran for over 99% of the lag.
The three seeds were run again with that log, `browser 0` twice, at load averages of 140 to 199. All four runs passed, which clears none of the failures. In their lags the threads waited for a core three to five times as long as they ran.
In one, the two busiest bridges ran for about 25% of the time and waited for over 60%, so they had little to spare. That supports starvation, and does not prove it of the runs that failed. The log excuses nothing.

### Checks that might never have failed

- **`movedbackup` passed B8 on any failed backup,** and so did `unheld` and `founders`. A backup must now have written its new file beside the kept one, or have found that to be another datacenter's.
  At the end of `movedbackup`, the same command must replace the file. Those lines pass, but `founders 0` was not run again. `movedbackup` and `founders`, which set no hold in the plan, no longer count as tests of B6.
- **`movedbackup 1` can fail.** At `e1d440e6` it breaks B8 once and B2 20 times.
- **`founders 0` can fail.** At `e1d440e6` it breaks B7 238 times, and B2, B3 and B6. That run needed several minutes, near `run-all`'s limit of 420 s. A run that passes the limit counts as not made, and never as passed.

### What was added

B10 is new. These lines ran beside the plan, and are not in its figures. Each ran with one seed at `7af3364f`, and with the bug put back by its mutant.

| Line | Bug | With the bug | At `7af3364f` |
|---|---|---|---|
| `leftover` | [`leftover-copy-prevents-hold`](bugs/leftover-copy-prevents-hold.md) | B7 96, B2 44, and more | passes |
| `twolosses 0` | [`restore-frees-newer-file`](bugs/restore-frees-newer-file.md) | B10 2 | passes |
| `twolosses 1` | [`second-loss-frees-file`](bugs/second-loss-frees-file.md) | B10 1 | passes |
| `twolosses 2` | [`lost-home-frees-file`](bugs/lost-home-frees-file.md) | It was still open. | **B10 1** |
| `slowhooks` | [`pause-cuts-wake-before-destroy`](bugs/pause-cuts-wake-before-destroy.md), [`slow-inner-call-times-out`](bugs/slow-inner-call-times-out.md) | H2 12, R8 12, with Go | passes, in both SDKs |

**At `7f1bbda1`,** with the fix of `lost-home-frees-file` and others, [thirteen lines](results/promises-7f1bbda1.txt) were run with `SEED=226587`, at a load average of up to 95. They include all the new ones, and all passed. The whole plan was not run there.

## At `43acc104`: the whole plan

Someone who wrote none of Berth or its fixes ran the whole plan once with `SEED=229240`, four clusters at once and then five. It took 34 minutes.
123 of the 131 runs passed, with 3,714,430 requests, 2,684,926 runs of handlers and 2,505 faults. There are [each run, with its seed](results/promises-43acc104.txt), and [the verdict for each promise](results/promises-43acc104-verdicts.txt).
Other work shared the 32 cores: each run met a load average of 30 to 250, and 106 on average. The hypervisor took 2% of the time. No check was changed, no failed line was run again, and the runs found no new bug in Berth.

| Verdict | Promises |
|---|---|
| Held, 78 | K2, K3, K5 to K7, K9, A2, A4, X1, X2, X6, X8, D1 to D3, D5, D7 to D9, D11, D12, E1, E2, E4 to E13, C3 to C6, R1, R5 to R10, L1, L3, L4, B1 to B10, T1 to T4, W1, W3 to W6, H2, H3, H6, S1 to S9 |
| Held but for the false vouch in `vouch 4`, or one handler that had its turn before a pause, 10 | K1, K4, K8, A1, A3, X3 to X5, X7, W2 |
| [Given up in part](#what-the-fixes-gave-up), and otherwise held, 10 | X9, D6, C1, C2, R2 to R4, L2, H1, H4 |
| Failed, 5 | The next table has them. D4 is also given up in part. |

| Failed | In | By |
|---|---|---|
| D4, and so D10 | `vouch 5`, `6`, `7` | [`unwitnessed-rollback`](bugs/unwitnessed-rollback.md). Each of the 287 losses is of the cut-off datacenter, and begins with a write that was acknowledged between the copy of its disks and the death of all its processes. |
| H5 | `hostkills` in both SDKs, and `mayhem` with TypeScript | [`two-kills-cost-a-quarantine`](bugs/two-kills-cost-a-quarantine.md), for four actors. Each lost a host, and the next was killed within 170 ms of starting the call that had been waiting. In `mayhem` the first host was paused for 4.6 s, and not killed. |
| R11 | `fullwake` | [`wake-hook-needs-room`](bugs/wake-hook-needs-room.md). 37 of 168 reads were refused, all because the hook for waking had no room. |
| E3 | `browser 1` | A starved bridge of the audit, at a load average of 150. See below. |

**This time the logs show that the bridge was starved.** Three reschedules took 11.6 to 13.8 s. They waited 2.5 to 6.7 s before the client was given them, and it answered each within 10 s: in 5.7, 7.2 and 9.98 s.
In the lags of those 21 s, the bridges' threads ran for 7.4 s and waited 31.2 s for a core. None ran for over 0.2 s in one lag. In all 24 runs with TypeScript, no request spent over 10.36 s in the client, and E10 held.
That explains this failure. The earlier ones fit the same cause, but had no such log, so they stay unproven.

**"Held" means in these runs.** The README's other known issues need requests or faults that no scenario has. No scenario was added for the fixes since `7f1bbda1`, so these runs show only that those fixes broke nothing that the plan checks.

**At `f184c4ca`,** with later changes to the room for large calls and to the canvass for revocations, [eighteen lines](results/promises-f184c4ca.txt) were run with `SEED=231311`, at a load average of up to 70.
They include those with tokens, large replies and overload. All passed, with 516,630 requests and 296 faults. The whole plan was not run there.

## Scenarios for the bugs since `7af3364f`

Ten scenarios were added, in 21 lines of the plan, with the items E14, B11 and B12. Every run with no loss of data now also fails T3 if an alarm rang whose setting was never saved.
Each line was run on `7af3364f`, and all pass at `8e363428`. A cell has the violations of one run.

| Line | Bug | At `7af3364f` |
|---|---|---|
| `thawed 0`, `1` | [`thawed-disk-passes-for-newer`](bugs/thawed-disk-passes-for-newer.md) | B11 20 each |
| `newest 0` | [`backup-ranked-by-start`](bugs/backup-ranked-by-start.md) | B11 20 |
| `newest 1` | [`restore-falls-back-on-older-file`](bugs/restore-falls-back-on-older-file.md) | B11 20, B3 1 |
| `arrivals 0` | [`salvage-omits-arrival`](bugs/salvage-omits-arrival.md) | B12 42 |
| `arrivals 1` | [`abandoned-copy-goes-first`](bugs/abandoned-copy-goes-first.md) | Not run, since the bug is later. With its mutant, B11 20 and B3 1. |
| `orphans 0` | [`afresh-misses-late-orphans`](bugs/afresh-misses-late-orphans.md) | **Passes**, in three forms. The orphans were told within a second of the release. |
| `orphans 1` | [`afresh-waits-for-absent-datacenter`](bugs/afresh-waits-for-absent-datacenter.md) | B9 1, before the scenario's keys and number of shards were changed |
| `breaks` | [`cut-message-passes-for-whole`](bugs/cut-message-passes-for-whole.md), [`half-closed-stream-succeeds`](bugs/half-closed-stream-succeeds.md), [`unanswered-restore-told-no`](bugs/unanswered-restore-told-no.md), [`clean-close-hides-gap`](bugs/clean-close-hides-gap.md) | E14 50, E2 4, W2 4 |
| `breaks` | [`broken-tunnel-damages-call`](bugs/broken-tunnel-damages-call.md) | **Not shown** in 1,059 breaks. It was found about once in 3,000. |
| `minority 0`, `1`, `3` | [`minority-misses-revocation`](bugs/minority-misses-revocation.md) | S5 469, 481 and 2,384 |
| `minority 2` | [`nodes-make-each-other-current`](bugs/nodes-make-each-other-current.md) | **Passes.** Its nodes restart, where that bug's were new. |
| `unsavedalarms` | [`unsaved-alarm-rings`](bugs/unsaved-alarm-rings.md) | T3 24, in each SDK |
| `skippedhooks 0`, `1`, `2` | [`suspension-skips-destroy-hook`](bugs/suspension-skips-destroy-hook.md), [`paused-leader-misses-restarted-host`](bugs/paused-leader-misses-restarted-host.md), [`many-pauses-skip-destroy-hook`](bugs/many-pauses-skip-destroy-hook.md) | H2 12 each |
| `encodings` | [`moved-pointer-is-lost`](bugs/moved-pointer-is-lost.md), [`key-cycle-ends-host`](bugs/key-cycle-ends-host.md), [`array-subclass-is-saved`](bugs/array-subclass-is-saved.md) | D1 5, R9 19 and more in Go; D12 15 in TypeScript |
| `keys` | [`withdrawn-key-comes-back`](bugs/withdrawn-key-comes-back.md), [`token-signed-by-withdrawn-key`](bugs/token-signed-by-withdrawn-key.md), [`claim-case-saves-twice`](bugs/claim-case-saves-twice.md) | S1 39 |

**These still have no scenario:** `clocks-order-backups`, which needs wrong clocks; `cut-headers-pass-for-reply` and `console-takes-cut-answer`, which need a real browser;
`slow-token-looks-refused`, `old-refusal-fails-calls`, `sweep-takes-whole-second`, `added-node-goes-unlisted`, `spare-removes-a-voter` and `slow-uploads-look-like-overload`; and the bugs whose pages are later than `fd780afd`.

The list of [what was given up](#what-the-fixes-gave-up) lacked cases that the documents have. K7, C5, R5, R8, B3 and B4 are no longer reported as held, and C1, C2 and R4 name more cases. No check was loosened.

## At `8e363428`: the whole plan

Someone who wrote none of Berth or its fixes ran the whole plan once with `SEED=236832`, four clusters at once and then five. It took 40 minutes.
138 of the 152 runs passed, with 3,902,514 requests, 2,880,791 runs of handlers and 2,777 faults. There are [each run, with its seed](results/promises-8e363428.txt), and [the verdict for each promise](results/promises-8e363428-verdicts.txt).
Other work shared the 32 cores: each run met a load average of 44 to 358, and 142 on average. The hypervisor took 1% of the time. The runs found one new bug, which is a wait.

| Verdict | Promises |
|---|---|
| Held, 70 | K2, K3, K5, K6, K9, A2, A4, X1, X2, D1 to D3, D5, D7 to D9, D11, D12, E1, E2, E4 to E14, C3, C4, R6, R9, R10, L1, L3, L4, B1, B2, B5 to B12, T1 to T4, W1 to W4, W6, H2, H3, H6, S1 to S9 |
| Held but for a false vouch, or a handler that had its turn before a pause, 11 | K1, K4, K8, A1, A3, X3 to X8 |
| [Given up in part](#what-the-fixes-gave-up), and otherwise held, 14 | K7, X9, D6, C5, R2 to R5, R8, L2, B3, B4, H1, H4 |
| Failed, 11 | The next table has them. D4, C1 and C2 are also given up in part. |

| Failed | In | By |
|---|---|---|
| W5 | `losses 1` | **New:** [`moves-put-off-close-hook`](bugs/moves-put-off-close-hook.md), for six sockets of one actor. |
| D4, and so D10 | `vouch 5`, `6`, `7` | [`unwitnessed-rollback`](bugs/unwitnessed-rollback.md). Each of the 279 losses is of the cut-off datacenter, and begins with a write that was acknowledged between the copy of its disks and the death of all its processes. |
| H5 | `mayhem` and `hostkills`, each in both SDKs | [`two-kills-cost-a-quarantine`](bugs/two-kills-cost-a-quarantine.md), for twelve actors. In `mayhem` both hosts were only paused. In `hostkills` with TypeScript, two of the nine had logged no run on the last host, which was probably dead before their trials reached it. |
| R11 | `fullwake` | [`wake-hook-needs-room`](bugs/wake-hook-needs-room.md). 18 reads were refused, all because the hook for waking had no room. |
| E3 | `afresh 1`, `storms` and `hostkills`, all with TypeScript | Starved bridges of the audit: one call in each took 11.6 or 11.7 s. The client had them for 11.4, 9.7 and 10.7 s. The two that passed 10 s did so in a bridge's lags, in which its thread waited for a core over four times as long as it ran. |
| C1, C2; C6, R1; R7 | `cut`; `faults 2`; `blinks` with TypeScript | 30 probes were refused as `overloaded`, unexecuted. Probably the machine: see below. |

**The refusals came while the machine was starved.** `cut` and `faults 2` ran side by side at a load average of up to 358. In both, lookups that need only the node's own copy slowed in the same seconds, from about 2 ms to as much as 2.6 s.
The one refusal in `blinks` came as those took up to 1.4 s, at about 180. For diagnosis the three seeds were run once more, at a load average of 74, and passed. That clears none of the failures, and they are counted above.

**"Held" means in these runs.** The fixes that came after `8e363428` were not in them.

## At `a870e672`: thirteen lines

These ran on the later fixes, with `SEED=240708`. Ten [runs](results/promises-a870e672.txt) passed: `minority` 0 to 3, `revoked`, `keys`, `breaks`, `browser 0`, `locks` with TypeScript, and `backup 0`.
The machine was then overloaded by mistake, to a load average of 736. `backup 4`, `lose1` and `repeats` failed during that, and the rest of the selection was stopped. Their results name the broken promises. For diagnosis those three seeds [ran once more](results/promises-285cb50a.txt) at `285cb50a`, at a load average of 32, with `cut` and `tenants`. All five passed.

## At `170788b6`: the whole plan

Someone who wrote none of Berth or its fixes ran the whole plan once with `SEED=245333`, three clusters at once. It took 64 minutes.
136 of the 152 runs passed, with 3,915,641 requests, 2,825,253 runs of handlers and 2,799 faults. There are [each run, with its seed](results/promises-170788b6.txt), and [the verdict for each promise](results/promises-170788b6-verdicts.txt).
Other tests shared the 32 cores: each run met a load average of 28 to 496. The runs found no new bug.

| Verdict | Promises |
|---|---|
| Held, 77 | K2 to K6, K9, A2 to A4, X1, X2, X4 to X6, D1 to D3, D5, D7 to D9, D11, D12, E1, E2, E4 to E9, E11 to E14, C3, C4, C6, R1, R6, R7, R9, R10, L1, L3, L4, B1, B2, B5 to B12, T1 to T4, W1, W2, W4 to W6, H2, H3, H6, S1 to S9 |
| Held but for a false vouch, or a handler that had its turn before a pause, 6 | K1, K8, A1, X3, X7, X8 |
| [Given up in part](#what-the-fixes-gave-up), and otherwise held, 14 | K7, X9, D6, C1, C2, C5, R2, R3, R5, L2, B3, B4, H1, H4 |
| Failed, 9 | The next table has them. D4, R4 and R8 are also given up in part. |

| Failed | In | By |
|---|---|---|
| D4, and so D10 | `vouch 5`, `6`, `7` | [`unwitnessed-rollback`](bugs/unwitnessed-rollback.md). The 285 losses are of writes that the cut-off datacenter acknowledged between the copy of its disks and the death of all its processes. |
| D4, and so D10 | `twodisks 2` | The same bug. 65 writes of 14 actors were acknowledged in the last 300 ms before two nodes and every host died. The third node had been isolated just before them. Three of the six shards had a witness, and reported their loss. |
| H5 | `hostkills` with TypeScript | [`two-kills-cost-a-quarantine`](bugs/two-kills-cost-a-quarantine.md), for one actor. Its second host was killed 0.1 s after waking it. |
| R11 | `fullwake` | [`wake-hook-needs-room`](bugs/wake-hook-needs-room.md). 40 reads were refused, all because the hook for waking had no room. |
| E3, R4, R8, R11, W3 | `mayhem` and `fulllocks` in both SDKs, `oldepoch`, `unheld 0`, `leftover`, `browser 0` and `1`, `flushes` with TypeScript | Slow answers, retryable refusals and seven sockets closed with 1012, while the machine was starved. |
| E10 | `browser 0` and `1`, and `mayhem` and `flushes` with TypeScript | Starved bridges of the audit, which counts from before them. Eleven of the 1,752 are not proven: see below. |

**The evidence of starvation.** The machine was sampled every 4 s from the ninth minute on. In the six of those ten runs that came after that, the failures fell in seconds when most samples had 0 to 3% of the cores' time idle.
The other four ran at a load average of 480 to 496. In all ten, lookups that need only the node's own copy took seconds, or nodes reported that their own processes were held up. In their lags the bridges waited for a core 6 to 18 times as long as they ran.
For diagnosis each of the ten seeds [ran once more](results/promises-170788b6-diagnosis.txt), at a load average of up to 74, and passed. That clears none of the failures, and they are counted above.
Berth may have caused part of the starvation. In the samples for `browser` the kernel took up to 58% of all time, and these builds still [asked for huge pages](bugs/huge-pages-stall-nodes.md). No profile was taken.

**Eleven handlers started 11.1 to 13.5 s after the TypeScript client was given their calls.** Each caller had been told `timeout` and `"maybe"`. Bridges stood still for up to 4.2 s at a time in those seconds.
That fits a request that left its client late, or a handler that ran late after it had its turn, both of which the guarantees allow. The record has neither time, so it cannot prove that.

**A starved node can refuse tenants** as one that "has yet to hear whom operators have stopped", after the faults have ended. Such refusals are among the violations of five of the ten runs. That fits [the cost of waiting for a leader's commit](bugs/thawed-leader-passes-for-leader.md).

### Scenarios for the bugs since `8e363428`

Four lines were added to the plan. Each was run on `8e363428`, and then on `170788b6` and `83b6ce51`, where all pass. The whole plan was not run with the fixes between those two.

| Line | Bug | At `8e363428` |
|---|---|---|
| `minority 4` | [`thawed-leader-passes-for-leader`](bugs/thawed-leader-passes-for-leader.md) | S5 487. It passed in a first form, in which the leader thawed together with the others. |
| `missedblocks 0` | [`missed-resume-gives-final-refusal`](bugs/missed-resume-gives-final-refusal.md) | E4 74 |
| `missedblocks 1` | [`full-datacenter-misses-revocation`](bugs/full-datacenter-misses-revocation.md), [`restart-revives-suspension`](bugs/restart-revives-suspension.md) | S5 33, E4 680. The second bug is later, so this does not show that the line would catch it alone. |
| `cutrequests` | [`cut-request-is-final`](bugs/cut-request-is-final.md) | E4 254 |

**These still have no scenario:** `actors-close-passes-for-echo`, `fetch-ignores-timeout`, `remembered-id-fails-call`, `refused-inner-call-writes-twice`, `inner-retry-is-guessed`, `replacement-never-counted` and `slow-link-looks-like-overload`.
One for `unpinned-connect-ends-for-good` did not show that bug at `8e363428`, and was left out.

## At `8c0542a4`: the whole plan

Someone who wrote none of Berth or its fixes ran the whole plan once with `SEED=250146`, five clusters at once. It took 38 minutes, and no line was run again.
147 of the 156 runs passed, with 3,895,318 requests, 2,877,666 runs of handlers and 2,913 faults. There are [each run, with its seed](results/promises-8c0542a4.txt), and [the verdict for each promise](results/promises-8c0542a4-verdicts.txt).
Other tests shared the 32 cores for the first three minutes, so the first 18 runs met a load average of 101 to 280. The rest met 15 to 78. The runs found no new bug.
They lack the fixes that came after that commit, such as [that of held-up hooks](bugs/short-block-loses-close-hooks.md).

| Verdict | Promises |
|---|---|
| Held, 76 | K2, K3, K5, K6, K9, A2, A4, X1, X2, X5, X6, X8, D1 to D3, D5, D7 to D9, D11, D12, E1, E2, E4 to E9, E11 to E14, C3, C4, C6, R1, R6, R7, R9, R10, L1, L3, L4, B1, B2, B5 to B12, T1 to T4, W1 to W6, H2, H3, H6, S1 to S9 |
| Held but for a false vouch, 8 | K1, K4, K8, A1, A3, X3, X4, X7 |
| [Given up in part](#what-the-fixes-gave-up), and otherwise held, 16 | K7, X9, D6, C1, C2, C5, R2 to R5, R8, L2, B3, B4, H1, H4 |
| Failed, 6 | The next table has them. D4 is also given up in part. |

| Failed | In | By |
|---|---|---|
| D4, and so D10 | `vouch 5`, `6`, `7` | [`unwitnessed-rollback`](bugs/unwitnessed-rollback.md). The 284 losses are of writes that the cut-off datacenter acknowledged between the copy of its disks and the death of all its processes. |
| D4, and so D10 | `twodisks 2` | The same bug. 28 writes of 8 actors were acknowledged in the last 260 ms before two nodes and every host died, while the third node was isolated. |
| H5 | `hostkills` in Go, `mayhem` with TypeScript | [`two-kills-cost-a-quarantine`](bugs/two-kills-cost-a-quarantine.md), for one actor in each. In `mayhem` the first host was paused past its lease, and the second was killed 30 ms after it ran the waiting call. |
| R11 | `fullwake` | [`wake-hook-needs-room`](bugs/wake-hook-needs-room.md). 40 reads were refused, all because the hook for waking had no room. |
| E3, E10 | `afresh 1` and `browser 0`, with TypeScript | Starved bridges of the audit, at a load average of 234 and 276. All 164 slow answers came through a bridge. In their lags the bridges waited for a core three to six times as long as they ran. |

Counted from when the client was given the call, the late handlers of `browser` started within 0.8 s, and those of `afresh` within 10.9 s. The longest call of `afresh` spent 11.2 s in the client, whose bridges stood still for up to 1.6 s at a time.
Starvation fits that too, but the record cannot prove it. No bound on time failed once the other tests had ended.
One [known issue](bugs/brief-silence-loses-close-hooks.md) breaks W5 in a way that these runs did not show: "held" means in these runs.

## At `c96a7fc0`: the standby copy, upgrades and the new rules

Someone who wrote none of the product added 32 promises and 56 lines of the plan, from the design and the documents. The scenarios about holds, backups and lost state now turn the standby off, and are otherwise unchanged.

**50 of the plan's 212 lines were run,** in 59 runs on four commits from `c15969b5` to `496ae1c3`, four clusters at once on 16 cores. They had 2,879,515 requests, 1,823,179 runs of handlers and 1,234 faults.
There are [each run, with its commit and seed, and the lines that were not run](results/promises-c96a7fc0.txt). Nine lines ran again after a fix. [The verdicts](results/promises-c96a7fc0-verdicts.txt) are of each line's last run, of which 45 passed.
Other work shared those cores, and the load average was 129 to 381.

No actor was served without a write that a `replicated` answer had shown: 172,924 such answers were held to all later ones, and 32,122 were read again after their home's loss. None was downgraded.
In the runs from `c96a7fc0` on, the oldest local write that was lost outside a cut was 472 ms old. A declaration that came 30 s after the loss had all 60 probed actors served in 0.7 s.

| Verdict | Promises |
|---|---|
| Held, 96 | Y1 to Y3, Y5 to Y7, Y9 to Y11, Y13 to Y15, U1 to U4, X10, D13, D14, E15 to E17, W7 to W9, H7, and 70 of the earlier ones |
| Given up in part, and otherwise held, 16 | K7, X9, D4, D6, C1, C2, C5, R2 to R5, L2, B3, B4, H1, H4 |
| Not checked, 18 | K3, E12, E14, C4, R1, R6, R7, R10, R13, L4, B10 to B13, H3, S6 to S8 |
| Failed, 8 | The next table has them. |

| Failed | In | By |
|---|---|---|
| Y4, R8 | `again 0` and `2` | After the loss of a lost datacenter's standby, 21 and 5 of the first's orphans were held for a restore. None had a copy: each had saved nothing, or only in its home's last second. This is [a bug that had been fixed](bugs/second-loss-holds-blank-orphans.md), and `again 2` had passed before `c15969b5`. Both lines [pass after a further fix](#at-060a0aea-after-the-last-fixes). |
| H5 | `rebuild` | [`two-kills-cost-a-quarantine`](bugs/two-kills-cost-a-quarantine.md), for two actors |
| T2 | `copiedlosses 2` | One alarm was 3.9 s late. Its actor ran a `replicated` call to another actor for 2.7 s, while some still awaited recovery, and then moved. |
| E3, R12, Y8, Y12; Y4, R8 | `destroyed 1` with TypeScript, at `c15969b5` | The first four are bounds on time, at a load average of 349 with three stalls of the machine. The others are the fourth bug below. [At `060a0aea`](#at-060a0aea-after-the-last-fixes) it failed only E3. |

**What the new scenarios found,** as the features landed. Each bug was fixed, and its line then passed: the second's only at `060a0aea`.

| | Line | Bug |
|---|---|---|
| 1 | `destroyed` | An actor with no state that [moved in during the last second](bugs/moved-blank-actor-is-held.md) was held for ever. |
| 2 | `again 0` | Orphans with no copy were held after [a second loss](bugs/second-loss-holds-blank-orphans.md). |
| 3 | `upgrade 0` | An actor with no state that had moved before the standby was turned on got no copy, and was held. |
| 4 | `destroyed`, `catchup` | At `c15969b5`, some orphans with no copy were held once their home had been replaced. [A fix for another bug](bugs/watermark-outlives-its-copies.md) had [probably](bugs/lag-hides-orphans.md) ended the watermark that lets them start. |
| 5 | `again 0` | At `c15969b5`, [the status showed no lag](bugs/lag-hides-orphans.md) 200 ms after a declaration. The standby was destroyed on its word, and 427 actors were held with no copy, among them ones with acknowledged writes. |

The fifth is the only one that lost writes. It showed because `again` acts the moment that the status allows. Its first form waited 30 s, and could not have found it.
It failed Y4 and R8 and not Y1, since an actor that is held gives no answer to compare.

**Lines that passed only earlier,** on commits from `f7e9de46` to `9a799c46`, and count for nothing above: `destroyed 2`, `catchup 3`, `again 3`, `takenback 0`, `3` and `4`, `rules` with TypeScript, `restoredthere`, `copiedtwodisks 2`, `copiedrewind 5`, `copiedlatedisk 3`, `copiedstalevoter` and `copiedfences`.
`catchup 0` with TypeScript failed E3, L3 and Y8 there, by slow answers and refusals as `overloaded` on four busy cores. `copiedlosses 1` and `copiedtwodisks 1` failed by the first mistake below, and were not run again.

**The checks can fail.** Doctored records break Y1 to Y4, Y7 to Y11 and Y14. Before anything sent copies, `upgrade 1` broke Y3, Y4 and Y8. Before their fixes, `rules` broke D14, E16 and E17.

**The audit made three mistakes of its own,** all in new rules.

- The `copied` scenarios owed service 11 s after a loss, as their originals do. With the standby on, the documents give 30 s, so they now owe it after 35 s, and run on until then. That is a real cost of the default: even two disks that go back by 300 ms stop a shard's busy actors for that long.
- `seeding` counted refusals during the release as a hold that should not be. It now allows the 10 s that other releases have.
- D8 took a first call's home to be its caller's datacenter. From outside a namespace's list, it is one of the list.

R12 is tried with only thousands of keys, and X10 only by chance. H7 tries named calls, and not the refusal of an unnamed repeat. The late answers of TypeScript runs were [the audit's own bridge](bugs/audit-bridge-starves.md).

## At `060a0aea`: after the last fixes

Someone who wrote none of the changes ran these lines once each, with the earlier seeds (`SEED=419468`), one cluster at a time on six cores that other tests shared. The rest of the plan was not run at this commit.

| Line | Seed | Requests | Runs of handlers | Faults | Load average | Verdict |
|---|--:|--:|--:|--:|--:|---|
| `again 0` | 1057059360 | 63,165 | 29,713 | 14 | 43 | Pass |
| `again 2` | 1057059362 | 73,535 | 51,576 | 14 | 44 | Pass |
| `destroyed 1` with TypeScript | 1057061881 | 44,891 | 24,434 | 7 | 99 | **Fail:** E3, twice |
| `resident 0` | 1057059360 | 28,599 | 24,241 | 8 | 147 | Pass |
| `upgrade 0` | 1057059360 | 84,630 | 59,030 | 68 | 90 | Pass |

Y4 and R8 held in all of them. But the two `again` lines had failed at a load average of 241, and a seed fixes only the faults, so one pass each does not prove [the fix](bugs/lag-hides-orphans.md).

**E3 is still open with TypeScript on a busy machine.** Two calls to the destroyed datacenter's actors got `timeout` after 11.6 and 11.5 s, where the check allows 11.5 s. The client had them for 10.9 and 10.8 s.
As their timers fell due, the bridge's loop lagged for 1.0 s, of which it waited 0.6 s for a core, and it then lagged for 0.7 s more. That explains the failure, and does not excuse it. No answer was wrong.

H5 in `rebuild` and T2 in `copiedlosses 2` were not run again. [Their causes](audit-tasks-and-growth.md#what-the-last-check-left) were found later.

### The tests that were changed

The same person read each change, and ran none of these for it.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `copied` scenarios owe service after 35 s | Yes: the documents give 30 s. | Nearly. It excuses all of the datacenter's actors, even idle ones and those of shards that lost nothing. The originals keep 11 s. |
| `seeding` allows holds for 10 s | Yes: it counted from before the command began. | Yes. Other releases count their 10 s from its end. |
| D8 accepts any listed home | Yes. | No, but only in `resident`. One unpinned call from outside excuses an actor, even if its answer named a home that lost nothing. |
| The bridge's priority and HTTP/2 | Yes: it timed its own queue. | No limit changed. The SDK's client shares that priority, and HTTP/2 alone gained nothing. |
| Lost-state scenarios and `TestAudit` turn the standby off | Yes: they require holds that a standby prevents. | Yes, for such a namespace. But `TestAudit` no longer tries the default. |
| The simulator judges P5 with a list | It had not judged P5 there at all. | Stricter. But any list of the run excuses a named home or a missing standby, even while it is not in force. |
| P5 skips `Background` moves | Yes: the simulator made up their failures. | Yes. |
| A wait of 5 s before the fresh create | Those seeds had skipped the step. | Stricter than that. But it avoids a real limit, that a first call from outside may pick a home that is cut off, and gives the step's other errands 30 s for 25 s. |
| `tokenOf`, the clock of `token-scope.test.ts`, and the commas in `docs_test.go` | Yes. | Yes. No assertion changed. |
| Mutant `host_ends_a_context_before_the_state_is_copied` | No. Its test no longer reaches it, but it is still a bug: a context that is first used between `Return` and `Finish` would end before the reply is copied. | **No.** The new one ends every context at once. Nothing tests that interval. |
| Mutant `httpapi_charges_a_message_as_waste` | Yes, for WebSockets. | Yes, for those. The old one's bound still protects chunked bodies, and has `TestABodyInOneChunkIsNotChargedAsWaste` but no mutant. |

## Later runs

[The next page](audit-tasks-and-growth.md) has the runs with tasks, the new sorts of message, growth and the faster call path.

## What the fixes gave up

Where promises conflict, a right answer wins. These are reported as given up, and never as held. [`verdicts.go`](../audit/promises/verdicts.go) has the list, and [the other audit's](../audit/promises/PROMISES.md) is at the end of its promises.

| Promise | For | In this case | Checked instead |
|---|---|---|---|
| R3, and that part of R4 | `one-bad-disk` | A voter stays off after a power cut, or dies as the third node returns. | No call is served, each is refused at once, and the status prints `dc vouch --off`. After that, all that was owed before. |
| R2, C1, C2 | `two-old-disks`, `rejecting-firewall`, `one-bad-disk` | In a cut, a second node is down for over 3 s, two restart together, or a voter is missing beside a restart. | The same, with `--cut-off` or the heal. |
| C1, C2, C5, R5 | [`minority-misses-revocation`](bugs/minority-misses-revocation.md), [`nodes-make-each-other-current`](bugs/nodes-make-each-other-current.md) | A datacenter has two silent nodes and no leader of shard 0, or no leader at all, and too few others count. It refuses all tenants. | No revoked subject is served, and all others are once the nodes are back. The kind of refusal is checked only as any error is. |
| R5 | `one-bad-disk` | In a cut, the voters that are off, empty or not yet refilled make a majority. A vouch does not end the wait. | Nothing more. |
| R4 | [`leftover-copy-prevents-hold`](bugs/leftover-copy-prevents-hold.md) | Any reported loss, in a datacenter that has ever had more than three nodes. | Its actors are held, and are served after the restore and the release. |
| R8 | the fixes that hold actors | An actor is held. It needs an operator, though the faults have ended. | All of R8, after the release. |
| K7 | [`rollback-loses-fence`](bugs/rollback-loses-fence.md) | For 23 s after a rejoin, a get-or-create that creates is refused once. | K7 is checked only with no fault. |
| B3 | [`clocks-order-backups`](bugs/clocks-order-backups.md) | After a vouch for old disks, the clocks contradict the order of two states. The restore leaves that actor, and fails. | Nothing: no scenario has wrong clocks. |
| B4 | [`only-copy-erased`](bugs/only-copy-erased.md) | An operator asks for `restore --overwrite`. | B4 is checked for every other restore. |
| R4, L2 | `read-blocks-restore`, `hold-comes-too-late` | A declaration, or a shard with only empty disks. | Every actor is held, and none starts afresh. After `restore release` each is served within 10 s. |
| D4, D6 | `restored-actor-unusable` | A kind with no hook for lost state serves older state, untold, once an operator has restored it, or has released the datacenter that had the loss. | Not before that datacenter's release, and with every write that the disks kept. |
| X9 | `resent-request-told-no` | In a browser, a call's actor is destroyed just before the call arrives. | The call fails as retryable, and takes effect on one actor at most. |
| H1 | `inner-call-wrong-receipt` | Two runs of a handler send different bodies, and both take effect. | One body takes effect once, and none gets another's reply. |
| H4 | `innocent-quarantine` | Real poison may kill one more host after each quarantine. | The refusal is retryable, and the actor serves its state within 24 s. |

**A release used to accept every loss so far, in every datacenter.** In the other audit's `declare-lost`, the release that one datacenter's declaration needed also let another's actors with no hook serve older state.
`restore release` now takes a datacenter's name, and both audits give it. So that scenario is again judged with no exemption, and where two datacenters are lost the second must stay held after the release of the first.

## The replaced scenarios and rules

Someone who wrote neither them nor the fixes compared each with what it replaced. The list of promises has only gained five items.

- **As strict, or stricter:** `second`, `cutrestart`, `latedisk`, `vouch`, `zombie`, `rewind`, `losses` and `tenants`; and in the other audit the power cuts, bad disks, returns and vouches, and the rules for calls between actors.
- **Made strict again:** the exemption for actors with no hook now needs the release of the very datacenter that had the loss. A resident may be held only for a loss of its own home. `lose1` and `lose2` again serve for half their time after the release, where they had a third.
- **Still looser, all in the other audit.** The sockets and alarms of an actor with no hook are not judged once its own datacenter's loss was accepted, which needs a shard with only empty disks.
  Where a missing node may not have been a voter, either service or a request for a vouch passes, and the 10 s then count from that request. A second restart in a cut that has taken over 1.5 s is stretched past the lease, so absences of 1.5 to 3 s are not tried.

## What cannot hold in full

**X3.** A host checks its lease, and then starts the handler. It can be frozen between those two instructions for any time, and the home cannot tell that from its death. So either the home never replaces a silent host, which breaks R7,
or the handler starts on a superseded copy. It saves nothing and answers nobody. The audit notes such runs as `admitted-earlier`, and fails any other.

**D4, where no witness survives.** Take two runs. In one, a cut-off home acknowledges a write, and then its disks go back and its hosts die. In the other, the write was never sent, and the power failed.
Every process and disk that remains is the same in both, so Berth must act alike. It could tell every actor after every power cut, which breaks D8, or acknowledge nothing in a cut, which breaks C1. The audit still fails D4 there.

**Since that review,** the two changes that were not as strict have been mended. The old context mutant is back as `host_ends_a_late_context_before_the_reply_is_copied`, with a test of that interval, and the bound on chunks has its mutant again. D8 excuses a first call from outside a list only if it was sent before the actor was told, and no home was named in answer before the loss. A first try, which refused the excuse whenever an answer named a home, wrongly failed 23 actors in `resident 0`: a call that picks a home which is already dead but unnoticed is answered after the declaration, by the standby. That excuse, the one of 35 s and `TestAudit` have [since been tightened](audit-tasks-and-growth.md#what-the-last-check-left).
