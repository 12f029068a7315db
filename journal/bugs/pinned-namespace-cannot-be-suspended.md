# A namespace with a list of one could not be suspended once the cluster had grown

**How it showed.** An outside test of growth gave a namespace the list of the only datacenter, and added a second. `revoke`, `suspend` and `set --limit` then failed with "the standby needs a second datacenter".

**Cause.** Each change was judged by the whole record, and not by what it changed. The limits on a record's size did so too: one that was full of origins had no room for a suspension.

**Fix.** The list and the standby are checked only when one of them changes (`node/admin/residency.go: completeResidency`). The size is checked only when the origins grow, or the revoked subjects grow past 2 KiB (`node/admin/namespace.go: needsRoom`).

**Tests.** `TestARecordCarriesItsDatacentersOn`, `TestAFullRecordDoesNotKeepAnOperatorFromStoppingCallers`.

**Cost.** A record may pass its limit by about 2 KiB.
