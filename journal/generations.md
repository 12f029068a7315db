# Keeping generations below 2^53
<!-- topic: Exposing it, and operating it -->

## The problem

A generation is a fencing token, so it must rise even when its home has lost data and no longer knows which generations it gave out.
The home therefore started each actor at the binding's generation plus a billion times the home's incarnation number.

A move writes the last generation into the next binding, and the next home added its whole incarnation number again. In a test, one move into a home that had rejoined twice
took the generation from 2,000,000,003 to 4,000,000,005. A replaced datacenter starts at incarnation 64 or more, so about 140,000 moves into it passed 2^53, where JavaScript begins to round.
Nothing checked that bound. Nothing checked either that an incarnation gave out fewer than a billion generations.

## What was chosen

Incarnations are counted from the one that the binding names. The range of incarnation `n` starts at `binding.generation + (n - binding.home_life) * 10^9`, and is a billion wide.
A home needs only the binding and its own incarnation number to work that out, and it gets both from the other datacenters after a loss.

| Event | Adds |
|---|---|
| A wake or a reschedule | 1 |
| A move | 1, and 1 for the wake that follows |
| A new incarnation of the home while the actor is there | A billion for each number that it advances |
| An adoption | The same, up to the first incarnation that is not lost: about 64 billion |

A new actor starts at 1, unless its creator had yet to hear of the home's latest incarnation. One actor can live through nine million incarnations, or 140,000 adoptions.

Both bounds are enforced by refusal (`internal/shard/home/generation.go`):

- **The end of a range.** Wakes stop a million short of it. Moves may use the rest, since a move starts a new range. At 500 reschedules a second, one actor would get there in 23 days.
- **2^53 - 2.** Ranges are cut off there. The actor can still be adopted and destroyed, and the key's next actor starts from 1 again.

A home whose incarnation is lower than the binding's has no range, and refuses. Its disk is older than the actor's arrival.

## Options that lost, on paper

- **Hold generations in a `bigint` in TypeScript.** They also appear in JSON, and users pass them to outside systems. 64 bits would only delay the overflow by a factor of 2,048.
- **Put the incarnation in the high bits.** Incarnations of different datacenters are not ordered, so a move could lower the generation.
- **Advance only when data was really lost.** A shard cannot always tell: a loss that nobody witnessed would reuse generations.
- **Reserve small ranges by consensus.** The numbers would stay small, but a cut-off home could no longer wake its own actors once a range ran out.
- **A narrower range.** A million would allow nine billion incarnations, but an actor that wakes once a minute would use it up in two years.
