package lead

import (
	"maps"
	"slices"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/wire"
)

// residencyPrefix starts the keys, in the table Progress, of the lists of datacenters that the shard has saved.
const residencyPrefix = "residency/"

// copiedPrefix likewise starts those of the last version of each setting under which it has copied state.
const copiedPrefix = "copied/"

// settings checks what the node knows of the namespaces against what the shard has saved. An earlier leader may have told an
// operator that it obeys a list, or have sent copies, and this one's node may have missed that setting.
type settings struct {
	saved         map[string]*wire.Residency // by namespace
	copiedUnder   map[string]uint64          // likewise
	given, usable *wire.StandbySettings
}

func (t *Term) loadResidencies() {
	t.settings.saved = map[string]*wire.Residency{}
	t.Scan(Progress, residencyPrefix, nil, func(namespace, value []byte) bool {
		r := new(wire.Residency)
		Decode(value, r)
		t.settings.saved[string(namespace)] = r
		return true
	})
	t.settings.copiedUnder = map[string]uint64{}
	t.Scan(Progress, copiedPrefix, nil, func(namespace, value []byte) bool {
		t.settings.copiedUnder[string(namespace)] = ParseNumber(value)
		return true
	})
}

// Residency returns the list that the shard has saved for a namespace, or nil. The caller must not change it.
func (t *Term) Residency(namespace string) *wire.Residency { return t.settings.saved[namespace] }

// StoredResidency is Residency for any replica. The result is empty if that has none.
func StoredResidency(replica kv.Reader, namespace string) *wire.Residency {
	value, _ := replica.Get(append([]byte{byte(Progress)}, residencyPrefix+namespace...))
	r := new(wire.Residency)
	Decode(value, r)
	return r
}

// Residencies lists the namespaces that have a Residency.
func (t *Term) Residencies() []string { return slices.Sorted(maps.Keys(t.settings.saved)) }

// SaveResidency has this leader and all later ones take a namespace's setting for unknown until their node has that list.
func (t *Term) SaveResidency(namespace string, r *wire.Residency) {
	t.settings.saved[namespace] = r
	t.Put(Progress, residencyPrefix+namespace, r)
}

// SaveCopiedUnder has all later leaders take a namespace's setting for unknown while their node has an earlier "off".
func (t *Term) SaveCopiedUnder(namespace string, version uint64) {
	if version > t.settings.copiedUnder[namespace] {
		t.settings.copiedUnder[namespace] = version
		t.PutValue(Progress, copiedPrefix+namespace, []byte(Number(version)))
	}
}

// StandbySettings returns which namespaces are copied to a second datacenter, and where their state may be, or nil until
// the node has heard. Its address changes whenever a setting does. Aside may not use it.
func (t *Term) StandbySettings() *wire.StandbySettings {
	if t.Standby == nil {
		return wire.NoStandby
	}
	s := &t.settings
	if given := t.Standby(); given != s.given {
		var behind []string
		for namespace, saved := range s.saved {
			if given.Of(namespace).WithinVersion < saved.Version {
				behind = append(behind, namespace)
			}
		}
		for namespace, version := range s.copiedUnder {
			if setting := given.Of(namespace); !setting.On && setting.Version < version {
				behind = append(behind, namespace)
			}
		}
		s.given, s.usable = given, given.Without(behind)
	}
	return s.usable
}

// StandbyOf returns one namespace's setting.
func (t *Term) StandbyOf(namespace string) wire.StandbySetting {
	return t.StandbySettings().Of(namespace)
}
