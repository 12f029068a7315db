package wire

import (
	"maps"
	"slices"
	"strconv"
)

// The choices of Namespace.Standby.
const (
	StandbyUnchosen = StandbyChoice_STANDBY_CHOICE_UNSPECIFIED
	StandbyOn       = StandbyChoice_STANDBY_CHOICE_ON
	StandbyOff      = StandbyChoice_STANDBY_CHOICE_OFF
)

// ChooseStandby returns StandbyOn or StandbyOff.
func ChooseStandby(on bool) StandbyChoice {
	if on {
		return StandbyOn
	}
	return StandbyOff
}

// StandbySetting says whether one namespace's state is copied to a second datacenter, and where it may be.
type StandbySetting struct {
	// Known is false while the node lacks the namespace's record. Whoever needs the setting must then wait: a leader that
	// took it for off would erase copies, or run an actor on state that a copy has overtaken.
	Known bool
	On    bool
	// Version is that of the namespace's record in which the setting last changed.
	Version uint64
	// Within is the datacenters that may hold its state, and WithinVersion that of the record in which they last changed.
	Within        Within
	WithinVersion uint64
}

// EverOn reports whether the standby is on, or may have been. Copies outlast an "off" until their homes release them.
func (s StandbySetting) EverOn() bool { return s.On || s.Version > 0 }

// CopiedSince returns the lowest version under which a copy can have been made with no "off" since.
func (s StandbySetting) CopiedSince() uint64 {
	if s.On || !s.EverOn() {
		return s.Version
	}
	return s.Version + 1
}

// StandbySettings has the setting of every namespace that a node knows. It never changes: a node makes another when a
// setting does, so comparing addresses tells whether one has. A nil one knows of no namespace yet.
type StandbySettings struct {
	byName map[string]StandbySetting
	others StandbySetting
	on     []string
	everOn []string
	listed []string // those that have or had a list of datacenters
	sum    uint64

	deleted []string
}

// NoStandby says of every name that it is not copied.
var NoStandby = &StandbySettings{others: StandbySetting{Known: true}}

// NewStandbySettings returns the settings in some namespaces' records.
func NewStandbySettings(records ...*Namespace) *StandbySettings {
	s := &StandbySettings{byName: make(map[string]StandbySetting, len(records))}
	for _, r := range records {
		s.byName[r.Name] = StandbySetting{
			Known: true, On: r.Standby == StandbyOn, Version: r.StandbyVersion, Within: Within(r.Datacenters), WithinVersion: r.DatacentersVersion,
		}
		if r.Deleted { // its list still holds, but nothing need be moved to meet it
			s.deleted = append(s.deleted, r.Name)
			continue
		}
		if r.DatacentersVersion != 0 {
			s.listed = append(s.listed, r.Name)
		}
		if r.Datacenters != 0 {
			s.sum += HashKey(r.Name + "/" + strconv.FormatUint(r.DatacentersVersion, 10))
		}
		if r.Standby == StandbyOn {
			s.on = append(s.on, r.Name)
		}
		if s.byName[r.Name].EverOn() {
			s.everOn = append(s.everOn, r.Name)
		}
	}
	slices.Sort(s.on)
	slices.Sort(s.everOn)
	slices.Sort(s.listed)
	return s
}

// Known reports whether the node has heard which namespaces there are.
func (s *StandbySettings) Known() bool { return s != nil }

// Of returns a namespace's setting.
func (s *StandbySettings) Of(namespace string) StandbySetting {
	if s == nil {
		return StandbySetting{}
	}
	if setting, ok := s.byName[namespace]; ok {
		return setting
	}
	return s.others
}

// On lists the namespaces that are copied, by name. The caller must not change the list.
func (s *StandbySettings) On() []string {
	if s == nil {
		return nil
	}
	return s.on
}

// EverOn lists the namespaces that may have copies, by name. The caller must not change the list.
func (s *StandbySettings) EverOn() []string {
	if s == nil {
		return nil
	}
	return s.everOn
}

// Deleted lists the namespaces that have been deleted. The caller must not change the list.
func (s *StandbySettings) Deleted() []string {
	if s == nil {
		return nil
	}
	return s.deleted
}

// Equal reports whether two that are not nil say the same of every namespace.
func (s *StandbySettings) Equal(other *StandbySettings) bool {
	return s.others == other.others && maps.Equal(s.byName, other.byName) && len(s.deleted) == len(other.deleted)
}

// EverListed lists the namespaces that have, or have had, a list of datacenters. The caller must not change it.
func (s *StandbySettings) EverListed() []string {
	if s == nil {
		return nil
	}
	return s.listed
}

// ListsSum is equal in two that have the same lists of datacenters, and 0 if there are none.
func (s *StandbySettings) ListsSum() uint64 {
	if s == nil {
		return 0
	}
	return s.sum
}

// Without returns settings in which some namespaces are unknown.
func (s *StandbySettings) Without(namespaces []string) *StandbySettings {
	if s == nil || len(namespaces) == 0 {
		return s
	}
	rest := *s
	rest.byName = make(map[string]StandbySetting, len(s.byName))
	maps.Copy(rest.byName, s.byName)
	for _, name := range namespaces {
		rest.byName[name] = StandbySetting{}
	}
	rest.on = slices.DeleteFunc(slices.Clone(s.on), func(name string) bool { return !rest.byName[name].Known })
	return &rest
}
