# A stream that a slow page broke kept its pages

**How it showed.** An outside test that followed other testers' leads found it, with a pause of 0.3 s. After a slow page had broken a stream, a call that read 24 MiB got the final `too_large`.

**Cause.** `Runner.runAgain` held the pages for the next run, though a stream has none.

**Fix.** That of [ended-stream-keeps-its-pages](ended-stream-keeps-its-pages.md). To release them only where a stream is cut off would have missed this.

**Test.** "the next call is not charged for the pages of a stream that breaks", in `lazy.test.ts`.

**Cost.** None.
