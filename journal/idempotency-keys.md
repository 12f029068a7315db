# An idempotency key names one request of one subject
<!-- topic: The protocol -->

## The problem

Only narrowed tokens had keys of their own, and a host compared nothing but the key. In the `reuse` story of `TestConformance`, one subject called another method under another subject's key, and got that subject's reply from both hosts.

## What we chose

The node that takes a client's request replaces its key with a hash of the key and the subject, and appends a fingerprint of the method and body. That takes 0.2 µs for a body of 200 bytes.
Every place that stores or compares a key therefore gets both, with no new field: receipts, outcome queries, and the keys of a handler's own calls.

- **The node makes the fingerprint, not the host.** Calls by actors have none, since [their keys name their bodies](bugs/inner-call-wrong-receipt.md).
- **The fingerprint is not simply hashed into the key.** A different request would then run as a new one, and its caller would never learn of the mistake.
- **Only a receipt refuses a call.** Refusing as soon as another call with the key is queued was the first idea. But on an actor that is still loading, a different call may be queued ahead of the true repeat, which would then be refused for good although it had been saved.
  So the later of the two gets a retryable error, which its gateway retries.
- **An outcome query now carries its call's method and body.** Otherwise it would look under another fingerprint, find nothing, and let the call run again on the key's next actor.
- **A change's token** is 48 bits of its key's hash, with the operation and the target above them. A home remembers at most 512 tokens of an actor, so it refuses a change by mistake about twice in 10^12.

Calls and changes do not share keys: hosts hold the receipts of calls, and homes the tokens of changes. Neither is ever answered from the other.

The audit numbered each request in its body, so its repeats were not true repeats. They now send the first call's bytes, and carry their own number in the trace ID (`audit/repeat.go`).
