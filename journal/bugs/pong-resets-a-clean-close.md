# A late pong turned a clean close into 1006

**How it showed.** Found by an outside test of the guards. A client closed with 1 MB unread, and often got 1006 for its echo, though its message had been handled.

**Cause.** It answered the pings among those messages after the node had echoed its close and hung up. TCP reset the connection, and dropped what was unread.

**Fix.** While pongs are owed, the node only ends its own side after the echo, and reads until the client hangs up, for 30 s at most. Waiting for the pongs lost: many clients send none after their close. A proxy that hangs up when the node's side ends may still cause the reset.

**Test.** `TestAClientMayAnswerAPingAfterItsClose`.
