# Turning the standby off could erase the only copy

**How it showed.** By reading, and then on real processes: with a datacenter destroyed and not yet declared lost, `berth namespace set default --standby off` succeeded. Holders then erase the namespace's copies, and those were all that was left of that datacenter's actors.
An operator may well try it just then, since the status warns of a standby that lags.

**Fix.** The command asks every node first, and is refused while no node answers of some datacenter that has not been declared lost. That also covers a recovery that waits out a second outage.

| Rejected | Why |
|---|---|
| Holders keep the copies of a home that they do not hear | With the standby off nothing recovers from them, and whoever turns it off may need the state gone from that country. |
| Refuse while any actor awaits recovery | A shard does not count those by namespace. One orphan whose kind has no host would block every namespace for good. |
| Refuse while there is any lag | Off is the remedy for a standby that is full. |

**Test.** `TestTheStandbyIsNotTurnedOffWhileAHomeIsMissing` in `test/e2e`.

## After a declaration

Found by a review of the standby, and shown on real processes by an outside test.

**How it showed.** A home was declared lost, and the standby was turned off while its actors waited for their recovery. All twelve lost a `replicated` write.

**The cause.** A holder erased every copy as soon as it saw "off", and the new home gave its recovery up.

**The fix.** A copy goes only when its home releases it, and a recovery goes on under "off". An actor that is recovered then is held until a restore or a release, since its copy may be far older than its backup. See [the rule](../turning-the-standby-off.md).

**What lost.** A count of pending recoveries in the command races with a loss.

**Cost.** Space is freed later, and a recovery under "off" waits for every datacenter. A release has a new optional field.

**Test.** `TestAnOffErasesACopyOnlyOnceItsActorIsRecovered`.
