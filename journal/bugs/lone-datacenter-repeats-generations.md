# A lone datacenter gives out the same generations again

**This bug is open.** A reading of the documents and the journal found it [written down as a limit](../voters.md). A lone datacenter whose disks go back while no host runs gives out the same generations again, so they fail as fencing tokens.

**Cause.** Only a peer or a running host can refuse it a life that it has had before.

**Left to try.** No fix is known.

**Test.** `TestALoneDatacenterRepeatsNoGenerationThoughItsHostsRestart` shows it, and is expected to fail.
