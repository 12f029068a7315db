# A WebSocket's connect delayed its actor's recovery

Found by an outside test of failover.

**How it showed.** An actor that was used only through a socket answered `unavailable` for 21 s after the declaration. The reference says that sockets cause no such wait.

**The cause.** A connect leaves a brief receipt, which the copy left out. A copy that lacks one is not used until that has expired.

**The fix.** A connect's key has a prefix, and a slot that has only such receipts is copied.

**What lost.** Not counting it as left out would let a repeated connect run its hook twice. A kept receipt would last ten minutes, and count against the actor's limit.

**Cost.** One more small entry in the copy for each connect.

**Test.** `TestAConnectHoldsUpNoRecovery`.
