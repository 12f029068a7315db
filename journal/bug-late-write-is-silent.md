# A late change to a value of a Go map is lost silently

**Open.** In Go, a change to a value in a map of the typed state, made after its handler has returned, is lost with no error.

**Cause.** Go cannot trap the write, and to read the map beside a late writer could end the process.

**Fix.** None has been tried yet.

**Tests,** which are expected to fail. `TestALateChangeToAValueOfAMapIsReported` in `actor/actortest`.
