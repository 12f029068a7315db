# One of six voters could not be retired once there was a seventh datacenter

**How it showed.** An outside test tried that on a cluster that 0.1.0 had founded. The command failed with "6 voters: want at most 5".

**Cause.** It passed the vote on, and so named six again.

**Fix.** A vote is passed on only up to five (`ops/cli/retire.go: votersWithout`).

**Test.** `TestTheSixthVoteIsNotPassedOn`.

**Cost.** None.
