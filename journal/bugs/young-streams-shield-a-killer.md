# Young streams shielded one that killed its hosts

**How it showed.** Found by an outside test of [an earlier fix](stream-kills-hosts-late.md). A stream killed its host after 12 s, and was reopened. Other users ran streams of 9 s on new actors, and tried each once more after a failure.
Twelve hosts died in 160 s, and the killer was never put off.

**Cause.** Any suspect's work that was not a long stream outranked every long stream. Some stream that had lost one host was always running, so the killer was never on trial.

**Fix.** Both hosts rank work by the hosts that it has lost. Being a long stream only breaks a tie.

**Cost.** A harmless long stream that has lost three hosts now outranks slow work that has lost fewer, and may be refused for 18 s in its place.

**Tests.** `TestYoungWorkDoesNotShieldALongStreamThatHasLostMoreHosts`, and its like in `trial.test.ts`.
