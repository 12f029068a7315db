# A firewall that rejects, and one old disk, made two histories

**How it showed.** An isolated voter kept its lease while the other two went on without it. When one of those came back on an old disk, the isolated one vouched for it.

**Cause.** A refused connection renewed the lease, as proof that the other node was not running. A firewall refuses in the same way.

**Fix.** Only answers renew a lease. The probe, and the store's input for refusals, are gone.

**Tests.** `TestVoterThatWasOutOfTouchDoesNotVouch` and `TestVoterThatOldDisksLeftOutDoesNotVouch` in `internal/store`. The test that first showed it was the former with refusals fed to the store, which can no longer be told of any.

**Tests that were replaced.** `TestSecondRestartWithOneNodeDead` and the drill of a second restart now keep the restart within the lease, or heal the cut. The mutant `store_refusal_renews_a_lapsed_lease` was deleted. An independent check found that this left the slow restart untested for most pairs of nodes, and added `TestSlowSecondRestartWithOneNodeDead`.

**Cost.** In a datacenter of three nodes with one dead, a second that is down for over 3 s costs a takeover. In a cut that waits for the heal, or for `berth dc vouch --cut-off`.
