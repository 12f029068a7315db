# A home's first watermark covered an actor that it had yet to learn was its own

**How it showed.** In simulator seed 288793326105234343, an actor was told that its empty state was complete up to 42 s, though it had answered a write at 3 s.

**Cause.** Its home had decided the create on the fast path, and lost its disks before anyone heard. The replacement rejoined with that version still in flight, found no actor to recover, and sent a watermark. Then the version was decided, and the watermark passed for proof that the actor had saved nothing.

**Fix.** A shard that has ever lost data sends no first watermark on a stream while a version that it inherited, of a key that is not its own, is undecided. It does not go by the claim that it knows, since a rival may be the one that won.

**Test.** `TestNoWatermarkCoversAnActorWhoseCreateIsStillInFlight`, and the mutant `sender_covers_a_create_in_flight`.
