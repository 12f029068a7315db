package wire

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"strings"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// fingerprintSeparator comes between an idempotency key and its fingerprint.
const fingerprintSeparator = "\x00"

// ConnectKeyPrefix starts the idempotency key of a WebSocket's connect. Its receipt is always copied to the standby.
const ConnectKeyPrefix = "$connect:"

// ValidIdempotencyKey reports whether a caller may use s. A strict host could not decode a frame with invalid UTF-8.
func ValidIdempotencyKey(s string) bool { return len(s) <= MaxIdempotencyKey && utf8.ValidString(s) }

// ScopeIdempotencyKey returns what a client's idempotency key is replaced with when its request enters the cluster.
//
// The first part is a hash of the key and its scope, so that no caller can name the key of another scope. For a call, or an
// outcome query about one, a fingerprint of the method and body follows. With that a host tells a repeat from a different
// call under the same key. The fingerprint need not resist forgery, since only the key's own scope could exploit a collision.
func ScopeIdempotencyKey(scope string, m *Request) string {
	var input, output [128]byte
	scoped := binary.AppendUvarint(input[:0], uint64(len(scope)))
	sum := sha256.Sum256(append(append(scoped, scope...), m.IdempotencyKey...))
	key := base64.RawURLEncoding.AppendEncode(output[:0], sum[:15])
	if m.Op != Op_CALL && m.Op != Op_INQUEST {
		return string(key)
	}

	var digest xxhash.Digest
	digest.Reset()
	_, _ = digest.WriteString(m.Method) // these never fail
	_, _ = digest.WriteString("/")
	_, _ = digest.Write(m.Body)
	return string(base64.RawURLEncoding.AppendEncode(append(key, fingerprintSeparator...), digest.Sum(input[:0])))
}

// WithoutFingerprint returns the part of an idempotency key that is the same in every call that uses the key.
func WithoutFingerprint(idempotencyKey string) string {
	key, _, _ := strings.Cut(idempotencyKey, fingerprintSeparator)
	return key
}

// tokenKeyBits is how many low bits of a change's token come from its idempotency key.
const tokenKeyBits = 48

// ChangeToken identifies a destroy, move or reschedule, and is the same in every attempt at it. The high bits hold the
// operation and the target of a move, so that a home can tell a repeat from a different change under the same key.
func ChangeToken(op Op, target DC, idempotencyKey string) uint64 {
	if op != Op_MOVE {
		target = 0
	}
	return (uint64(op)<<8|uint64(target))<<tokenKeyBits | HashKey(idempotencyKey)%(1<<tokenKeyBits)
}

// ReusesKey reports whether two tokens are those of different changes under one idempotency key.
func ReusesKey(a, b uint64) bool { return a != b && (a^b)%(1<<tokenKeyBits) == 0 }

// KeyReused is the error of a request whose idempotency key was used for a different one.
func KeyReused() *Error {
	return Errorf(CodeKeyReused, "this idempotency key was already used for a different request to this actor")
}
