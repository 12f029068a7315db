# A write after an interrupted restore shuts its backup out

**This bug is open.** A reading of the documents and the journal found it [written down as a limit](../swapping-states.md). Once a loss is released, a write after an interrupted restore shuts the backup out. Release only after the restore has ended.

**Cause.** Incoming state replaces nothing until it is whole, so an interrupted restore leaves no trace that would hold an actor which has state.

**Why no hold was added.** Three promises lead here. An interrupted restore leaves the actor what it had, and does not hold it. A release lets it run. And a restore does not touch an actor that has written since its loss.
A hold from the first piece to the end breaks the first two, and would stop the actor for good if the file were gone. To let the repeat win breaks the third, and discards an answered write.
A write just before the restore began has the same effect. In both cases the repeat names the actor and fails, and `--overwrite` restores it.

**Why refusing the release does not end it.** A release could be refused while some restore is unfinished. That was worked through, and not built.

- The record could not be the actor's, since most of a file's actors have not been reached when a restore stops. It would be a decision of the cluster, and a restore would then need a majority.
- The cluster cannot tell a restore that will be repeated from one whose file is gone, so the refusal must yield to a flag.
- It covers only a release that comes after the restore has begun, of an actor that was held. One that has been recovered from its standby, as in the test, is never held, and writes with no release at all.

So it would guard against one mistake of an operator's, and leave the bug. For an actor that the restore has not reached, a run with the restore and one without look the same, and in the second it must write.

**Why no design ends it.** To end it, the repeat of any interrupted restore would have to leave the actor with the backup's state. Take an actor that has lost writes, and that may run: its loss has been released, or it was recovered from its standby.

1. In one run nobody ever restores. A call that writes must be answered, since that is what a release and a recovery promise.
2. In another the operator starts a restore, which is interrupted before any of its messages has reached the actor's datacenter. Whatever a restore does first, it can be stopped before that arrives, or be cut off from there. The datacenter sees just what it saw in the first run, so it answers the same call.
3. The restore is repeated. The actor has an answered write that the backup lacks, and the backup has writes that the actor lacks. Their entries are the application's, and nothing says how to merge them.

If the repeat takes effect, it discards an answered write, and touches an actor that has written since its loss. Otherwise the backup is shut out. So some promise fails in every design, and Berth fails the one that destroys nothing: both states still exist, the repeat names the actor and fails, and `--overwrite` makes the other choice.

**What a design could still narrow** is the case of an actor that the restore has reached, as in the test. Its home could refuse its writes until the restore ends. But the home cannot tell a restore that will be repeated from one that never will, so again it must act alike in both:
it either answers at last, and is back at step 3, or stops for good an actor that a release has let go, and that an interrupted restore is promised to leave as it was. A time limit or a second release only moves the moment. This was reasoned, and nothing was built.

**Test.** `TestAnInterruptedRestoreCanBeRepeatedAfterARelease` shows it, and is expected to fail.
