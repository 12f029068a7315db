# The audit demanded a state of an actor that a loss had left empty

**How it showed.** The audit's scenario `archived 4`, in which a home's disks go back 8 s, failed once in five runs with one violation of P1.
That was on `b0d1249f`, after [the fix for its earlier failure](archive-takes-old-disks-for-the-present.md). The record was deleted by mistake before it had been read.
So what follows is a fault that gives just such a failure, and it cannot be proved to have been the cause of that one.

**The cause.** An actor makes its first write just before its home's disks go back, and no copy has it yet. It then [starts empty](../../docs/reference/durability.md#the-standby-copy), and is told so when it is next called.
The archive has it as empty in between, and a restore to such a time rightly gives that. But the checker took any write that had been acknowledged before the last pass as proof that the actor had state, even a lost one.

**The fix** is in the checker, and Berth is unchanged. An empty state passes only if the actor's hook ran on no state, and every write that it had shown before the pass was lost, by a home that had lost its data before the time asked for.
A first attempt only stopped counting lost writes. That would also have passed an actor that was not restored at all, or was empty before the loss.
The scenario now has 100 actors make their first writes just before the fault.

**The runs,** at load averages of 90 to 130 on 32 cores:

| Workload | Runs | Failed by the old rule | By the new |
|---|---|---|---|
| As it was | 10 | 0 | not judged |
| 40 first writes around the fault | 2 | 1, for 2 actors | 0 |
| As it is now | 3 | 2, for 1 actor and for 5 | 0 |

A run restores to only two times drawn at random. So eight runs' archives were also read as of every quarter of a second, and each actor's state was judged by the old rule.
Seven with the old workload had no violation in 6.7 million states, so none of them met this case by chance. In one with the first writes, seven actors broke that rule: just those that had lost their only acknowledged write. None broke the new.

**Ruled out.** A killed restore's swap does not hide behind the old number, since the restore gives a new one as it commits: `TestUndoingARestoreDoesNotPassOverAnActorInItsSwap`.
Reading found no fault in a pass that spans the rollback, in a listing before a rejoin has ended, in a patch on a state from before a recovery, or in the ranking of different datacenters' records.

**Test.** `TestOnlyAnActorThatALossHadEmptiedMayBePutBackEmpty` in `audit/promises`.
