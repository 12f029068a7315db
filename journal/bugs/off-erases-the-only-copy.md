# Turning the standby off could erase the only copy

**How it showed.** By reading, and then on real processes: with a datacenter destroyed and not yet declared lost, `berth namespace set default --standby off` succeeded. Holders then erase the namespace's copies, and those were all that was left of that datacenter's actors.
An operator may well try it just then, since the status warns of a standby that lags.

**Fix.** The command asks every node first, and is refused while no node answers of some datacenter that has not been declared lost. That also covers a recovery that waits out a second outage.

| Rejected | Why |
|---|---|
| Holders keep the copies of a home that they do not hear | With the standby off nothing recovers from them, and whoever turns it off may need the state gone from that country. |
| Refuse while any actor awaits recovery | A shard does not count those by namespace. One orphan whose kind has no host would block every namespace for good. |
| Refuse while there is any lag | Off is the remedy for a standby that is full. |

**What is left.** Between a declaration and the end of the recoveries, off still erases copies that are needed. Those actors are then held for a restore, and do not start empty. The manual says to wait.

**Test.** `TestTheStandbyIsNotTurnedOffWhileAHomeIsMissing` in `test/e2e`.
