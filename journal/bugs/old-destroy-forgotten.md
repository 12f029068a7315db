# A destroy that was repeated after 16 later ones destroyed the key's actor

It is what [repeated-destroy](repeated-destroy.md) left.

**How it showed.** A job destroyed an actor under an idempotency key. Sixteen later actors of that key were destroyed, each under a key of its own. The job ran again, and destroyed the actor that the key had by then. That could all happen within seconds.

**The cause.** A binding remembered its last 16 such destroys, however recent they were. Every datacenter stores it, so the list must have an end.

**The fix.** A binding keeps each for at least 10 minutes, and the last 16 for good. While it has 128, another is refused as `overloaded`, before anything is stopped (`shard/home/destroys.go`). Repeats are still answered.

No wall clock is read, since one that steps would have the list forget early. Each entry names the leader that proposed it, and the time on that leader's monotonic clock. That leader can tell its age, and a later one in the same
datacenter knows that it is older than its own term. Whatever comes before an old entry is old too. A datacenter that has no entry of its own may add one to a full list, so that it has one to go by.

**The tests.** The two in `test/hostile/repeated_destroy_test.go`, and a mutant.

**The cost.** One key takes 128 destroys with an idempotency key in 10.5 minutes. A change of leader starts that wait again for a key that is full. The TypeScript client over HTTP and the command send a key with every destroy; a destroy with none is never refused for this.
An entry takes about 50 bytes, so such a key's binding grows to about 6.5 KB, until its next destroy after a pause. The binding's format has four more fields.

**What a review found.** A tenant that filled its key's list also had an operator's `berth actor destroy` refused, since the command makes up an idempotency key. If its user gave none, the command now
repeats a destroy that was refused as `overloaded` without one (`TestADestroyWorksThoughItsKeyCanRememberNoMore`, and a mutant). The console still sends one, and shows the refusal.

When `berth actor destroy` fell back to sending no idempotency key, and was then left in doubt, it did not say how to repeat safely. It now prints the `--id` (`TestADestroyWithNoKeyThatIsLeftInDoubtSaysHowToRepeatIt`, with a mutant).
