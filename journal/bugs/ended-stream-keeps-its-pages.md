# A stream that was left kept its pages

**How it showed.** An outside test of actors' state found it, in a lazy TypeScript kind. A stream prefetched and read 57 MiB, and its caller hung up. The call behind it read 24 MiB, and got the final `too_large`.

**Cause.** Only a turn that settled released the pages that were held for it. So the next handler began with the stream's count.

**Fix.** `Runner.#end` releases them, unless the handler is to be run again. They are then released as soon as a turn begins for any other call or hook, which also covers a call that times out in the queue.

**Test.** "the next call is not charged for the pages of a stream that is left", in `lazy.test.ts`.

**Cost.** None.
