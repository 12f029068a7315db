# The second audit from the outside
<!-- topic: Knowing that it is right -->

[The first](audit.md) came before WebSockets, alarms, streams, calls between actors, backups and moving replicas. This one was made by someone who read only the product's description,
the README, `docs/`, `berth --help` and the SDK's `go doc`. The 78 promises in [`audit/PROMISES.md`](one-audit.md#the-first-audit-still-runs) were listed before the old tool was opened,
and each now names the rule that checks it, or why none does.

```sh
go run ./audit                  # a fresh seed; about 3 minutes
go run ./audit -nodes-per-dc 1
go run ./audit -churn           # also adds and removes a node in each round
```

## How it works

The old actor's state names the run that wrote it, so the runs form a tree, and a reply proves one line of it saved. That carried over: **every hook is now a run in the same tree,**
so the old rules on generations, destroys and lost edits hold for messages and alarms with no change. Each run also logs what it was shown (connections, attachments, alarms)
and what it did (posts, alarms, parts, calls), and every post and part names its run. Then:

- **What a run is shown** must be what its ancestors left. That is checked for every run, even one that is never saved, and needs no clock.
- **What a client hears** must be some beginning of what the saved line posted to its connection.
- **What got out proves a save.** A post proves its own run's. A part, or a call to another actor, proves the one before. No later call may find less.
- **Nothing is owed at the end.** The last reading of each actor waits until it has no alarm and no connection. That reading wakes it, so a timed rule also requires each alarm to ring within 2 s of calm.
- **A close needs a cause** that the documents list. So does a silence.

Each datacenter adds about 75 stories a second to the old 440 requests. Sockets, half plain and half the Go client's, talk in bursts or only listen, for up to 30 s.
They go to residents and to 44 *rooms*, which are moved, rescheduled and destroyed under them. *Callers* call *ledgers* from calls, messages and alarms, often fail and run again,
and sometimes make a cycle. *Solo* keys have one story each, so that nothing else can wake or mend them. A third of these actors have every hook, and broadcast from each.

There are 32 new rules. `go test -short ./audit` breaks each on a doctored record, requires that no other rule breaks, and fails if a rule has no such record.
Each run prints how many cases each rule judged.

### What was wrong with the old tool

No rule was made less strict for the old load. These were missing or loose:

- It took any failure of `declare-lost` for the promised refusal. It now needs the reason.
- An old copy could run unanswered in the home that its actor had left, so long as the new one had not yet run.
- It never listed actors, had no hook for waking or for a destroy, and never moved a replica.
- **On a starved machine it choked itself.** Under `-race` on two cores that others were also using (load average 70 to 110), the old short run had not finished its second round in 200 s.
  Nor had the new one its first in 300 s: 10,000 goroutines were queued at locks, nearly all at that of the one HTTP pool. Each node now has a pool of its own, and the recorder leaves out a story
  if it is itself 200 ms late, and says how many. The same cores then finished in 265 s, with no violation; though one wait for health took 121 s, and we do not know why.

With cores to spare the short run takes 74 to 78 s under `-race`. The old one took 69 s, without `-race`.

## The runs

On a busy 32-core machine (load average 25 to 130), each seed once. The tool grew meanwhile: hooks and listings came with the third.
The numbered columns count violations that belong to the findings below.

| Seed | Nodes | Flags | Requests | Messages handled | Posts judged | Alarm runs | 1 | 2 | 4 | Others |
|---|---|---|---|---|---|---|---|---|---|---|
| 530986525 | 3 | `-ending lose` | 392,243 | 56,811 | 229,210 | 22,815 | 16 | 13 |  | see below |
| 712191867 | 1 | `-ending heal` | 314,734 | 37,438 | 145,412 | 15,707 | 20 | 48 |  | see below |
| 692271530 | 3 | `-ending heal -churn` | 677,886 | 115,916 | 472,328 | 46,029 | 5 | 6 | 1 |  |
| 241807207 | 1 | `-ending lose` | 305,929 | 33,800 | 121,511 | 14,931 | 8 | 30 |  |  |
| 475948528 | 3 | `-ending lose -cut 90s` | 571,947 | 96,238 | 380,822 | 36,683 | 4 | 6 |  |  |
| 772247414 | 1 | `-ending heal` | 297,700 | 34,106 | 126,651 | 15,034 | 11 | 21 |  |  |
| 438366818 | 3 | `-ending lose` | 373,437 | 55,283 | 207,933 | 22,054 | 10 | 14 |  |  |

**The first two ran side by side, and starved the machine.** Nodes logged that they had heard nothing for 4 s from their own datacenter, and one datacenter served nearly nothing for 15 s.
Timed rules broke 687 and 133 times, all in the first 62 s. We put that down to the machine, and left the rules as they were; no later run, made one at a time, broke one so.
One more seed, 291628151, is void: after 38 s its `berth dev` stopped cleanly, as on a signal. The audit had sent none, and we did not find who had.

In all there were 2,933,876 requests. 5,401 sockets outlasted a move, and 364 their host. 5,667 messages and 3,316 alarms were timed in a home that was cut off,
and 2,742 alarms ended by a destroy. 31,036 streams and 36,266 calls between actors were judged. **Every run failed,** on the findings below.
For 475948528 and 772247414 only the first three violations of each rule were read.

Five of the new rules first asked for more than the documents promise, and were corrected on the kept records. An alarm may wait for the heal if its home was cut off before it learned of a move.
A repeat may join a call that is failing. A cycle may be refused as `overloaded`, or have no time left. A move to the same home stops no stream. A socket need only make progress, however long its queue.

## Findings

1. **A stream's handler is started again after it has started.** The documents say "never after". It needs no fault. Keep an actor in us-east busy for 4 s, stream a call from eu-west,
   and leave after the first part: the run is cancelled, and 0.1 s later another begins, which nobody hears. By hand, a caller in the home itself did not see it.
   Under load the extra run mostly came a second after the caller had its error. Once (241807207) it came two generations later, and was saved.
2. **A connect fails with `executed: "no"`, though its hook's writes were saved,** and its connection is listed. The error is "the actor changed while the socket was opened".
   It was seen as homes came back from a restart, a loss or a long silence, and the gateway had had an earlier socket to the actor. It should say `"maybe"`.
3. **Two closes have no code in their reason,** which the OpenAPI page promises: 1007 has an empty one, and 1009 has `read limited at 1048577 bytes`. By hand.
4. **The Go client's `Connect` does not try another node when one is stopping.** It fails at once with "the node is stopping". In a rolling restart by hand that failed 100 of 5,886 connects,
   and none of 11,777 calls and streams.

No message or post was skipped, repeated or reordered. No alarm was early, lost, or saved twice. No inner call took effect twice.

### By hand, and as promised

- A socket that read nothing of 40 broadcasts of 900 KB got a beginning of them and then 1013. Its neighbour got them all.
- A message of 1 MiB is handled. One byte more closes with 1009, and bad UTF-8 with 1007.
- A stream's reader that stopped held 10 parts of 30 KB through the Go client (143 over HTTP, with the sockets' buffers), and was broken when another call had waited 1 s.
- With the node of a stream and of a socket frozen, the handler was cancelled after 4 s, and the close hook ran with 1012 after 15 s.
- The 1,025th alarm is `too_large`. 1,024 rang once each and in order, across a move. What a hook for a destroy broadcast came before the 4410, 10 times of 10.
- A cut of 5.5 s failed none of 80 calls.
- After a backup, a wipe of three disks and a restore under a hold: calls got `held_for_restore`, the hook ran first, alarms that had rung rang again with no call, receipts were back, and sockets had closed with 1012.
  The key's next actor and one that had moved away were left alone. An actor with no hook refused a connect, though it answered a repeated call from its receipt.

## After the first fixes

88a0601 was meant to mend 1 and 2. On d96a842, with two more fresh seeds, each once, and the short run:

| Seed | Nodes | Flags | Requests | Messages handled | Posts judged | Alarm runs | 1 | 2 |
|---|---|---|---|---|---|---|---|---|
| 850546058 | 1 | `-ending lose` | 332,984 | 39,700 | 145,315 | 16,813 | 0 | 0 |
| 371847548 | 3 | `-ending heal` | 320,424 | 49,531 | 202,031 | 19,837 | 2 | 0 |
| 1 | 3 | `TestAudit` | 36,381 | | | | 1 | 0 |

Finding 2 is gone. **Finding 1 is rarer, but remains,** and can still fail `make test`. All three cases are the Go client's, from abroad, on the same host and generation.
In two the second run came about 0.1 s after the first, so its attempt may have been on its way already. In the third it came a second later.
3 and 4 were not tried again.

The first of those seeds broke `stream-is-cancelled` once, wrongly: the blackout had killed the host before the handler could log its end. The rule now knows that, and the kept record passes.

## The repeat

After the last fixes a third reader, who had written neither Berth nor the tool, listed the promises again (adding 79 to 88), ran fresh seeds, and checked every change to the rules since 130a9a9.
On 83bc97c, on 18 cores of a busy 32-core machine, one run at a time and each seed once. The first five had the tool unchanged, and the sixth had it as changed below. None left out a story.

| Seed | Nodes | Flags | Requests | Messages judged | Posts judged | Alarm runs | Violations |
|---|---|---|---|---|---|---|---|
| 144870130 | 3 | `-ending lose` | 347,695 | 51,029 | 201,078 | 19,924 | none |
| 210085731 | 3 | `-ending heal -churn` | 832,399 | 150,082 | 660,907 | 57,223 | none |
| 200450154 | 1 | `-ending heal` | 286,639 | 36,033 | 140,453 | 14,681 | 4 of `answered-in-10s` |
| 198937730 | 3 | `-ending lose -cut 90s` | 537,720 | 85,211 | 348,738 | 32,828 | 2 of it |
| 236718567 | 1 | `-ending lose` | 304,170 | 35,377 | 135,569 | 14,695 | 1 of it |
| 494410886 | 3 | `-ending any` | 334,155 | 50,455 | 201,108 | 20,441 | none |

**Those seven are put down to the rule.** Each is a stream that broke before its first part, 10.4 to 14.5 s after it was asked for. The promise is that it *opens* within 10 s, and the tool had not recorded that.
Two had started their handlers by 8 s, so they had opened. For five it is inferred: four broke for 5 s of silence, and one for an opening that had gone unanswered for 1 s.
The tool now records the opening, holds that to 10 s, and allows 6 s from there to the first part or the end. The three records lack that time, so they still fail.

**That led to one finding, by hand.** Over HTTP the headers wait for the first part, or for a second after the opening. Keep an actor busy for 9.4 s, and stream a call whose first part takes 2 s:
the caller hears nothing for 10.41 s. The load cannot show it, since its handlers emit at once.

The earlier findings, by hand:

- None of seven streams that had waited 4 s ran twice. A rolling restart failed none of 7,578 connects, or of 15,161 calls and streams.
- 1007 has its reason. That of 1009 is as it was, and the OpenAPI page now says so.
- `berth node list` works with the first datacenter down. With all down, it gives the address and the error.
- The old home was cut off, and then frozen, amid 40 moves each time. 45 went through, 13 of them only after the fault. All of those actors' old and new sockets worked.

### Were the rules loosened?

For the old load, no old rule is less strict than on 130a9a9. Each change below has a doctored record. On six kept records of older builds they brought no new violation, but for the first.

| Allowance | Verdict |
|---|---|
| `stream-not-retried` saw only runs that began after the caller's first part | **Too loose.** It now counts every start. On those six records it finds 57 streams that ran again, where it had found 24. On this build it found none, in the sixth run and in the three kept records. |
| An alarm waits for the heal after a move | **Too loose:** any cut anywhere excused it. One link's loss no longer does, nor the cut of a datacenter with no part in the move. A change that failed with `"maybe"` still ends the timing of that key's alarms. |
| A cycle is refused as `overloaded`, or has no time left | **Too loose:** `overloaded` excused any wait. Now it too must come within a second. |
| A repeat joins a call that is failing | Right: only if that call ended with `"maybe"`. |
| A move to the same home stops no stream | Right, as these moves have no idempotency key. |
| A socket need only make progress | Right: P8 counts from the last message that was taken. |
| A blackout ends a handler unlogged | Right: one that lives on logs its end, and is judged. |
| A break is seen late (`fellSilent`) | **Too loose:** it excused 45 s, whatever the client did. If its first message since the fault went to a node that was back, the break must now come within 5 s of that. |
| `clock wrong` | Excuses only lateness, and only in that datacenter. It is wider than the guarantees, since the list of faults says neither which way nor how far. Left so. |
| Hosts' measured clock error | Right. It rests on no promise, and is zero on one machine. |
| A handler that was given up on has no say about connections and alarms | **Too loose:** it does now, if it was saved or answered. |
| The recorder leaves out stories | **Too loose:** a run could pass on almost no load. A timed one now fails if over a twentieth were left out. |

**Can `TestAudit` raise a false alarm?** Under `-race` on two shared cores it passed in 177 s, but left out 92% of its stories. It requires a write in the last 6 s of a cut, and at that rate none might be asked for.
Two writers in each datacenter are now never left out; with them it passed in 134 s. It still needs a machine that can heal within 90 s (the slowest took 28), finish a write in those 6 s, and not stall a handler for a whole lease.
On such a machine a pass says little: it made about 10,000 requests.

## Not covered

- The TypeScript SDK, tokens, versions of hosts, inspection, `Local`, and overload. Backups under load, or damaged ones.
- Wall clocks that are wrong, and disks that are corrupt, full or slow. [`audit/FAR.md`](one-audit.md#the-first-audit-still-runs) is for real machines.
- Thousands of sockets on one actor, an outbox that overflows, and the expiry of receipts.
- The Go client does not say which node holds a socket, so any node's fault in its datacenter excuses a close. Only plain sockets show that the others' do not matter.
- `make test` leaves out the timed rules, and so does not see a socket that closes with no cause, or an alarm that waits for a call.
- The rules have met doctored records and three real bugs, but no deliberately broken Berth.

## A false alarm of the recorder's

One of 23 runs of `TestAudit`, made to look for such things, failed on `no-means-no`. A plain connect was recorded as never sent, and its hook had run. Its node had been killed 0.7 s into the request.
Go's HTTP client repeats a GET whose old connection breaks, and reported only that the second dial was refused. Berth had said nothing. The recorder now notes whether a request ever had a connection:
`TestOnlyWhatNeverLeftIsRecordedAsNotSent` shows the mistake on the old one. No rule changed.

## After the last fixes

A fourth reader, who had written neither Berth nor the tool, ran it unchanged on a8ac31c. Each seed was fresh, and was run once, two at a time on 15 cores each of a busy 32-core machine. None left out a story.

| Seed | Nodes | Flags | Requests | Messages judged | Posts judged | Alarm runs | Streams | Slowest answer | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 672955972 | 3 | `-ending lose` | 319,754 | 44,384 | 183,812 | 18,022 | 4,912 | 9.74 s | none |
| 263533809 | 1 | `-ending heal` | 267,033 | 33,146 | 128,887 | 13,449 | 4,361 | 9.70 s | none |
| 765173834 | 3 | `-ending heal -churn` | 812,357 | 147,012 | 654,112 | 56,013 | 12,004 | 9.63 s | none |
| 457915704 | 3 | `-ending lose -cut 90s` | 547,234 | 88,053 | 352,975 | 33,698 | 8,465 | 9.66 s | none |
| 219132278 | 1 | `-ending lose` | 307,769 | 39,267 | 164,758 | 15,729 | 5,258 | 9.75 s | none |

By hand, the HTTP stream whose headers had taken 10.41 s now has them after 9.60. The documents were read once more, which added 89 to 93 to the promises.

The same reader checked each change to the tool since 83bc97c, and changed no rule.

- **Timing a stream by its opening is right.** It allows more than the old rule did, but the guarantees promise only the opening. The 6 s after it ask for more than they do. That five of the seven old cases had opened in time remains an inference.
- **`not_sent` is right.** It is the recorder's own claim, and a request that had a connection may have arrived. Berth's `"no"` is judged as before.
- **`stream-not-retried` has a little slack:** a repeat may start once more for each earlier request with its key, even one that is over. The two runs [on separate machines](audit-machines.md#after-the-last-fixes) did not need it: none of 12,643 streams started twice.
- **So has a handler that was given up on:** torn state is still excused there, even if it is saved. Those two runs had one such handler, which was not.
- The other changes only tighten.

Neither of those two rules goes by how long anything took, so a slow machine should not make them fail `TestAudit`. Under `-race` on two cores it passed in 100 s, and left out 65% of its stories.
