package namespace

import (
	"slices"
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestASettingIsUnknownUntilShardZeroHasAnswered(t *testing.T) {
	s := NewSet([]string{"default"})
	if got := s.StandbySettings().Of("default"); got.Known {
		t.Errorf("a node that has just started knows %+v", got)
	}
	s.Learn(&wire.Namespace{Name: "default", Version: 4, Standby: wire.StandbyOn, StandbyVersion: 3})
	s.MarkComplete()
	if got, want := s.StandbySettings().Of("default"), (wire.StandbySetting{Known: true, On: true, Version: 3}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if got := s.StandbySettings().Of("made-elsewhere"); got.Known {
		t.Errorf("of a namespace without a record it knows %+v", got)
	}
}

func TestSettingsAreReplacedOnlyWhenOneChanges(t *testing.T) {
	s := NewSet([]string{"b", "a"})
	s.FoundWithStandby(true)
	s.MarkComplete()
	founded := s.StandbySettings()
	if !slices.Equal(founded.On(), []string{"a", "b"}) {
		t.Errorf("copied: %v", founded.On())
	}
	if s.Learn(&wire.Namespace{Name: "a", Version: 1, Standby: wire.StandbyOn, Suspended: true}); s.StandbySettings() != founded {
		t.Error("a suspension replaced the settings")
	}
	s.Learn(&wire.Namespace{Name: "a", Version: 2, Standby: wire.StandbyOff, StandbyVersion: 2})
	if got := s.StandbySettings().On(); !slices.Equal(got, []string{"b"}) || len(founded.On()) != 2 {
		t.Errorf("copied: %v, and before: %v", got, founded.On())
	}
}
