# A node hung up on a client whose pong it had not read

**How it showed.** Found by an outside test of the clients. A client sent 520 small messages and one of 1 MB to a slow actor, and lost its socket after 60 s.

**Cause.** The node stopped reading until there was room, and took the pong that it did not read for silence.

**Fix.** Each message that the actor handles meanwhile counts as a sign of life. A client that dies then is noticed only once the node reads again.

**Test.** `TestAClientIsNotTakenForSilentWhileTheNodeIsNotReadingIt`.
