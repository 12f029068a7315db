# A failover can take an actor to a lower version of its program

**This bug is open.** A reading of the documents found it written down as a limit. They promise that an actor is never woken on a lower version than it has been placed on.

**How it shows.** An actor writes on version 2, and then only reads on version 3. Its home is cut off, and it goes on in another datacenter on version 2. It never runs below the version of its last write, so no program meets a state that a later one has saved.

**Cause.** A copy learns the actor's version with its state (`CopyTraits.host_version`), and a wake that saves nothing sends none.

**Left to try.** Copy a rise of the version before the actor runs on it. That costs each actor a wide-area round trip in every deploy. Nothing was built.

**Test.** `TestAnActorThatHasOnlyReadOnANewerHostFailsOverToNoOlder` shows it, and is expected to fail.
