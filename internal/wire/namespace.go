package wire

import "time"

const (
	// NamespaceShard keeps every namespace's record, so that one question brings a node all of them.
	NamespaceShard Shard = 0
	// NamespacePrefix starts the key of each. No actor's key starts with a slash.
	NamespacePrefix = "/namespace/"
)

// With these limits, all the records together fit in one frame, with room to spare for changes that are made at the same time.
const (
	MaxNamespaces     = 4 << 10
	MaxNamespaceBytes = 128 << 10
	// A record of up to SmallNamespaceBytes is always taken. Larger ones share MaxLargeNamespaceBytes.
	SmallNamespaceBytes    = 2 << 10
	MaxLargeNamespaceBytes = 4 << 20
	// MaxNamespacesEver counts those that have been deleted too. Each of those leaves a record of about 100 bytes.
	MaxNamespacesEver = 16 << 10
)

// MaxSubject bounds a token's subject, so that any subject fits in a record that revokes it.
const MaxSubject = 256

// Claim returns the Binding by which a record is decided. It is a tombstone, so that nothing takes it for an actor.
func (m *Namespace) Claim() *Binding {
	return &Binding{Key: NamespacePrefix + m.Name, Version: m.Version, Destroyed: true, Namespace: m}
}

// DenialLease is how long a node may say for certain that a namespace or an origin does not exist, from when it had all the
// records of a majority of the voters. An addition is acknowledged only once a majority has had it for that long.
// Any two majorities meet, so no final refusal follows an acknowledged addition.
const DenialLease = 3 * time.Second

// erasedVersion is above any that a key can reach.
const erasedVersion = 1 << 62

// ErasedBinding returns the last version of a key whose namespace has been deleted. It is never proposed or stored.
func ErasedBinding(key string) *Binding {
	return &Binding{Key: key, Version: erasedVersion, Destroyed: true}
}

// Erased reports whether b, which may be nil, is such a version.
func (b *Binding) Erased() bool { return b.GetVersion() == erasedVersion }

// DeletedNamespace is the refusal of anything in one.
func DeletedNamespace(name string) *Error {
	return Errorf(CodeUnknownNamespace, "the namespace %s has been deleted, and its name is never used again", name)
}
