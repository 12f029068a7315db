# An actor that cannot move into its namespace's datacenters was stopped nearly all the time

The guarantees say that actors outside a new list go on serving until they have moved in. They did not if their home heard a listed datacenter only through one outside, which takes four datacenters and cut links. No data was lost.

**How it showed.** A test dropped every page of a move, as the mesh then does. The actor's move was under way for 57 s of a minute.

**Cause.** The directory hears the target through the relay, so the move begins and stops the actor. It is given up after 7 s, and the next pass of the search begins another within a second.

| Option | |
|---|---|
| Wait longer after a move that has timed out | Rejected. It is simple, but each attempt still stops up to 128 actors of a shard for 7 s, and the command ends later after any passing fault. |
| Send a probe that carries the list before stopping anything | Chosen (`shard/residency/probe.go`). The search waits at its actor for the answer. If it went on, a large shard's pause between passes would outlast each answer, and its last actor would never move. |

**A move that a caller asks for** was at first not probed, and stopped its actor for 7 s. Now every move in a namespace with a list waits for a probe before it stops anything, and fails after 2 s without an answer. That costs a round trip, unless a probe was answered in the last 2 s. Its test is `TestARequestedMoveWithNoPathInsideItsListStopsNothing`.

**Test.** `TestAnActorThatCannotMoveIntoAListGoesOnServing`, in `internal/shard`, failed before the fix. It now drops every frame that names the list, as the mesh does, and not only pages.
