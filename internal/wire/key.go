package wire

import (
	"hash/maphash"
	"strings"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// MaxHungKeys bounds the actors that a Heartbeat names as hung.
const MaxHungKeys = 5

// Limits on what a caller may send, in bytes.
const (
	MaxName           = 64 // a namespace, actor name or method
	MaxKey            = 1 << 10
	MaxBody           = 1 << 20 // a call's body, or its reply's
	MaxIdempotencyKey = 256
)

// MaxChain bounds how many actors may wait, each for the next, for one call.
const MaxChain = 16

// NamedBodyLength is that of each of Family.Bodies.
const NamedBodyLength = 40

// PlaceLength is that of each of Request.Places.
const PlaceLength = 32

// MethodDestroy is listed among a host's methods for each kind that has a hook for being destroyed. Nobody can call it.
const MethodDestroy = "$destroy"

// MethodReplicated is listed in the same way for each kind that lets out nothing before its state is in a second datacenter.
const MethodReplicated = "$replicated"

// MethodSchedules is listed in the same way for each kind that has schedules.
const MethodSchedules = "$schedules"

// MethodLazy is listed in the same way for each kind whose keys are loaded on demand.
const MethodLazy = "$lazy"

// MethodFailover is listed for each replicated kind that also fails over by itself. Its host respects Lease.FailoverLease.
const MethodFailover = "$failover"

// IDLength is the length of every actor ID: 100 random bits in base 32.
const IDLength = 20

const idAlphabet = "0123456789abcdefghjkmnpqrstvwxyz"

// JoinKey makes the one string by which Berth knows an actor's key.
// The namespace and name must be valid names.
func JoinKey(namespace, name, key string) string { return namespace + "/" + name + "/" + key }

// SplitKey undoes JoinKey.
func SplitKey(full string) (namespace, name, key string) {
	namespace, rest, _ := strings.Cut(full, "/")
	name, key, _ = strings.Cut(rest, "/")
	return namespace, name, key
}

// KindOf returns the "namespace/name" that a joined key starts with.
func KindOf(full string) string {
	namespace, name, _ := SplitKey(full)
	return full[:min(len(full), len(namespace)+1+len(name))]
}

// HashKey is the hash that picks a key's shard. It is part of the disk format.
func HashKey(full string) uint64 { return xxhash.Sum64String(full) }

// SecretHash is for a table in memory that trusts its hash. Anyone can make up a key with another's HashKey, but not with this.
// It differs from process to process, so nothing may depend on its value.
func SecretHash(full string) uint64 { return maphash.String(secret, full) }

var secret = maphash.MakeSeed()

// ShardOf returns the shard that holds a joined key.
func ShardOf(full string, shards int) Shard { return Shard(HashKey(full) % uint64(shards)) }

// ValidName reports whether s may be a namespace, actor name or method.
func ValidName(s string) bool {
	for _, c := range []byte(s) {
		alphanumeric := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
		if !alphanumeric && c != '-' && c != '_' && c != '.' {
			return false
		}
	}
	return s != "" && len(s) <= MaxName
}

// ValidKey reports whether s may be the caller's part of a key.
func ValidKey(s string) bool { return s != "" && len(s) <= MaxKey && utf8.ValidString(s) }

// NewID draws an actor ID.
func NewID(random func() uint64) string {
	var id [IDLength]byte
	var bits uint64
	for i := range id {
		if i%10 == 0 {
			bits = random()
		}
		id[i], bits = idAlphabet[bits%32], bits/32
	}
	return string(id[:])
}

// ValidID reports whether NewID could have drawn s.
func ValidID(s string) bool { return len(s) == IDLength && strings.Trim(s, idAlphabet) == "" }

// Live reports whether b binds its key to an actor. A nil Binding does not.
func (b *Binding) Live() bool { return b != nil && !b.Destroyed }

// DestroyedBy returns the ID of the key's actor that the destroy with this token ended, or "" if b remembers no such destroy.
func (b *Binding) DestroyedBy(token uint64) string {
	for _, destroy := range b.GetDestroys() {
		if destroy.Token == token {
			return destroy.Id
		}
	}
	return ""
}
