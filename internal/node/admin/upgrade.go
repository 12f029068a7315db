package admin

import "berth.dev/berth/internal/wire"

// NeedVersion returns an error unless the cluster has reached a version. A command calls it before it turns on anything that an
// earlier release could not run beside; what names that, as in "a standby copy". Only commands ask. A node that has yet to hear
// of the version still obeys whatever a command has decided.
func (a *Admin) NeedVersion(version uint32, what string) *wire.Error {
	if active := a.cfg.Versions().Active; active < version {
		return wire.Errorf(wire.CodeNotUpgraded, "%s needs version %d of the cluster, which is at %d: once every node runs this release, run `berth upgrade finish`",
			what, version, active)
	}
	return nil
}
