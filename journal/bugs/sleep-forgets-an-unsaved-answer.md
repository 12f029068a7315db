# A sleep made a restored actor forget an answer that was not saved

Found by an outside test of restores on short disks. The fix of [another bug](old-clients-reads-stop-writes.md) had left it.

**How it showed.** On a short disk, a keyed call set a value to what it was, and another call changed it. The actor slept, and woke on the same host. The first call's repeat then undid the second. It took an actor that had been restored, recovered or imported, however long ago.

**The cause.** A host must not use an answer that came of state which has since been lost. Its home says only that the actor has once lost state, and not when. So the host used such an actor's answers only in the generation that gave them.

**The fix.** When a generation of such an actor ends, and has unsaved answers, its host notes the number of its last confirmed Save. If the next generation there loads the state with that number, and is not told of a loss, it inherits those answers, and may pass them on in turn.

**Why no answer of lost state is used.** An answer is remembered only as it leaves, so it shows nothing after that Save. A number names one state: a restore or a recovery gives a new one. Either also leaves the actor lost until a Save settles that, which gives another. Each load uses up the note, so a state that has gone on, and then back to that number, finds none. A state with no number inherits nothing.

**The tests.** `TestAnActorThatOnceLostItsStateKeepsAnUnsavedAnswerUnlessItLosesMore` and its twin in `repeated-work.test.ts` failed before. The case that showed it passes on real processes.

**The cost.** Hosts now rely on the first 16 bytes of a Save's name, which 0.2.0 makes in the same way. They keep at least the latest 65,536 notes, and at most twice that.

**What is left.** If another host has saved for such an actor in between, or a Save committed and its host never heard, the numbers differ and the answers are forgotten. The host cannot tell that from a loss. That is listed with [the first bug](old-clients-reads-stop-writes.md), and `TestARestoredActorKeepsAnUnsavedAnswerThoughAnotherHostHasSavedSince` is expected to fail. To close it, the home would have to say in which generation the last loss was.

An outside test found two more triggers on one host: a move away and back of an actor that was once restored or imported, and a rollback that the standby recovers whole. In 468 actors, none got an answer that came of lost state.
