# An actor that fails over from an emptied home is not held

**This bug is open.** A reading of the documents and the journal found it [written down as a limit](../../docs/reference/failover.md). An actor that fails over with no copy, from a home that lost its disks and was never declared lost, is not held. Its hook can shut its backup out.

**Cause.** Its adopter goes by declarations, and does not know that the former home began again with nothing.

**Left to try.** Holding by `lossBehind` was tried and undone: the simulator showed holds after mere rollbacks. A home could tell its peers, in `Renew`, in which life it was emptied.

**Test.** `TestAFailoverEndsNoHoldForARestore` shows it, and is expected to fail.
