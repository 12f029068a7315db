# An EventSource could not tell which step had emitted an event

Found by an outside test of the public interfaces.

**How it showed.** Two steps emitted side by side, and one was tried again. A page was told to discard one event of that step, and nothing said which that was.

**The cause.** The step was in a field of its own, and an `EventSource` drops all fields but four.

**The fix.** An event's ID ends with its step. To list the void IDs in the `retry` event would need the batches before a reader's position. Another kind of event would pass for data in released clients.

**The tests.** `TestAnEventsIDNamesItsStep`.

**The cost.** Longer IDs. An older node would refuse them, so they wait for version 3 of the cluster.
Two readers that connect on either side of `berth upgrade finish` so see one event with and without its step. That explains a sighting of one event under two IDs. Both name one position, and a reader can go on from either. To give both the same, the later reader would have to go without the step.
