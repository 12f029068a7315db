package disk

import (
	"encoding/json"

	"berth.dev/berth/internal/wire"
)

func (d *Disk) label() Label {
	d.relabelling.Lock()
	defer d.relabelling.Unlock()
	return d.Label
}

// Versions returns those that the label records.
func (d *Disk) Versions() *wire.Versions {
	l := d.label()
	return &wire.Versions{Newest: wire.NewestVersion, Floor: uint32(l.Format-oldestFormat) + wire.Version1, Active: max(l.Active, wire.Version1)}
}

// RaiseVersions durably replaces the label, and lowers nothing. A crash leaves the old label or the new.
// It may be called while the store runs, by one goroutine at a time.
func (d *Disk) RaiseVersions(v *wire.Versions) error {
	v = d.Versions().Merge(v)
	raised := d.label()
	raised.Format, raised.Active = oldestFormat+int(v.Floor-wire.Version1), v.Active
	text, err := json.Marshal(raised)
	if err != nil {
		return err
	}
	draft := d.Path("label.new")
	if err := writeFile(d.FS, draft, seal(text)); err != nil {
		return err
	}
	if err := d.FS.Rename(draft, d.Path("label")); err != nil {
		return err
	}
	if err := SyncDir(d.FS, d.Path()); err != nil {
		return err
	}
	d.relabelling.Lock()
	defer d.relabelling.Unlock()
	d.Format, d.Active = raised.Format, raised.Active
	return nil
}
