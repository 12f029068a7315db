// Package sockets is the part of a gateway that holds WebSockets. It is pure; the sockets themselves are behind [Client].
//
// What a client says goes to its actor as calls, numbered and pipelined (socket.go), so it gets through sleep,
// reschedule and move as any call does. What the actor says is read from its outbox at its home's leader,
// once for all of this gateway's sockets to that actor, which are a party (party.go, channel.go).
//
// It guarantees that each side gets the other's messages once, in order and with no gap, until the socket closes,
// and that a socket for which that cannot be kept up is closed with a retryable code.
//
// # A WebSocket
//
// The gateway holds it, and hosts never see it.
//
//  1. Its connect, messages and close are calls, pinned to the actor. Messages are numbered and pipelined (socket.go),
//     and the host takes each only in its turn, by the connection's entry in the state (sdkcore/host/sockets.go). A
//     client's close is not echoed until they have all been handled (node/httpapi/close.go).
//  2. What a handler sends is a numbered post, in the same Save as its writes. The home keeps posts for a while among
//     the state, in the actor's outbox (shard/outbox/outbox.go).
//  3. One gateway's sockets to one actor are a party, which follows the outbox from a number (party.go). The home's
//     leader pushes each committed post once to each party that it concerns (shard/outbox/follow.go), once the host has
//     said that it has heard of the commit, or its session has ended (shard/home/witness.go).
//     The party passes a broadcast on once, to its audience (audience.go), from which a few writers take all that each
//     socket lacks (node/httpapi/audience.go, node/httpapi/writers.go).
//  4. All that passes between one gateway and one leader is a channel of numbered frames, so one ping shows whether any
//     was lost. On any doubt the gateway starts another, and its parties follow again (channel.go). Pings also open the
//     channel's window, without which no post is pushed.
//  5. If nobody follows for a party that has connections, the home has them closed.
//  6. A host closes a socket by a post too: when a message's handler fails (sdkcore/host/sockets.go: failConnection),
//     and when a send comes after its handler has returned (sdkcore/host/late.go). If the actor no longer runs there,
//     the host calls it to say so.
//  7. An ephemeral message takes a post's way, but is not saved (sdkcore/host/ephemeral.go, shard/outbox/ephemeral.go).
//     A large one stays in memory, and passes between gateway and host in pieces, as calls (sdkcore/host/large.go,
//     upload.go, download.go).
//  8. A kind with bound sockets has an instance, through which timers queue sends and transactions
//     (sdkcore/host/instance.go). A party calls such an actor when it falls silent, so that a new generation closes the
//     sockets (probe.go).
package sockets
