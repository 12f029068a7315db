# What "off" may decide
<!-- topic: The standby copy -->

**The problem.** A namespace's setting reaches each node in its own time, and in no order with bindings. Yet a node that saw "off" erased its copies, erased the state of an actor that had left, and skipped recoveries.
Outside tests found five ways in which that took an actor's only state. The simulator had found none, since it never switched the standby in a run with failover, and dropped its checks of recovery in the runs where it did.
With `switchSeeds`, 75 of 600 seeds failed. Some of those failed on a check of two copies, which cannot hold under "off".

**The rule.** The setting only starts and stops sending.

- A holder that sees "off" takes each copy for spare, and asks its home. The home releases it once it sees "off" too, has recovered the actor, and has heard every datacenter since its last restart. The record stays, as after any release.
- A former home keeps the state of an actor that had a failover lease, whatever it knows of the setting.
- A recovery is skipped only if the standby has never been on, by settings that a majority had after the loss. The shard saves that it has checked, so a later cut stops nothing.
- Whoever knows of a later setting than the asker answers a search as doubtful. A leader takes no older "off" than an earlier leader's "on".

| Option | Verdict |
|---|---|
| Make the command check that no recovery is pending | Rejected. Any check races with a loss, and does nothing for a stale view. |
| Put the setting's version in the adoption | Rejected. Its proposer may be the stale one, and a home's own loss has no adoption. |
| A field "was on" in the namespace's record | Rejected. An earlier release does not start on it. A version above 0 says as much, now that a namespace which begins as off keeps version 0. |
| Erase the released record too, and note the erasure | Tried. A former home then doubts itself for good, so blank actors that failed over were told of a loss. The simulator showed that four times in its first few hundred seeds. |
| End "off" with a decided fact, "no copies are left" | Not built. It would spare a recovery the wait for a second datacenter that is down, which is the wait that the default setting has anyway. |
| Wait for cluster version 3 | Not needed. An older holder erases as it always did, and an older home releases nothing until it is upgraded. |

At first the copies that were set aside before the "off" still went with it. [Now only those do](bugs/off-erases-set-aside-copies.md) that a list of datacenters has failed for.

**Cost.** "Off" frees space only while the home is in reach, and leaves a record of under 100 bytes for each live actor. After a loss, a namespace that was ever on waits for every datacenter that is not declared lost.
So does one that an earlier release created as off. One that was never on waits about a second, for its node's next census.
