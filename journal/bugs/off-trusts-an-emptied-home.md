# "Off" trusted a home that had come back empty

Found by an outside test of copies.

**How it showed.** A home lost its disks, and `--standby off` was refused. Once one empty node was back it succeeded, and all twelve actors ended in `state_lost`.

**The cause.** The command needs only an answer from each datacenter, and was all that stood between "off" and the erasure.

**The fix.** The holder now asks the home, which releases nothing that it has yet to recover. See [the rule](../turning-the-standby-off.md).

**What lost.** A stricter check in the command would still race with a loss.

**Cost.** As for [its twin](off-erases-the-only-copy.md).

**Test.** `TestAnOffErasesACopyOnlyOnceItsActorIsRecovered/emptied`.
