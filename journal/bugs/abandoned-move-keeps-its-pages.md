# An abandoned move leaves its pages at the next home

**How it showed.** By reading. A next home erases a move's pages when the key has another version, or when a later move sends its own. If a move is given up and never repeated, neither happens.
0.1.0 did the same, but a move that copies first lasts longer, and may leave a gigabyte. It is at most one copy of an actor in each datacenter, and no quota counts it. No answer is wrong.

**Why the next home cannot just erase them.** Once it has answered the last page, the old home may propose the move however late. Only the key's next version ends that doubt.

**Fix.** A namespace's list already had the next home ask the old one for a version that changes nothing. It now does so for any arrival that has not changed for a minute, 128 at a time (`shard/residency/stalled.go`).
To erase an arrival that is not yet whole, and ignore its other pages, needs no version. That was built first, and dropped: it misses every move of one page, and would have been a second rule.

**Cost.** The actor is stopped once, for a round of consensus, a minute or two after its move has failed. No format changes.

**Tests.** `TestTheCopyOfAForgottenMoveIsErased` and `TestAWholeCopyOfAMoveThatWasNeverProposedIsErased`.
