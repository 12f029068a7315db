package home

import (
	"slices"
	"strings"

	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// An imported alarm's token names the actor that set it, so that its calls keep their idempotency keys: see wire.Alarm.Setting.
// A host of release 0.2.0 makes other keys of such a token, and so would repeat the calls of tries before the import.
// A later host would then repeat those of its tries in turn.

// alarmKeys is what a host's heartbeats say that it does with such a token.
type alarmKeys uint8

const (
	alarmKeysUnknown alarmKeys = iota // this leader has yet to hear one
	alarmKeysKept
	alarmKeysChanged
)

func alarmKeysOf(m *wire.Heartbeat) alarmKeys {
	if m.KeepsAlarmKeys {
		return alarmKeysKept
	}
	return alarmKeysChanged
}

func (all hosts) anyWith(keys alarmKeys) bool {
	return slices.ContainsFunc(all, func(s *session) bool { return s.alarmKeys == keys })
}

func errHostsUnheard(kind string) *wire.Error {
	return wire.Errorf(wire.CodeUnavailable, "the shard's leader has yet to hear which release each host of %s has", kind)
}

// FitAlarms returns a page of an import as every host of its kind here can run it, or says why none can be made.
func (o *OldHosts) FitAlarms(key string, entries []*wire.Entry) ([]*wire.Entry, *wire.Error) {
	kind := wire.KindOf(key)
	if all := o.h.byKind.of(kind); !all.anyWith(alarmKeysChanged) {
		if all.anyWith(alarmKeysUnknown) && slices.ContainsFunc(entries, func(e *wire.Entry) bool { return e.Key[0] == wire.AlarmPrefix }) {
			return nil, errHostsUnheard(kind)
		}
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

// mayRekey reports whether a host might give the calls of one of a sleeping actor's alarms other keys.
func (o *OldHosts) mayRekey(s *session, b *wire.Binding) (may bool) {
	if b.Import != nil && s.alarmKeys != alarmKeysKept {
		o.h.states.Scan(states.Of(b), string(wire.AlarmPrefix), nil, func(_, value []byte) bool {
			var alarm wire.Alarm
			may = alarm.UnmarshalVT(value) == nil && strings.Contains(alarm.Token, "/")
			return !may
		})
	}
	return may
}

// place is Home.place, but keeps an actor from such hosts until its imported alarms are over.
func (o *OldHosts) place(b *wire.Binding, last past, avoid *session) (*session, *wire.Error) {
	h, kind := o.h, wire.KindOf(b.Key)
	chosen, err := h.place(b, last, avoid)
	if err != nil || !o.mayRekey(chosen, b) {
		return chosen, err
	}
	all := h.byKind.of(kind).from(last.hostVersion)
	unfit := func(s *session) bool {
		return s.alarmKeys != alarmKeysKept || !h.Failover.suits(s, b) || last.size.State > maxLoaded && slices.Contains(chosen.lazy, kind) && !slices.Contains(s.lazy, kind)
	}
	if s := h.choose(kind, slices.DeleteFunc(slices.Clone(all), unfit), avoid); s != nil {
		return s, nil
	}
	if all.anyWith(alarmKeysUnknown) {
		return nil, errHostsUnheard(kind)
	}
	return nil, errAllRekey(kind)
}

// allRekey reports whether there are hosts of a sleeping actor's version, and its imported alarms keep it from each.
func (o *OldHosts) allRekey(b *wire.Binding, last past) bool {
	all := o.h.byKind.of(wire.KindOf(b.Key)).from(last.hostVersion)
	return len(all) > 0 && !all.anyWith(alarmKeysKept) && !all.anyWith(alarmKeysUnknown) && o.mayRekey(all[0], b)
}

func errAllRekey(kind string) *wire.Error {
	return wire.Errorf(wire.CodeNoHost, "the actor has an imported alarm, and no host of %s that can take it has an SDK later than 0.2.0", kind)
}
