# A datacenter that only some shards had retired passed for lost

**How it showed.** An outside test interrupted a retirement in its last step, and switched the datacenter off. The status said that it had been declared lost, and advised a command that never ended. A deletion or an upgrade would have skipped it.

**Cause.** The status believed any one leader, and a shard's retirement is its declaration of loss.

**Fix.** Every shard that reports must say so (`node/status/assemble.go: declaredLost`). The retirement names the silent datacenter, and says to start it or declare it lost. A cancellation that is too late now changes no shard.

**Test.** `TestADatacenterThatOnlySomeShardsHaveRetiredIsNotLost`.

**Cost.** None.
