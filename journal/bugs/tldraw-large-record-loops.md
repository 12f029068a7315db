# A large record closed all of a tldraw board's sockets, again and again

**How it showed.** An outside test of the clients found it. Ada added an image of 1.7 MB as a data URL. Bob's socket closed over 80 times in 20 s.

**Cause.** Each record was one value, of at most 2 MiB. The transaction failed, which ended the instance, and Ada's client pushed the record again.

**Fix.** A larger record is saved in pieces, in one transaction (`records.ts`). Two other edits would have looped likewise: one with an ID that fits in no key, and one that makes the board too large for a newcomer's message.
Those end only their author's session, before the room sees them.

**Tests.** The last two of `test/tldraw/board.test.ts`.

**Cost.** A push that has an edit is parsed twice. A board has at most 30 MiB. The earlier server cannot open a board that has a record in pieces.
