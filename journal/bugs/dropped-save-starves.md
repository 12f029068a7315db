# A dropped Save could wait for as long as others kept saving

**How it showed.** In a test that was written to check the 8 MiB bound on Saves that wait to commit. Sixty hosts of one namespace each had an actor that wrote 512 KiB again as soon as it was answered, and a commit took a third of a second.
Some Saves had no answer after 25 s, while the others went on at full speed.

**Cause.** A home drops a Save that finds no room, and its host repeats it after up to 3.2 s. An actor that has just been answered saves again within milliseconds. So those actors took all the room that each commit freed.
Gateways hold calls back when a leader is behind, but not alarms.

**Fix.** Once the room has been full, half of it is kept for 4 s for Saves that have been dropped (`shard/home/state.go: mayWrite`). An actor that gets through is an ordinary one again, so they take turns.
Dropped Saves still compete among themselves in the order in which their repeats arrive, so a wait has no fixed bound.

**Test.** `TestEverySaveIsAnsweredThoughTheDiskIsSlow`, in `internal/shard`, with real hosts and a real leader. Its longest wait is now about 10 s. It has a mutant.
Its first case shows that one host cannot reach the bound with large Saves, since it sends them only while less than 512 KiB is unanswered.

**Cost.** For 4 s after the bound has been reached, a first copy of a Save is dropped at 4 MiB.
