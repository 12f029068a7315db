# The console's create could give a key a new actor after a destroy

**How it showed.** A tester of the clients put a proxy between Chromium and a node's console. It reset the browser's side of the first `PUT`, and delivered that request a second late.
Chromium sent the request again, unseen by the page. The console showed the actor, and destroyed it. Then the first copy arrived, and the key had a new actor. No error was shown.

**Cause.** The console shares no code with the SDK, so it lacked the fix for [an attempt that came late](late-attempt-creates.md): its create named no tombstone. Under `berth dev` it also repeats a request at the next node.

**Fix.** Every try names a tombstone: "0" first, and then the one that comes with `confirm_actor` (`console/web/views/actors.js: getOrCreate`).

That makes a create safe to repeat, so the page now also sends it again after a retryable refusal, for 20 seconds. It used to give up at once, and `TestConsole` once waited in vain for its actor on an overloaded machine.
Stopping every node for 6 seconds at the click had the same result. An earlier retry, which named no tombstone, had been undone because it was open to this bug.

**The other requests** were read for the same hazard. A call, a move and a destroy are pinned to an ID, so none of them creates an actor or reaches the key's next one. Each has an idempotency key, and a call is marked as a repeat.
The orders to `berth dev` have no key, so a fault or a storm may be repeated.

**Test.** "every try at a create names a tombstone, and one that is refused for a moment is sent again", in `test/e2e/browser/console.test.js`.

**Attacked.** Late copies revived nothing in eight runs. But a create that ended late opened its actor over one that had been chosen meanwhile, so that the next click could reach the wrong one.
It now opens its actor only if the page is where it was. The test is "a create that ends late leaves open the actor that was chosen meanwhile".

**Cost.** Creating a key's next actor takes one more request. A create that is refused throughout is reported after 20 to 30 seconds, where it took up to 10.
