# `berth dev` said that it was serving when no shard was

**How it showed.** After `berth fault lose us-east`, Ctrl-C and `berth dev`, the banner said "Berth is serving", and every call failed as `unavailable`.

**Cause.** After a restart each shard waits to hear from every datacenter that has not been declared lost. The operator needs the cluster up to declare that, so `berth dev` waits only for the nodes to start. Its banner did not know.

**Fix.** The banner says that Berth has started without that datacenter, and gives the command. The folder does not record a declaration, so it says that until the datacenter is replaced.

**Tests.** `TestTheBannerSaysWhatALossCallsFor` and `TestResumeKeepsIdentityAndLosses`.
