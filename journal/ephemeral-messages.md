# Ephemeral messages touch no disk

<!-- topic: What an actor can do, and how it is seen -->

Each move of a cursor cost two writes: the connection's count of messages, and a post in the outbox. With 50 users at 30 Hz, a relay with no state wrote 4.5 to 15 MB a second.

## Going out

A host sends the leader an `Ephemeral` frame at the moment when a reply could leave: every earlier write is saved, and it has a lease. The leader pushes it on the channels that posts use.

| Option | Why it lost |
|---|---|
| The host sends straight to gateways | It saves a hop at home, but a host knows no gateway and reaches no other datacenter. It also could not keep the order with posts. |
| Number them as posts, and do not store them | A follower that missed one would find a gap and close, and the next number would itself need saving. |
| Promise "at most once" | A hook whose run is not saved runs again if its host dies before answering. Only a write could prevent that. |

Each message has the number of the next post, which is its place. The gateway drops one that a later post has overtaken, or a cursor could move after "this user has left".

**Two wrong guesses.** The design had the leader drop a message while any post was withheld for its witness. But a host sends as soon as it hears of the commit, which is before the leader knows that it has heard.
So every message that followed a post of the same handler would have been dropped. The leader now keeps a small queue behind withheld posts.

I then assumed that a message from *before* a post would reach the leader first. On real processes it never did: the leader asks for the witness before it sends `Saved`, so the post was published first, every time.
The simulator passed, since dropping is allowed. The conformance suite, which demands that some arrive, did not. Such messages now travel in the post's own `Save`, in a field that is not stored.

## Coming in

The host keeps the count in memory if the hook wrote nothing and sent only ephemeral messages. Each message names the oldest that its gateway has not seen handled, and the next generation goes on from there.
A hook that sends nothing at all is still saved, since programs were promised that it runs once. A bound socket is never handled by another generation, so there any hook that writes nothing is free. That is the case that tldraw needs, whose sends come later, from a timer.

## Older nodes

No cluster version is needed, since nothing is stored. But both hops must ask first. A leader of 0.1.0 charges a host for each unknown frame as for a refusal, which would slow its heartbeats, so a `Lease` says whether to send any.
A gateway of 0.1.0 would leave the messages out of its count of what it has taken, and its window would close for good, so a `Follow` says whether to push any.
