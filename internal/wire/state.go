package wire

import (
	"time"

	"berth.dev/berth/internal/base/kv"
)

// An actor's state is one ordered set of entries, so that all of it is saved, moved and lost together. The first byte
// of a key says what the entry holds. These are part of the disk format: see docs/host-protocol.md.
//
// The home writes these two, and under the empty key the actor's History. Hosts never see them.
const (
	PostsPrefix    = 0      // then the number after a Save's last post: those posts
	RestorationKey = "\x01" // a Restoration
)

// Hosts read all of these.
const (
	AgeKey           = 'a' // how long the actor has been awake, by which its receipts expire; never deleted
	OlderKey         = "b" // the time up to which older state is complete, until the hook for lost state has been told
	ConnectionPrefix = 'c' // then a WebSocket's ID: its Connection
	DueKey           = "d" // when the earliest alarm or task is due, which is all that a home reads of alarms
	ChangedKey       = "g" // the last generation in which a call wrote, if the kind has a hook for a destroy
	JournalKey       = "j" // commits the journal of a large write: see JournalPart
	JournalPrefix    = 'j' // then a handler's key: a part of that journal
	AlarmPrefix      = 'l' // then a name: its Alarm
	OutboxKey        = 'o' // an Outbox without its posts
	ReceiptPrefix    = 'r' // then a number: a slot, which holds some receipts; a home reads them once the actor is destroyed
	SharedKey        = "s" // the places at which the typed state holds one value
	TaskPrefix       = 't' // then a task's ID: its TaskRecord
	UserPrefix       = 'u' // then a handler's key, or nothing for the typed state
	TaskValuePrefix  = 'v' // then a task's ID and a name: see TaskInput
)

// The handlers' keys from DatabasePrefix up to DatabaseEnd hold the actor's SQLite database. No UTF-8 text starts as they do.
const (
	DatabasePrefix = "\xffsqlite/"
	DatabaseEnd    = "\xffsqlite0"
)

// InDatabase reports whether a handler's key is one of those, which neither scans nor inspections show.
func InDatabase(key string) bool { return DatabasePrefix <= key && key < DatabaseEnd }

// OutputPrefix starts the keys that hosts write and never load: see OutputKey. Whatever they load must sort before it.
const OutputPrefix = 'x'

const (
	// SlotKeyLength is the length of a slot's key: ReceiptPrefix and a number.
	SlotKeyLength = 9
	// ReceiptHeader is how many bytes of a slot come before its receipts.
	ReceiptHeader = 9
	// BriefReceipts is the first byte of a slot whose idempotency keys were chosen by Berth, not by callers.
	BriefReceipts = 0
	// BriefReceiptLife is how long a host keeps those. No promise rests on them after that.
	BriefReceiptLife = 30 * time.Second
)

// EachReceipt visits the receipts in a slot. The slices point into it.
func EachReceipt(slot []byte, visit func(idempotencyKey, reply []byte)) error {
	if len(slot) < ReceiptHeader {
		return kv.ErrMalformed
	}
	return kv.Batch(slot[ReceiptHeader:]).Each(func(_ kv.Op, key, reply []byte) { visit(key, reply) })
}

// DueAtWork is the time under DueKey while a task needs a host. It is long past, by any clock. See Save.RingAt.
const DueAtWork = 1
