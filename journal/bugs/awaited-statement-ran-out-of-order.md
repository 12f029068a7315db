# An awaited SQL statement could run after a later one

**How it showed.** In a review of [SQL that is awaited](../sql-that-is-awaited.md), before any release had it. A handler called `execAsync("delete from t")`, inserted a row with `exec`, and then awaited the delete. Both succeeded, and the row was gone. The manual says that the awaited one fails.

**Cause.** It compared the file's stamp with the one that it had read when its turn at the thread came, which is always after the call has returned. A change before then went unseen. Behind another actor's statement, that could be for seconds.

**Fix.** The thread counts a handler's synchronous changes, and a statement fails if the count has moved between its call and its start. To read the stamp at the call would not do: the header may not be loaded, and the handler's earlier awaited statements rightly change it.

**Test.** "an awaited statement never runs after a later one that is not awaited", in `sqlite.test.ts`.

"An awaited statement is part of its handler" took one turn of the event loop to mean that its statement had begun and not ended. On a busy core it ended within that turn in 59 of 604 tries. The test now waits for the statement's first read, and asserts the same.
