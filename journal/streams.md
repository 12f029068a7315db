# Streamed replies
<!-- topic: What an actor can do, and how it is seen -->

An agent's answer comes a token at a time, and takes longer than the 10 s that bound every request. The rules are in
[docs/host-protocol.md](../docs/host-protocol.md#streams). Only the chosen design was built; the others were rejected on paper.

## Outliving ten seconds

Much leans on `wire.MaxTimeout`: how long a gateway asks clients to confirm a new actor, how long a destroyed actor's receipts are kept, how far back
an inquest can speak, and how long a destroy waits for a stop. The valves also take a request that is under way for load.

- **A request with a longer deadline.** Each of those bounds would have to grow to minutes, for every call.
- **A request that ends when its turn comes.** The host answers "opened", and what follows is no request at all. This won. Retries, pins, inquests, lines and valves
  did not change, since all that they ever see is a call that was answered within 10 s. A stop cancels the stream, so its patience did not change either.

The price is that a host which dies between the start of the handler and its first token breaks the stream, though a retry would have been harmless.

## No repair

A stream could resume after a lost frame, if the host kept its parts. It could not after a lost host, unless every part were saved, which is a commit for each token.
Callers would have to handle a broken stream either way. So parts are numbered, and a gap ends the stream with `stream_broken`.

That was too brittle at first. A stream broke in a test with no fault, on a starved machine. A link is doubted after 0.7 s of silence, and frames then go round it or
are dropped, though the connection is still open and has lost nothing. Freezing the caller's nodes for 1.5 s, or cutting them off for 1.2 s, broke a stream in the same words.
So a stream's frames now keep to the connection that its request came by. The price is that it no longer goes round a link that has really died, which had worked only if no part was on its way.

Another broke as it opened, just after a heal. A gateway repeats a request whenever its way changes, and a repeat that takes a shorter way can be told "an earlier attempt has the stream"
before that attempt's opening arrives. We saw the error once and read the cause from the code. The gateway now waits a second for the opening.

A receipt has the result and no parts. Giving it to a repeat that asked for a stream would skip them silently, so that is an error, `parts_lost`.
In 1,500 seeds a repeat met it 361 times.

## One run for one request

We promised that Berth never retries a stream whose handler has started, and [the second audit](audit-second.md) showed that it did: 4 to 20 times in each run, and with no fault at all.
Whoever hears nothing sends the call again, and each attempt goes on with retries of its own. The stream opens to one. If that run fails or is cancelled there is no receipt, so another attempt runs it again, unheard.

| | Reruns in an audit | |
|---|---|---|
| As it was | 4 to 20, in seven runs | |
| A home makes one request of all the attempts, and a gateway withdraws those that it gave up on | 0, 1, 1 and 2 | 110 lines (`88a0601`). It cannot recall an attempt that is on its way, or one that the client left at another node. We had written that into the promise as a limit. |
| The host remembers the streams that it has opened | not built | It forgets with the generation, and a reschedule is a common end of a stream. It must also tell Berth's retry from a caller's repeat. |
| Only a repeated attempt waits for its reader | not built | It costs nothing as a rule, but the late one may be the first. |
| **The handler starts only when the reader answers the opening** | none, by construction | A caller answers one opening, so there is nothing to recall or remember. |

The last won, and the second was taken out again. **It costs a round trip before the first token:** next to nothing in the actor's home, and 40 to 150 ms from abroad, in which the actor does nothing else.
We first thought that too dear. But a model's first token takes longer, a second run is paid for twice, and the promise needs no footnote.

Berth's own retries can now never meet a receipt of their stream, so the simulator stopped reaching `parts_lost`. Its callers now repeat some streams themselves.
It had also leant on those reruns to catch `host_inner_keys_differ_by_run`, and that mutant survived. So they also repeat, as plain calls, the streams that fail with "maybe".

## One window, from end to end

Gateways hold no parts. The reader says every second what it has taken, and the host stays within 256 KiB of that. The same frame is the keep-alive, and with a flag the cancel,
so a lost cancel costs 5 s and needs no retry. A buffer at the host was considered, so that a handler could finish ahead of its reader. It needed a state for a call that
has ended and is still being sent. A window of some 3,700 short tokens does the same for most answers without one.

An actor is busy while it streams, so a reader that fills the window would hold up its other callers. It may, for 1 s in all.

## What is left

A call that uses none of this makes as many allocations as before (3 for a read, 17 for a write), but 80 bytes more of them: 708 against 629, and 1,688 against 1,608
(`go test ./internal/sdkcore/host -run '^$' -bench 'Call$' -benchmem`). `Request`, `Reply` and `Call` each gained fields. Nothing more goes on the wire.

Other calls of a streaming actor wait, even reads. Running them beside it would need a handler to say that it only reads.

## Checks

`go test ./test/sim -run TestAgents` adds agents to a seed's usual work and faults. They have checks of their own, since package `check` knows only calls that are answered once.
1,500 such seeds passed at the first try, on a busy 32-core machine, with 359 streams broken by a gateway and 119 that ended well after more than 10 s. That was suspicious, so
eight mutants were written, here and for [calls and hooks](calls-between-actors.md). The simulator caught each.

Its network reorders any two frames, which would break nearly every stream at its first part. It keeps a stream's frames in order unless there is noise.
