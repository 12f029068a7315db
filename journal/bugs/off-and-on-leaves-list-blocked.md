# Turning the standby off and on did not free a list of datacenters

Found by an outside test of the operator's tools. 0.2.0 does not have it, since its "off" erased every copy.

**How it showed.** A list failed for copies that were set aside. The standby was turned off and on, as the error advises, and the list failed again.

**Cause.** An "off" erases only the copies that a list has failed for while the standby was on (`shard/standby/hold_sweep.go`). So it misses a list that came together with an "off". And the sweep sees only the present setting, so an "on" that follows at once hides the "off".

**Built, tested and taken out.** The namespace's record kept the version of its last "off", each copy kept the version at which it was first in a list's way, and it was erased once the first was the later. `--standby off` counted though the standby was off already, by a new field of the admin API.
The test below passed, and so did both forms on a cluster. But a repeated `--standby off`, as any script would give, then erased what may be an only copy. That is too much to pay for a list that waits.

**Fix.** An "off" erases no such copy any more. [`berth backup discard`](set-aside-copy-expires.md) does that and nothing else, whatever the setting is.

**Test.** `TestOnlyADiscardErasesACopyThatIsSetAside`.
