# An actor's close passed for the expiry of a token

**How it showed.** An outside test of the clients found it. An actor closed with 4001 and `unauthenticated: wrong room code`. A TypeScript client whose token was a function connected ten times in 20 s, and never ran `onClose`.

**Cause.** It looked only at the reason.

**Fix.** The code must be a node's too: 1008, or 4401 without the mark that a node puts on an actor's close.

**Test.** "only a node's close asks for a new token", in `socket.test.ts`.

**Cost.** None.
