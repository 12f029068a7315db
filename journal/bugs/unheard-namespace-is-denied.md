# A node denies a namespace of which it has yet to hear

**Open.** A node that has not heard of a new namespace answers with 404 `unknown_namespace`, which is not retryable. A new origin gets 403 in the same way. Nothing has run, and no data is lost.

**How it showed.** A tester of the clients created a namespace while one datacenter was cut off. That datacenter denied it for all of the cut, and for about 0.5 s after it. `berth namespace create` does name such a datacenter.
A node that was frozen only during the create denied it for a second afterwards, and the command does not name that.

**Cause.** A node answers from its own copy of the records, and asks for news once a second.

**What was tried.** The refusal is now retryable [while the node knows that it is not current](thawed-node-denies-new-namespace.md). That covers one node that is paused for over 5 s.
A later tester paused two or three together. The first to go on became current with no neighbour to tell it of the record, and denied the namespace for 80 to 310 ms, in four runs of six.
The rest needs a majority of datacenters to confirm each such refusal, and the check of a request would have to wait for that. It has not been built.

**Test.** `TestACutOffDatacenterDoesNotDenyANewNamespace`, in `e2e`, is expected to fail.
