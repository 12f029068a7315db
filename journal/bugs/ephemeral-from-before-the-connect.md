# A new socket got an ephemeral broadcast from before it was accepted

**How it showed.** In the audit, a socket's first frame was a cursor that had been broadcast 4 ms before its hook for connecting ran. The simulator's checker had allowed that, because I had thought it harmless. But the sender could not have left that socket out.

**Cause.** An ephemeral message has the number of the next post, and so does a new connection's start. With no post in between, a gateway cannot tell which came first.

**Fix.** In just that case, the connect first posts to nobody. A new field in each message and each answer would also order them across generations, but that gap needs a push to be delayed for longer than a wake and a connect together.

**Test.** The checker now refuses it, and failed before the fix. `test/transcripts/ephemeral.txt` has the story.
