# A Go host lost confirmed changes to a state that holds functions

Found by an outside test of hosts, within the hour of the change that caused it. No release had it.

**How it showed.** A state kept its stages as bound methods, and saved which was current by comparing their addresses. A call moved it to the next stage and was answered, and the next call found the old one. So did a state that saved its next function's name.
`actortest` and `berth dev` hid it, since they wrapped nothing.

**The cause.** To [report late changes](late-write-is-silent.md), a host wrapped each closure that the state's decoder had made. All wrappers have one address and one name.
The host first checked that wrapping left the encoding alone, but only for the state as it was decoded, and not as the handler would leave it.

**The fix.** The wrapping is gone. No trial can show that a program will never look at a function's identity.

**The test.** `TestAStateKeepsTheFunctionsThatItsDecoderMade` turns off the thorough check, as a production host does.

**The cost.** A late change inside a closure is silent again in production. Such a state's calls are spared up to six decodings.
