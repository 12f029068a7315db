# Two commands misled

**How it showed.** `berth node add`, repeated with a corrected `--http` or `--address-from`, said "is added" and changed nothing. After a forgotten `--create`, the status said to wait, for ever.

**The cause.** A repeat was recognised by its name and address alone. And the status had no advice for a shard that waits because too many datacenters are empty.

**The fix.** A repeat that differs in any field is refused, and the refusal says what to do. The status names `--create`, and warns against emptying a cluster that is not new.

**Tests.** `TestARepeatedAddIsNotSilentlyIgnored` on a cluster, and `TestTheStatusSaysWhatToDoAfterAForgottenCreate` in `internal/node/status`.

**Cost.** None.

The guide to replacing the authority also left its `next` folder behind, so a second replacement went on with the old key. It now removes that.
