package wire

import (
	"maps"
	"math"
	"strings"
)

// Unlimited is a quota that is never reached. Counts can be added to it without overflow.
const Unlimited = math.MaxInt64 / 8

// Quotas bound what a namespace stores in the whole cluster. They are its Limits with the defaults filled in.
type Quotas struct {
	Actors, Keys, StateBytes, ActorBytes int64
	// LazyActorBytes, if it is larger, takes the place of ActorBytes for a lazy kind.
	LazyActorBytes int64
}

// ByName returns those that are not Unlimited, under the names that operators know.
func (q Quotas) ByName() map[string]int64 {
	all := map[string]int64{"actors": q.Actors, "keys": q.Keys, "state_bytes": q.StateBytes, "actor_bytes": q.ActorBytes}
	maps.DeleteFunc(all, func(_ string, limit int64) bool { return limit == Unlimited })
	return all
}

// Use is what counts against Quotas.
type Use struct {
	Actors       int64 `json:"actors"`
	Keys         int64 `json:"keys"`
	StateBytes   int64 `json:"state_bytes"`
	ReceiptBytes int64 `json:"receipt_bytes"`
	Creating     int64 `json:"-"`
}

// Use returns a shard's counts. A nil Usage has none.
func (m *Usage) Use() Use {
	return Use{m.GetActors(), m.GetKeys(), m.GetStateBytes(), m.GetReceiptBytes(), m.GetCreating()}
}

// Plus returns the sum of two uses.
func (u Use) Plus(v Use) Use {
	return Use{u.Actors + v.Actors, u.Keys + v.Keys, u.StateBytes + v.StateBytes, u.ReceiptBytes + v.ReceiptBytes, u.Creating + v.Creating}
}

// Minus returns the difference of two uses.
func (u Use) Minus(v Use) Use {
	return u.Plus(Use{-v.Actors, -v.Keys, -v.StateBytes, -v.ReceiptBytes, -v.Creating})
}

// Standing is a namespace's quotas, and how much of them it has used.
type Standing struct {
	Quotas  Quotas
	Used    Use
	Version uint64 // of the namespace's record
}

// ShrinkCredit is the bytes that a Save may write to a short disk at no cost, for each that it frees. A delete has a receipt to write.
const ShrinkCredit = 4

// QuotaExceeded is the error of a request that would take a namespace past one of its quotas.
// The command comes early, since a WebSocket's close has room for only the start of a message.
func QuotaExceeded(namespace, name string, limit int64) *Error {
	return Errorf(CodeQuotaExceeded, "%s is limited to %d; raise it with `berth namespace set %s --limit %[1]s=N`", name, limit, namespace)
}

// ReceiptStep is how far an actor's receipts may be from what it is charged for. They change with nearly every Save,
// and keeping their size exact would add a write to each.
const ReceiptStep = 8 << 10

// NamespaceOf returns the namespace that a joined key or a kind starts with. It is empty for a key that no actor can have.
func NamespaceOf(full string) string {
	namespace, _, _ := strings.Cut(full, "/")
	return namespace
}

// Size is how much one actor stores. Hosts and homes must agree on it: see docs/host-protocol.md.
type Size struct {
	// State is what its handlers have stored: their entries, alarms and tasks.
	State int64
	// Receipts is what its host keeps for it for a while: receipts, the entries of open WebSockets, and the list of shared values.
	Receipts int64
	// Surcharge is the part of State that a home has added to its host's count, because it distrusts the namespace.
	Surcharge int64
}

// EntryCharge is added to the size of each entry, so that empty ones are not free.
const EntryCharge = 16

// alarmFields is the most that an honest alarm has beside its payload. A home of release 0.1.0 distrusts a host that saves more.
const alarmFields = 128

// Add counts an entry of an actor's state.
func (s *Size) Add(key, value []byte) {
	if len(key) == 0 {
		return
	}
	switch key[0] {
	case TaskPrefix:
		s.State += EntrySize(len(key)-1, max(len(value), leastTaskRecord))
	case UserPrefix, JournalPrefix, TaskValuePrefix, OutputPrefix:
		s.State += EntrySize(len(key)-1, len(value))
	case AlarmPrefix:
		// Only the payload counts, so that an alarm can be put off or set again by an actor that may not grow.
		var alarm Alarm
		if alarm.UnmarshalVT(value) != nil {
			alarm.Payload = value
		}
		s.State += EntrySize(len(key)-1, max(len(alarm.Payload), len(value)-alarmFields))
	case ReceiptPrefix, ConnectionPrefix:
		s.Receipts += EntrySize(len(key)-1, len(value))
	case SharedKey[0]:
		// Release 0.1.0 weighs any entry that it does not know like this, and distrusts a host that declares less.
		s.Receipts += EntrySize(len(key), len(value))
	}
}

// EntrySize is the size of an entry, given the lengths of its key without the prefix, and of its value.
func EntrySize(key, value int) int64 { return int64(key + value + EntryCharge) }

// SizeOf adds up the entries that are not deletions.
func SizeOf(entries []*Entry) (s Size) {
	for _, e := range entries {
		if !e.Deleted {
			s.Add(e.Key, e.Value)
		}
	}
	return s
}

// Plus returns the sum of two sizes.
func (s Size) Plus(t Size) Size {
	return Size{s.State + t.State, s.Receipts + t.Receipts, s.Surcharge + t.Surcharge}
}

// Size returns what the actor is charged for.
func (m *Placement) Size() Size { return Size{m.StateBytes, m.ReceiptBytes, m.Surcharge} }
