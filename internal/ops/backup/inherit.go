package backup

import (
	"crypto/sha256"
	"encoding/hex"

	"berth.dev/berth/internal/wire"
)

// Inherit returns some entries of the actor with an ID, as a new actor is to get them. newKey is empty unless that has another key.
//
// The idempotency keys of an actor's work are made from its ID and its generations, and the new actor has another ID and starts its
// generations again. Work that it takes over must keep its keys, or it would take effect twice. Its own must get none of those, or it
// would pass for done.
func Inherit(entries []*wire.Entry, id, newKey string) []*wire.Entry {
	inherited := make([]*wire.Entry, 0, len(entries))
	for _, e := range entries {
		var (
			alarm wire.Alarm
			task  wire.TaskRecord
		)
		switch {
		case len(e.Key) == 0: // its home refuses it
		case string(e.Key) == wire.ChangedKey: // a generation of the other actor
			continue
		case e.Key[0] == wire.AlarmPrefix && alarm.UnmarshalVT(e.Value) == nil:
			setBy, token := alarm.Setting(id)
			alarm.Token = setBy + "/" + token
			alarm.SetError(alarm.Error)
			e = &wire.Entry{Key: e.Key, Value: wire.Marshal(&alarm)}
		case e.Key[0] == wire.TaskPrefix && newKey != "" && task.UnmarshalVT(e.Value) == nil: // the other actor may go on with it too
			sum := sha256.Sum256([]byte(newKey + "\x00" + task.Key))
			task.Key = hex.EncodeToString(sum[:16])
			e = &wire.Entry{Key: e.Key, Value: wire.Marshal(&task)}
		}
		inherited = append(inherited, e)
	}
	return inherited
}
