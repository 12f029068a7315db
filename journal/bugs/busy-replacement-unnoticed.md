# A replaced machine opened its store if its replacement was slow to answer

**How it showed.** By reading `TestAReplacedMachineThatBootsAgainDoesNoHarm` for what a busy machine could break. It starts the old machine many times, and requires that its folder never changes.

**Cause.** Before it opens its store, a node dials its own address, and stops if another process answers. The 250 ms that it allowed were meant for a firewall that drops, but also covered the TLS handshake and the greeting.
After a slower answer it went on until a peer told it to stop. No peer linked with it, but it had written to a folder that it claims to leave as it is.

**Fix.** The 250 ms now bound only the TCP connection. Once something has taken that, the greeting has its usual 1.5 s. A replacement that is frozen for longer is still found out through the peers.

**Test.** `TestAReplacedMachineWaitsForABusyReplacementToAnswer`, in `internal/node`.

**Cost.** A start takes up to 1.5 s longer if something at the node's address takes a connection and never answers.
