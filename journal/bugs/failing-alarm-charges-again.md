# An alarm that kept failing charged again

Found by an outside test that built a product from the documents.

**How it showed.** An alarm charged a wallet, and then failed while a mail service was down. Its try after 17 minutes charged again.

**The cause.** A receipt lasted 10 minutes of awake time from its first save, and an alarm is tried without end. So are the hook for a task's end, and a step that meets a full disk.

**The fix.** A repeat by another actor saves a kept receipt anew, with its marks, if that is over 30 s old. The longest back-off of any work is now 4 minutes, so one try may miss its call.
To have only the caller remember its replies lost: the actor that fails may be in the middle of a chain, where it saves nothing.
For longer gaps, [a receipt lasts until its work is over](../repeated-work.md). Renewal is left for hooks for waking, and for calls that pass an older node.

**The tests.** `TestAnAlarmThatKeepsFailingChargesOnce` and `repeated-work.test.ts`.

**The cost.** Such a repeat waits for a commit, and its target holds up to 20 copies of the reply. Work that keeps failing is tried two and a half times as often.
