# `berth dc vouch` with no flag gave the more dangerous word

**How it showed.** A review of the operator's commands saw that no flag meant `--cut-off`, which can let a datacenter serve the past. So did an `--off` whose variable was empty.

**Cause.** The command and the API both took that word as implied.

**Fix.** Both refuse unless one of the two is given.

**Test.** `TestTheAPIIsAsDocumented`.

**Cost.** A script that relied on the default must add `--cut-off`, or `"cut_off": true`.
