# Two wakes pass for a slow actor

**Found by** the simulator, with seed 17593186044493.

**How it showed.** A call to a quick actor in the caller's own datacenter was refused at once as `overloaded`, against P5.

**Cause.** A gateway takes an actor for slow if two gaps running between its replies are long. A line outlasts generations, so the wait for one generation and then for the next made two such gaps.

**Fix.** A line forgets its gaps when a later generation replies. So a really slow actor is noticed one reply later after it changes host.

**Test.** That seed, in `TestRestores`.
