# `--create` formats the disk of an added datacenter

**How it showed.** By reading. `berth node --create` refuses an added node, but accepted the first nodes of an added datacenter.
Their shards would then have taken themselves for founders, and skipped the rejoin on which the safety of an addition rests.
A lone founder that had ever restarted would have taken their first `Renew` for proof that it had forked, and told its operator to empty the only disks that had data.

**Cause.** Those nodes count as their datacenter's founders, so that they have its replicas from the start. The check looked only at the node.

**Fix.** It looks at the datacenter too. A founder also stops only for a life that it has not met, and life 0 is none.

**Test.** `TestANodeOfAnAddedDatacenterIsNeverCreated`.
