# A refused declaration of loss destroyed state

**How it showed.** Two of a datacenter's four nodes were down. `declare-lost` failed with `still_heard`, and 12 of 24 actors lost their state all the same. With two of three down it succeeded, beside a running node.

**The cause.** Each shard decided for itself, and hears only its like in the other datacenter. So a shard with no leader there passed for a silent datacenter.

**The fix.** The node that is asked first requires that neither it nor any node that answers it has a link to that datacenter (`node/admin/poll.go: NeedSilence`).
It then has every shard check the declaration without saving it, looks at the links again, and only then lets the shards save it (`node/declare.go`).

**Tests.** `TestARefusedDeclarationOfLossLosesNothing`, and in the soak `TestADatacenterWithARunningNodeIsNotDeclaredLost`. `TestACheckOfADeclarationSavesNothing` in `internal/shard`.

**Cost.** Up to three more round trips for the command. `Request` and `Ask` have a new field.

The shards [do not check again as they save](partial-declaration.md), so none refuses what another has saved.
