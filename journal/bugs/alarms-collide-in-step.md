# Alarms that called each other collided at every retry

**How it showed.** Found by an outside test that followed the guides. Of 20 pairs, 16 had not run after seven tries.

**Cause.** Both failed at one deadline, and waited equally long.

**Fix.** From the second failure, the wait of an alarm, a task's transaction or its end hook is shortened by up to a quarter, by a hash of the actor's key and the count. It is never lengthened, so two waits still end within a receipt's life. A hash keeps the core and the test kits deterministic. The first wait stays 1 s, since a quarter of that is less than a far round trip.

**Test.** "From an alarm's second failure, its wait is shortened by a hash of its actor's key", in `test/transcripts/alarms.txt`.
