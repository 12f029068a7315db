# A datacenter that had missed "off" adopted actors, whose home then erased them

Found by an outside test of leads from a review.

**How it showed.** A datacenter missed "off", and adopted the actors of a home that was cut off. They served empty, some with no hook for lost state.

**The cause.** The home rightly knew "off", and so kept nothing. The adopter believed that the standby had never been off, and so took the lack of a copy for a complete, empty state.

**The fix.** The former home keeps the state. A datacenter that knows of a later setting than the query's answers as doubtful, so the search waits for that home. See [the rule](../turning-the-standby-off.md).

**What lost.** Mending only the home's stale view would not do, since here its view is right.

**Cost.** None.

**Test.** `TestAnAdopterThatMissedAnOffWaitsForTheFormerHome`.
