# Over 64 namespaces that could not be copied kept all others from failing over

**How it showed.** It was a known bound of [judging a failover by namespace](../failover-by-namespace.md). With 200 namespaces whose only standby was lost, another namespace's actor never failed over.

**Cause.** A home's word that it is copied named at most 64 exceptions. With more it said nothing.

**Fix.** The list may name every namespace. A long one goes in only some Renews, so that their average size is as before. Voters save it in a record of its own, since the one that it was in is written with each binding of an actor that fails over.
A filter of fixed size was rejected: its false positives would hold back namespaces at random.

**Cost.** After a loss or a rejoin, the other namespaces wait half a second longer for each 64 that are behind before they can fail over again. That is 32 s at most.

**Test.** `TestManyNamespacesThatCannotBeCopiedKeepNoOtherFromFailingOver`.
