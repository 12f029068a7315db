# A large message is fetched, and never saved

<!-- topic: What an actor can do, and how it is seen -->

A tldraw board of 3,000 shapes could not be opened, because its first message was over 1 MiB. One of 20,000 is 8.8 MB, for every user who opens it.

| Option | Why it lost, or won |
|---|---|
| Raise the limit | A 32 MiB frame is past the store's largest batch, and stalls leases and votes behind it. |
| Save the pieces as posts before the handler's writes | It outlives a host. But the actor's later calls wait for all of it, and each opening of a board is written to three disks. |
| Save a header with the writes, and the pieces as later posts | Calls go on. But a party's other sockets still wait behind the pieces in its window, and a few openings pass the 64 MiB that an outbox keeps, which closes them all. |
| Save only the header, and let the gateway fetch the pieces by calls | Chosen. It touches no disk, and calls already have routing, retries and admission. |

The price is that a socket closes with 1012 if the generation ends during the second or so of the fetch. That keeps P8. An upload has no such limit, since the gateway holds the message until it is handled, and sends the pieces again.

The header also has a close's code. A node of 0.1.0 sees only that, so it closes the socket and does not skip the message. I had expected an old leader to pass the size on, but a node drops the unknown fields of a host's frames. An upload ends with a new kind of event, which an old host refuses, where a new field would have given it an empty message.

## Memory

A download takes all its room at once, from the share for slow sockets, and waits if half of that is used. A broadcast is fetched once for each gateway.
A WebSocket does not say how long a message will be. Reserving 32 MiB for each would let three slow clients fill a node's share, and reserving bit by bit lets readers deadlock.
So they reserve bit by bit, and one reader in each namespace may go on without room, until its message is handled. A host keeps 256 MiB for each shard. Past that it closes the newest message's recipients with 1013, so that the oldest finish.

On the busy test machine, with the cluster on three cores, 32 MiB went up and came down again in 1.5 to 2.7 s, and had reached a socket in eu-west 1.1 s later.

The code in the header caused one bug, which the simulator found. A generation that ends reports its unsaved closes for late sends, and knew those by that code. So a header that was never saved closed healthy sockets, seconds later.
