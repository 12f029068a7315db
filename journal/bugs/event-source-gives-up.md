# An EventSource gave up on a task during a cut

**How it showed.** Found by an outside test in Chromium. After a cut of 30 s it was closed for good, with 1 of 80 events.

**Cause.** An `EventSource` never connects again after a status other than 200, and an early error had 503.

**Fix.** A reader that sends `Accept: text/event-stream` gets an error that will pass as a `problem` event. Going by `Last-Event-ID` would have missed one that had had no event yet. Neither SDK sends that header.

**Test.** `TestAnEventSourceGetsAnErrorThatWillPassAsAnEvent`.
