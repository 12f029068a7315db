# A dial waited for a token's source that hung, though the last token was good

**How it showed.** By reading. A host that redialled when a new token was due waited for the source, for up to 10 s in Go and 5 s in TypeScript. Its lease could run out meanwhile.

**Cause.** A dial asked for a token just as a refresh does, which can afford to wait.

**Fix.** In both SDKs a dial of a host, or of a client over frames, waits 250 ms and then uses the last token, unless that has under a second left or a node has refused it. The source is still given its time.
The connection gets the new token within 250 ms, even if that came while it was dialling.

**Tests.** `TestADialWaitsForASourceThatHangsOnlyIfItHasNoGoodToken`, with a mutant, `TestATokenThatCameDuringADialIsSentAtOnce`, and the last two of `slow-token.test.ts`.

**Cost.** If the last token's key was withdrawn while nothing was connected, and the source is slow, one dial is refused.
