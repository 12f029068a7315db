# The tldraw server brought a deleted first page back

**How it showed.** An outside test of the clients found it. "Page 1" was deleted, and was there again after a reschedule.

**Cause.** Each instance put tldraw's initial records under the saved ones, and a deletion leaves no record.

**Fix.** A board saves them once, with its schema. A board of the earlier server has no schema, and so gets those that it lacks. The schema also lets a newer tldraw migrate the records, which no test here can show with one release of it.

**Tests.** "the first page stays deleted" and "a board that has saved only its changes opens whole", in `test/tldraw/board.test.ts`.

**Cost.** A board's first connect writes about 2 KB more.
