# A late pong cost a slow reader its last messages

**How it showed.** Found by an outside test of the guards. An actor sent 100 messages of 10 KB and closed. A client that read 25 KB/s got about 85, and 1006.

**Cause.** TCP had buffered them all, and the node hung up 30 s after the close. The client's next pong to a ping among them reset the connection.

**Fix.** Once the close is written, each pong that is owed starts the 30 s again. No ping follows a close, so that ends.

**Cost.** A closed socket's connection can last 30 s more for each 64 KiB whose ping is unanswered.

**Test.** `TestOnlyAPongThatIsOwedGivesMoreTimeToReachTheClose`.
