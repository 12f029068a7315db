# Large messages failed on slow links, and one client could stop the others'

The limit rose from 1 MiB to 32 MiB, and every test ran on loopback. Clients that were slow, under a simulated clock, showed four faults.

| How it showed | Cause | Fix |
|---|---|---|
| A client that read 9 MiB at 1 Mbit/s was cut off after 45 s, with 5.5 MiB. It could never have opened the board. | The node's ping waited behind the message. | Each 256 KiB that the connection takes counts as an answer. |
| A client that sent and never read kept its large messages for ever. Two of 32 MiB are all the room that its namespace has at the node. | Whatever a client sent made a ping needless. | That does not count while a large message waits for it, so it is dropped within a minute. |
| On a node of 1 GiB, one unfinished upload of 20 MiB closed every other with 1013. | It had the right to go on without room, and also kept the half of the account that it had reserved. The others then waited only for that right. | It gives back its reservation when it takes the right, and the others wait for either. |
| A client was cut off if its large message came behind 30 s of work for its actor. | The node stops reading until the earlier messages are handled, and the client's time ran meanwhile. | The time starts after that wait. |

Sending the message as fragments would let pings through, too. But it changes what every client and proxy sees, where counting the writes changes nothing.

**What stays.** A client that reads slowly keeps its message's room for as long as it reads, and other large messages of its namespace may close with 1013 meanwhile. An upload still has two minutes, so 32 MiB needs 2.2 Mbit/s.

**Tests.** The last four in `internal/node/httpapi/largemessage_test.go`. `TestOneSlowReaderLeavesRoomForOthersLargeMessages` shows what stays, and is expected to fail.
A share for each subject has not been built. It would not be enough on a node of 2 GiB or less, where one message is all the room.
