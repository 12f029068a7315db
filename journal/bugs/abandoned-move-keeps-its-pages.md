# An abandoned move leaves its pages at the next home

**How it showed.** By reading. A next home erases a move's pages when the key has another version, or when a later move sends its own. If a move is given up and never repeated, neither happens.
0.1.0 did the same, but a move that copies first lasts longer, and may leave a gigabyte. It is at most one copy of an actor in each datacenter, and no quota counts it. No answer is wrong.

**Why it is open.** The next home cannot erase the pages after a wait. Once it has answered the last, the old home may propose the move however late. Before that, it would have to remember the erasure, and refuse the remaining pages.
The old home could end the doubt by deciding a version that changes nothing, but a new leader would first have to look for the moves that the last one began.

**Test.** `TestTheCopyOfAForgottenMoveIsErased` is expected to fail.
