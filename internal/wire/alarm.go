package wire

import (
	"math"
	"strings"
	"time"
)

// Millis is a reading of a wall clock, as alarms keep it: rounded down, and no earlier than 1970.
func Millis(t time.Time) uint64 {
	switch seconds := t.Unix(); {
	case seconds < 0:
		return 0
	case seconds >= math.MaxInt64/1000: // UnixMilli would wrap, perhaps into the past
		return math.MaxInt64
	}
	return uint64(t.UnixMilli())
}

// SetError keeps as much of a failure's text as counts towards no quota. The alarm's other fields must have been set.
func (a *Alarm) SetError(text string) {
	// A TypeScript host of 0.1.0 keeps the text while its count of failures grows longer.
	const tagAndLength, longerCount = 2, 4
	a.Error = ""
	room := max(alarmFields+len(a.Payload)-a.SizeVT()-tagAndLength-longerCount, 0)
	a.Error = strings.ToValidUTF8(text[:min(len(text), room)], "")
}

// Setting returns what tells this setting of an alarm from every other: the ID of the actor that set it, and that actor's token.
// id is that of the actor that has it now.
func (a *Alarm) Setting(id string) (setBy, token string) {
	if setBy, token, imported := strings.Cut(a.Token, "/"); imported {
		return setBy, token
	}
	return id, a.Token
}
