# A failover can take an actor to a lower version of its program

**This bug is open for an actor that has never saved.** A reading of the documents found it written down as a limit. They promise that an actor is never woken on a lower version than it has been placed on.

**How it shows.** An actor writes on version 2, and then only reads on version 3. Its home is cut off, and it goes on in another datacenter on version 2. It never runs below the version of its last write, so no program meets a state that a later one has saved.

**Cause.** A copy learns the actor's version with its state (`CopyTraits.host_version`), and a wake that saves nothing sends none.

**What was tried first.** Copy a rise of the version before the actor runs on it. When a wake raised the version of an actor that fails over, the home wrote a Save with no entries, under the number that `Renumber` would give. That goes to the standby as a delta with the new version, and the host of a replicated kind already waits for the copy of what it loads. It took about 15 lines, and the test below passed.

**Why it was taken out.** It bred a worse bug. A recovery reads a copy with no entries and such a number as that of an actor which had lost its state (`showsLoss`). In the shard's harness, an actor that had deleted all its entries, read on version 3 and failed over woke as lost. Without the change it woke whole.
The change also had to pass over actors that have never saved, have once lost their state, or whose home awaits a survey, since a new number could make an old state pass for the newest. So the bug would have stayed for those. The simulator was not run to its end on it.

**Only reasoned about.** `Renumber` itself has the same fault, and sends each actor whole in every deploy. To take the last generation's next number could give two states one revision after a rollback.

**Fix.** A delta has a field for the version, which needs no new revision. A wake that raises the version saves a small record of that, and has the actor probed. Its host's wait for the copy ends only with the answer to a delta that had the field, and the record then goes (`home/risen.go`).
Without the record, a second wake or a new leader could not tell that the version had risen. A spare copy is released only once the standby has the version too, and a recovery takes the highest of any copy.

| Other option | Why not |
|---|---|
| Have the host make an empty Save | It needs both SDKs, and does nothing for older hosts. |
| Probe at every wake | Each first read would wait a round trip, and not only the first on a new version. |
| Tell the others one version for the whole kind | One canary would keep all of the kind's actors from failing over. |

**What it costs.** Each wake of an actor that fails over reads one more record. Its first answer on a new version waits for the standby.

**Still open.** An actor that has never saved has no copy to carry the version. Nor does a holder of 0.3.0 keep it.

**Tests.** `TestAnActorThatHasOnlyReadOnANewerHostFailsOverToNoOlder` and `TestAnActorAnswersOnANewerHostOnlyOnceItsCopyShowsThatVersion`. `TestAnActorThatHasNeverSavedFailsOverToNoOlderHost` is expected to fail.
