# The console gave up on a create that was refused for a moment

**How it showed.** Once, on an overloaded machine, `TestConsole` waited in vain for the actor that it had asked the page to create. The log does not hold the node's answer.
Stopping every node for 6 seconds at the click had the same result: the create was answered `unavailable`, retryable, since the node had yet to hear whom operators had stopped. A stop of 2 seconds did not, and a click that was held across redraws was not lost.

**Cause.** The page sent the create once, and showed any refusal as a failure.

**Fix.** It sends a create again after a retryable refusal, for 20 seconds (`console/web/views/actors.js: create`).

**Test.** "a create that is refused for a moment is sent again", in `e2e/browser/console.test.js`.

**Cost.** A create that cannot succeed is reported after 20 to 30 seconds, where it took up to 10.
