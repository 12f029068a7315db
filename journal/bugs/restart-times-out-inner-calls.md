# After a restart, handlers that made many calls timed out

Found by an outside test of a fix. No release had it after a clean restart.

**How it showed.** A handler made 120 calls in 0.2 s. For 23 s after its datacenter had restarted, it timed out.

**Cause.** [Each call then meets a fence](answered-call-runs-after-loss.md). Its sender backed off as after any refusal, and a Go host then waited for its next tick, up to 100 ms.

**Fix.** In both SDKs, hosts and clients pass a call's first fence at once. They still back off at a second, which another attempt has caused.

**Cost.** Such a call still takes one more round trip. Senders of earlier releases still back off.

**Tests.** `TestACallPassesItsFirstFenceAtOnce`, and "a first fence is passed at once" in TypeScript.
