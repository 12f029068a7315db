# Behind a long stream, a close hook got a made-up code

**How it showed.** An outside test of the clients found it. A client closed with 4000 "resign" while its actor ran a stream of 35 s. The hook got 1012, as for a node that has vanished.

**Cause.** A gateway gave a close up after 20 s, and left the connection for the home to sweep.

**Fix.** While its tries fail only for want of time or room, a close with another code than the sweep's is repeated for up to an hour.

**Test.** `TestACloseWaitsForAnActorThatIsOnlyBusy`.

**Cost.** A node keeps such a socket's record for that long, and repeats its call. An actor that takes no call for over an hour still gets 1012.
