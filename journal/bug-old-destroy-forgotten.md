# A destroy that is repeated after 16 later ones destroys the key's actor

**Open.** It is what [repeated-destroy](bug-repeated-destroy.md) left.

**How it shows.** A job destroys an actor under an idempotency key. Sixteen later actors of that key are destroyed, each under a key of its own. The job runs again, and destroys the actor that the key has now. That can all happen within seconds.

**The cause.** A binding remembers its last 16 such destroys, however recent they are. Every datacenter stores it, so the list must have an end.

**What a fix needs.** Destroys could be remembered for a time, as calls are, and refused while the list is full. That has not been tried.

**Until then,** keep the actor's ID with the job, and pin the destroy to it.

**Test.** `TestARepeatedDestroySparesTheKeysActorHoweverManyCameBetween` in `internal/hostile` is expected to fail.
