# A handler's call could name the hosts' own methods

**How it showed.** Found by an outside test of access. A Go handler's `Call` with the method `$task` was answered. One that passes on a user's method and body would let that user read tasks' results, or with `$socket` close another actor's sockets.

**Cause.** A gateway lets those methods in from any request that has a chain, since only a host can send one. A handler's calls have one too.

**Fix.** Only the host knows who asked, so both hosts refuse such a name as `bad_request`, for handlers, hooks and steps. It costs nothing.

**Tests.** `TestNeitherAHandlerNorAStepCanCallAHostsOwnMethod`, and "a handler cannot call $task" in `inner-call.test.ts`.
