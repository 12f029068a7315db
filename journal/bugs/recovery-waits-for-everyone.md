# A recovery waits for a datacenter that holds nothing

**This bug is open.** A reading of the documents and the journal found it [written down as a limit](../evacuation.md). After a declaration, any silent datacenter, even an evacuated one, stops every recovery.

**Cause.** The search for the newest copy asks every datacenter that has not been declared lost.

**Left to try.** Leave out one whose evacuation has ended.

**Test.** `TestARecoveryDoesNotWaitForAnEvacuatedDatacenter` shows it, and is expected to fail.
