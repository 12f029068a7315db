# Links that were all down at once never came back on a starved machine

**How it showed.** In the audit of promises (`minority 0`, seed 1083615120), 23 of 25 nodes were paused for 9 s. The links inside each datacenter came back, and those between datacenters did not, for the remaining 80 s.
Three clusters shared four cores, and the same seed passed alone. It reproduces with no fault at all: `berth dev --nodes-per-dc 5 --shards 8` on two cores never served, though two cores are enough to run it.

**Cause.** It is a congestion collapse. A dialler gave a handshake 1.5 s, and then dialled again at once. While a link was down, each of its ends also dialled every 2 s to swap rosters.
That is some 500 handshakes a second among 25 nodes, and nothing lowered the rate. Once they took over 1.5 s, all the work went to diallers who had gone.
Here the queue was in the delay proxy, which held up to 20,000 descriptors. But the missing backoff is the node's, and real nodes that are short of CPU would do the same to each other.

**Fix.** It has four parts.

1. The wait for a TLS handshake doubles after each slow attempt, up to 12 s. A cut fails the TCP connect, which still gets 1 s, so a heal is noticed no later.
2. Swaps of rosters that have timed out take turns, one for each other datacenter.
3. The greeting after the handshake at first kept its 1.5 s, since each side learns its peer's clock from it. If it times out, the peer is there but busy, and the dialler waits for a random part of its patience.
4. The proxy's courier shares no lock with the connections that are being made or ended. A dump had 309 goroutines queued for it.

**What each gains.** These are single runs of 25 nodes on two cores of a busy machine. The last two columns are the time until a create succeeded after all nodes had been paused for 5 s, beside so many busy loops.

| Parts | Serves after | 6 loops | 16 loops |
|---|---|---|---|
| None | not in 30 s | | |
| 4 | not in 22 s | | |
| 1 | 8 s; in another run, not in 30 s | | |
| 1 and 2 | 9 s | | |
| 1 to 3 | 12 s; 24 s | 14 s | not in 30 s |
| All | 9 s | 13 s | 7 s |

**Wrong guesses.** The courier's lock was the first suspect, and removing it alone only let the proxy run out of descriptors. The first experiments used one core, where nothing helped:
with all four parts, some links come up there and are lost again. So the fix moves the limit, and a machine can still be too small.

**Test.** `TestKeepWaitsLongerForANodeThatIsShortOfCPU` never connects without the first part. The others have only the runs above.

**A slow greeting.** Part 3 left a node that took over 1.5 s to answer with no link for ever. After a slow attempt the greeting now gets 4 s, which is all that any frame gets: a node that is slower could keep no link.
The clocks are then put right (`transport/dial.go: correctClocks`). The dialler pings before any other frame, and takes the welcome to have come after 1.5 s.
So for up to 8 s it may read the peer's deadlines up to 2.5 s early, and never later than before. `TestKeepWaitsLongerForANodeThatIsSlowToGreet` shows it. The runs above were not repeated.

**What is left.** A link whose reader gets no turn for 4 s is closed, and costs another handshake. `TestANewLinkStaysUpWhileItsNodeIsBusyWithOtherHandshakes` shows that step of the collapse, and is expected to fail.
Nothing was built for it. A link might drop its stale frames and keep its TLS session. A dialler also forgets its patience as soon as one link has come up, and so wastes a handshake after each loss.
