# The console took a cut answer for a success, or for a refusal with no effect

**How it showed.** A review of the fix for [cut headers](cut-headers-pass-for-reply.md) found it, with the console's `api.js` in Chromium and a real cluster. A proxy ended a call's connection at every third byte of the response.
In 115 of 143 places a call that had a result succeeded with none. In 100 of 198 places a cut error was a refusal that lacked "It may have taken effect." With the page and the call on one origin, an error that was cut within its status line passed for a success.

**Cause.** The console shares no code with the SDK, so it lacked that check. It also took any error that was not a node's, other than a 502, to have had no effect.

**Fix.** An empty answer from an `http:` URL needs `Content-Length: 0`, and an error that is not a node's leaves a change in doubt (`console/web/api.js: request`). All 341 cuts were then failures that may have taken effect.

**Tests.** "the console takes an answer that ended within its headers for none" and "a proxy's error leaves the console's call in doubt", in `console-page.test.ts`.

**Cost.** The SDK's, behind a proxy that drops `Content-Length: 0`. A fault that `berth dev` refuses is also said to have perhaps taken effect.

**Attacked.** A tester looked for whole answers that are now refused, with `api.js` under Node.js and a real cluster. A call, a lookup, a reschedule, a move and a destroy passed, directly and through the relay of `berth dev`, and so did its own routes. Only a preflight is answered with 204. No cut was tried again.
