# A tenant can make a datacenter look down

**Open.** A tenant's hosts can make `berth status` call a healthy datacenter down.

**Cause.** The hosts' names and methods make a node's report too large for a frame.

**Fix.** None has been tried yet.

**Tests,** which are expected to fail. `TestATenantsHostsCannotMakeADatacenterSeemDown` in `e2e`.
