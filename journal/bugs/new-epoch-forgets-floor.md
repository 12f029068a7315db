# A half-refilled disk passed for a whole one after a takeover

**How it showed.** By reading, and then in the store's simulator. An emptied disk had some of its log back when the power failed. It entered the next epoch, and the only node with every commit died before it had joined.
After `berth dc vouch --off` commits were gone, no loss was recorded, and `--cut-off` would have served them.

**Cause.** Entering an epoch cleared the floor, which is the only sign that a disk is being refilled. Joining set it again, but only a round of answers later.

**Fix.** A replica that is short of its floor takes the new epoch's base as its floor (`enterEpoch` in `store/epoch.go`).

**Test.** `TestRefillThatWasCutShortIsRememberedInTheNextEpoch` in `internal/store`.

**Cost.** None.
