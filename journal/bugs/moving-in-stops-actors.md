# An actor that cannot move into its namespace's datacenters is stopped nearly all the time

**Open.** The guarantees say that actors outside a new list go on serving until they have moved in. They do not if their home hears a listed datacenter only through one outside, which takes four datacenters and cut links. No data is lost.

**How it showed.** A test dropped every page of a move, as the mesh then does. The actor's move was under way for 57 s of a minute.

**Cause.** The directory hears the target through the relay, so the move begins and stops the actor. It is given up after 7 s, and the next pass of the search begins another within a second.

| Option, not built | |
|---|---|
| Wait longer after a move that has timed out | It is simple, but each attempt still stops up to 128 actors of a shard for 7 s, and the command ends later after any passing fault. |
| Send a probe that carries the list before stopping anything | This is the right fix, and would also make a caller's move fail at once. It needs a new message. |

**Test.** `TestAnActorThatCannotMoveIntoAListGoesOnServing`, in `internal/shard`, is expected to fail.
