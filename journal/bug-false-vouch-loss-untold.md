# After a false vouch, a moved actor loses writes and is not told

**Open.** An operator vouches that no disk of a cut-off datacenter is old, and is wrong. An actor that had moved away then runs there too, and takes writes.
At the heal that copy is dropped, and the true copy is never told. The audit's scenario `vouch 4` has shown it twice.

**Cause.** The old home reports its loss to the actors that it has. This one's true home has lost nothing.

**Fix.** None has been tried. The old home could pass on which actors wrote under the operator's word.

**Test,** which is expected to fail. `TestAnActorIsToldOfTheWritesThatASecondCopyLost` in `internal/shard`.
