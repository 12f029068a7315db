package home

import (
	"slices"
	"strings"

	"berth.dev/berth/internal/wire"
)

// An imported alarm's token names the actor that set it, so that its calls keep their idempotency keys: see wire.Alarm.Setting.
// A host of release 0.2.0 makes other keys of such a token, and so would repeat the calls of tries before the import.
// A later host would then repeat those of its tries in turn.

// FitAlarms returns a page of an import as every host of its kind here can run it, or says why none can be made.
func (o *OldHosts) FitAlarms(key string, entries []*wire.Entry) ([]*wire.Entry, *wire.Error) {
	kind := wire.KindOf(key)
	if !slices.ContainsFunc(o.h.byKind.of(kind), func(s *session) bool { return s.rekeysAlarms }) {
		return entries, nil
	}
	entries = slices.Clone(entries)
	for i, e := range entries {
		var alarm wire.Alarm
		if e.Key[0] != wire.AlarmPrefix || alarm.UnmarshalVT(e.Value) != nil {
			continue
		}
		if alarm.Failures > 0 {
			return nil, wire.Errorf(wire.CodeNotUpgraded,
				"the actor has an alarm that is between tries, and an SDK of 0.2.0 or earlier would repeat its calls: upgrade the hosts of %s, and run this again", kind)
		}
		alarm.Token = strings.ReplaceAll(alarm.Token, "/", "+") // which every release takes for the new actor's own, and none gives out
		entries[i] = &wire.Entry{Key: e.Key, Value: wire.Marshal(&alarm)}
	}
	return entries, nil
}
