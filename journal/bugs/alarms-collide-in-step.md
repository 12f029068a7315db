# Alarms that called each other collided at every retry

**How it showed.** Found by an outside test that followed the guides. Of 20 pairs, 16 had not run after seven tries.

**Cause.** Both failed at one deadline, and waited equally long.

**Fix.** An alarm, a task's transaction or its end hook also waits for a part of the time that its failed turn took, by a hash of the actor's key and the count. That is under 10 s, so two waits still end within a receipt's life. A hash keeps the core deterministic, and work that fails at once, as in the test kits, keeps its exact times. We first shortened each wait by up to a quarter, and the simulator rightly objected: a retry is promised not to be early.

**Test.** "An alarm also waits for a part of the time that its failed hook took", in `test/transcripts/alarms.txt`.
