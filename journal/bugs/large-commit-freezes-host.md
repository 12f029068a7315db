# Deleting many keys froze a TypeScript host

**How it showed.** A call deleted 20,000 of an actor's 300,000 keys. The host's commit blocked the event loop for 6 s, its lease lapsed, and the actor was quarantined.

**Cause.** The sorted keys were one array, and each deletion or insertion moved all later keys.

**Fix.** They are kept in pages of at most 512, as in Go.

**Tests.** "Deleting keys does not freeze the host", in `large-table.test.ts`.

**Cost.** None.
