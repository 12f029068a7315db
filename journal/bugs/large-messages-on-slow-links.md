# Large messages failed on slow links, and one client could stop the others'

The limit rose from 1 MiB to 32 MiB, and every test ran on loopback. Clients that were slow, under a simulated clock, showed four faults.

| How it showed | Cause | Fix |
|---|---|---|
| A client that read 9 MiB at 1 Mbit/s was cut off after 45 s, with 5.5 MiB. It could never have opened the board. | The node's ping waited behind the message. | Each 256 KiB that the connection takes counts as an answer. |
| A client that sent and never read kept its large messages for ever. Two of 32 MiB are all the room that its namespace has at the node. | Whatever a client sent made a ping needless. | That does not count while a large message waits for it, so it is dropped within a minute. |
| On a node of 1 GiB, one unfinished upload of 20 MiB closed every other with 1013. | It had the right to go on without room, and also kept the half of the account that it had reserved. The others then waited only for that right. | It gives back its reservation when it takes the right, and the others wait for either. |
| A client was cut off if its large message came behind 30 s of work for its actor. | The node stops reading until the earlier messages are handled, and the client's time ran meanwhile. | The time starts after that wait. |

Sending the message as fragments would let pings through, too. But it changes what every client and proxy sees, where counting the writes changes nothing.

**One slow reader.** That left a client that reads slowly with its messages' room for as long as it reads, and others' large messages closed with 1013.
Now no recipient takes a second message past half of the pool, and a quarter beyond that is kept for recipients who have none waiting (`httpapi/largeroom.go`). A recipient is a token's subject, or else a socket.
Closing the slow reader instead was not built: two honest slow clients would close each other for ever.

**Cost.** A message in the reserve is charged at most that quarter, so on a node of under 4 GiB it may take up to 32 MiB more than is counted. Small messages have less room while the reserve is in use.

**What stays.** A second slow subject can take the reserve. Any bounded room is filled by enough slow readers. An upload still has two minutes, so 32 MiB needs 2.2 Mbit/s.

**Tests.** The last four in `internal/node/httpapi/largemessage_test.go`, and `slow_reader_test.go`, whose last shows what stays and is expected to fail.

**One slow reader of broadcasts.** An outside test then showed it with one slow reader, which joined a broadcast that a fast one had put in the reserve. And only a message's first reader was asked for room, so a slow first one closed the fast ones.
Now every reader is asked, and sharing a message follows the same rule as taking it. A socket that may not share waits for a download of its own, and closes with 1013 after 20 s, as it would alone. That costs a second download.
The tests are `TestASlowReaderOfBroadcastsLeavesRoomForOthersLargeMessages` and `TestABroadcastNeitherWaitsForASlowReaderNorLendsItRoom`.
