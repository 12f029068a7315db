# A kind that had dropped `replicated` counted as such while it had no host

**How it showed.** A reading of the code for [replicated calls](../replicated-calls.md) found it. With no host left, the kind's inspections failed in a cut.

**Cause.** With no host to ask, a home goes by the catalog, which forgot no method.

**Fix.** When a kind's program ends, and no host has the option, the option leaves the catalog. It stays if another of the kind's programs ended in the last 3 s. That one may have had the option, and have left posts that must still wait for their copy.

**Cost.** None. If a kind's new hosts all end within 3 s of its old ones, it counts as replicated until its next hosts end.

**Test.** `TestAKindWithNoHostIsReplicatedOnlyIfItsLastHostsWere`.

**Still open.** `TestAKindIsNotReplicatedIfTheHostsThatDroppedTheOptionEndAtOnce` shows those 3 s, and is expected to fail.
