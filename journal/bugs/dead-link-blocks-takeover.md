# After a power cut, one dead link kept a datacenter down

**How it showed.** Two of three nodes could not reach each other, and both reached the third. The shard served until a power cut, and never after it.

**Cause.** Joining and takeovers need an answer from every voter, and the store's packets went only by direct links.

**Fix.** A replica that waits also asks by way of a node that it does hear (`store/relay.go`). Only questions and answers go that way. Raft does not, so a voter that its leader cannot reach is still suspended,
and a relayed answer is no sign that an election can succeed.

**Tests.** `TestAPowerCutHealsWithOneLinkDown` and `TestTwoVotersThatLoseTheirLinkGoOnWithTheThird` in `internal/store`. It has not been run on real processes.

**Found later.** If the link between the only two voters died when the third had just caught up, and the third's log counted as the newest, the shard stayed down until the link was mended.
The voters left the takeover to the third, which heard both and saw no need for one. A node that does not vote now takes a voter's word that it is stuck (`store/takeover.go: viable`, `TestANodeThatReturnsBridgesADeadLinkBetweenTwoVoters`).

**Cost.** One more kind of item in the store's packets, and one more field in its answers. While a shard waits, each question to a silent node is sent twice.
