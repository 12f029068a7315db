package lead

import "berth.dev/berth/internal/wire"

// StandbySettings returns which namespaces are copied to a second datacenter, or nil until the node has heard.
// Its address changes whenever a setting does. Aside may not use it.
func (t *Term) StandbySettings() *wire.StandbySettings {
	if t.Standby == nil {
		return wire.NoStandby
	}
	return t.Standby()
}

// StandbyOf returns one namespace's setting.
func (t *Term) StandbyOf(namespace string) wire.StandbySetting {
	return t.StandbySettings().Of(namespace)
}
