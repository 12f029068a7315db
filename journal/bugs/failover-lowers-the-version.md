# A failover can take an actor to a lower version of its program

**This bug is open.** A reading of the documents found it written down as a limit. They promise that an actor is never woken on a lower version than it has been placed on.

**How it shows.** An actor writes on version 2, and then only reads on version 3. Its home is cut off, and it goes on in another datacenter on version 2. It never runs below the version of its last write, so no program meets a state that a later one has saved.

**Cause.** A copy learns the actor's version with its state (`CopyTraits.host_version`), and a wake that saves nothing sends none.

**What was tried.** Copy a rise of the version before the actor runs on it. When a wake raised the version of an actor that fails over, the home wrote a Save with no entries, under the number that `Renumber` would give. That goes to the standby as a delta with the new version, and the host of a replicated kind already waits for the copy of what it loads. It took about 15 lines, and the test below passed.

**Why it was taken out.** It bred a worse bug. A recovery reads a copy with no entries and such a number as that of an actor which had lost its state (`showsLoss`). In the shard's harness, an actor that had deleted all its entries, read on version 3 and failed over woke as lost. Without the change it woke whole.
The change also had to pass over actors that have never saved, have once lost their state, or whose home awaits a survey, since a new number could make an old state pass for the newest. So the bug would have stayed for those. The simulator was not run to its end on it.

**Only reasoned about.** `Renumber` itself has the same fault, and sends each actor whole in every deploy. To take the last generation's next number could give two states one revision after a rollback.

**Left to try.** Have the host make that Save: a flag in `State` says that the version has risen, and the host saves its age before it answers. That is an ordinary Save, which recovery knows. It needs both SDKs, does nothing for hosts of 0.2.0, and costs each actor a wide-area round trip in every deploy.

Or give a delta a field for the version, which needs no new revision. A wake that raises it queues the actor for a probe, and a wait for that actor's copy ends only with the answer to a delta that had the field.
Every probe after an election must carry it too, since the new leader cannot tell which wakes raised it. That does nothing for an actor that has never saved, which has no copy, or with a holder of 0.3.0.

**Test.** `TestAnActorThatHasOnlyReadOnANewerHostFailsOverToNoOlder` shows it, and is expected to fail.
