# A client with nodes in two datacenters could not pass either's fence

**How it showed.** A tester found it while attacking the fix of [rollback-loses-fence](rollback-loses-fence.md), which caused it. A TypeScript client was given one node in each of two datacenters, and every node was killed and started.
All of its 40 get-or-creates then failed as `unavailable`, with `"no"`. With no power cut, or with the nodes of one datacenter, as the documents ask, none did.

**Cause.** A client that uses frames goes to its next node after `unavailable`. A fence is told with that code, and each datacenter's has its own number. So for 23 s every attempt named the other's.

**Fix.** Both SDKs stay with a node that tells of a fence, as the TypeScript client already did over HTTP.

**Tests.** `TestACreatePassesAFenceWhereItMetIt` in `client`, with a mutant, and its twin in `framed.test.ts`. In the first case, all 40 now succeed.

**Cost.** None.

**Reviewed.** A tester read the fix in both SDKs, and found nothing. With its default addresses `twoNodes` behaves as it did, so its other tests are as strict.
