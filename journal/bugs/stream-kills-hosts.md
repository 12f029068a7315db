# A stream that killed its host could be reopened without end

Fixed for a stream that kills within 10 s, which is as long as any other handler has. One that takes longer was [fixed later](stream-kills-hosts-late.md).

**How it showed.** A stream's handler killed its host, and its caller opened it again. Work that kills its hosts should be [put off after two](../../docs/reference/faults.md#an-actor-that-kills-its-hosts), and this killed one each time.
Nothing was lost, and no answer was wrong. A review of the code found it.

**Cause.** Both steps towards a quarantine relied on a repeat, and nothing repeats an open stream.

1. An actor became a suspect only when a gateway repeated a request that its host had left unanswered. An opening answers a stream's request.
2. Only a suspect's first call, and calls marked as repeats, had a trial. A stream that was opened again had none if any other call came first.

**Fix.**

1. A gateway tells the home of each stream that is open when its host disconnects, falls silent or is declared dead (`gateway/stream.go: reportUnfinished`).
   The report is a lookup with `unanswered_by`. It wakes nothing and revokes nothing, and counts only if that host dies.
2. In both SDKs, a suspect's first stream of each method has a trial, whenever it comes.

The rule for a quarantine is unchanged: the host must die during the actor's own trial, and a stream's trial ends after 10 s. So [harmless actors](innocent-quarantine.md) are treated as those with ordinary calls are.
Trying every stream of a suspect was rejected, since an actor that streams without a break would then always be on trial.

**Tests.** `TestPoison` has a story for a stream, in both SDKs, in which two of three hosts may die.
`TestTheHomeHearsOfAStreamWhoseHostDied` and `TestEachWayOfLosingAHostReportsItsOpenStream` are in `internal/gateway`, `TestAnUnfinishedStreamMakesASuspectOnlyIfItsHostDies` in `internal/shard`,
and `TestTheFirstStreamOfEachMethodOfASuspectIsTried` in `internal/sdkcore/host`, with its like in `trial.test.ts`. Each of the three steps has a mutant.

**Cost.** A host's death costs one message and one record for each open stream, and that actor's next call and next stream may each wait about 750 ms for a trial.
A harmless stream is now exposed to [two kills in a row](two-kills-cost-a-quarantine.md), as a call is, for its first 10 s.
A report is not repeated, so one that is lost, as in an election, costs another host.
If only some arguments of a method kill, and a harmless stream of that method reaches the new host first, that one takes the trial, and another host dies.

**Attacked by a tester,** on a cluster, with streams that were opened again without end. One that exits its host was quarantined after two deaths, in both SDKs and from another datacenter, as was one that freezes a TypeScript host.
Beside 20 harmless actors with streams of 2 to 8 s, one that kills after 300 ms took two to five hosts, and in one run of four, two harmless actors were quarantined too.
Ordinary calls of those lengths did no better: five hosts, and one or three harmless actors. Those are the stated limits of trials among slow actors, which now apply to streams.
No TypeScript test noticed if every stream of a suspect was tried, and one in `trial.test.ts` now does.
