# The tldraw server had a client repeat a saved edit over other users'

**How it showed.** An outside test of the clients found it, with no fault. Ada drew while Cy pasted 4,000 shapes. Bob then moved her shape, and had that confirmed. Her next stroke undid his edit for everybody.

**Cause.** `test/tldraw/board.ts` sent the results of pushes as ephemeral messages, which a node drops behind a large one. A client notices a missing result only at its next, and then connects again and repeats the edit.

**Fix.** No result is ephemeral (`outlet.ts`). That of a push with no edit waits for the next saved message, or until 1,000 have gathered.
At first a socket's first result waited too, and `cursors.ts`, which waits for it, hung.

**What lost.** To save every result would put each move of a cursor on disk. To drop only those of pushes with no edit would still make the client connect again at its next edit, and repeat that one.

**Test.** "a client gets the result of every push, in order", in `test/tldraw/board.test.ts`, which drops every ephemeral message.

**Cost.** One saved message for each 1,000 moves of a user's cursor.
When a socket closes, tldraw's own client still repeats what it has not had confirmed, as it does with any server.

**Found on the way.** Both test kits gave a new socket the close that was meant for the last generation's bound ones. They now start a socket at the post that its connect names, as a gateway does.
