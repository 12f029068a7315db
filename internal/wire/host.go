package wire

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"
)

// ShortestLease is the least that a host can ask for, and what the SDKs ask for by default. It outlasts one lost heartbeat.
const ShortestLease = 1200 * time.Millisecond

// HostTimeout is how long a gateway waits for a host's answer before it tells the home, and sends the call again.
const HostTimeout = time.Second

// Limits on what a host may send, in bytes.
const (
	// MaxEntryKey is twice the longest key that a handler may write.
	MaxEntryKey = 2 << 10
	// maxHeartbeat bounds the methods that one host can have a shard store.
	maxHeartbeat = 256 << 10
	maxMethod    = 3*MaxName + 2
	// MaxHostName is short because a leader stores the name with the session, and repeats it to operators.
	MaxHostName = 256
	// maxAnswer bounds a reply or a part, which goes on over links that all namespaces share. An honest one is half as large.
	maxAnswer = 2 * MaxBody
	// maxSaveName is more than any name that a home gives.
	maxSaveName = 128
	// maxConcurrency is far more handlers than a host admits.
	maxConcurrency = 1 << 30
	// maxJoinedKey is the longest "namespace/name/key".
	maxJoinedKey = 2*MaxName + 2 + MaxKey
)

// CheckFromHost says why a node does not take a host's frame, if it does not. A leader may keep any field of one in memory,
// or send it back, so none may be longer than an honest host's.
//
// The rest needs more than the frame. The node checks that keys are in the host's namespace, a gateway checks a request as it
// does a client's, and a home checks what a Save writes.
func CheckFromHost(body Message) *Error {
	if _, ok := body.(*Request); ok {
		return nil // it is refused by itself, since a handler chooses its key
	}
	if m, ok := body.(interface{ GetKey() string }); ok && len(m.GetKey()) > maxJoinedKey {
		return tooLong("an actor's key, with its namespace and name,", maxJoinedKey)
	}
	if m, ok := body.(interface{ GetId() string }); ok && len(m.GetId()) > IDLength {
		return tooLong("an actor's ID", IDLength)
	}
	if m, ok := body.(interface{ GetLastSave() []byte }); ok && len(m.GetLastSave()) > maxSaveName {
		return tooLong("the name of a Save", maxSaveName)
	}
	switch m := body.(type) {
	case *Heartbeat:
		return cmp.Or(m.check(), atMost("the set of idle shards", len(m.IdleShards), len(ShardSet{})), m.Concurrency.check())
	case *Stopped:
		return checkConcurrency(m.Concurrency)
	case *Load:
		return atMost("the key at which a page starts", len(m.From), MaxEntryKey)
	case *ReadPage:
		return m.check()
	case *Recall:
		return atMost("an entry's key", len(m.EntryKey), MaxEntryKey)
	case *Trial:
		if m.Dismissed {
			return Errorf(CodeForbidden, "only a node says that a host was dismissed")
		}
		return atMost("a method", len(m.Method), maxMethod)
	case *Reply:
		return cmp.Or(atMost("a host's name", len(m.Host), MaxHostName), checkAnswer(m, m.Error))
	case *Part:
		return checkAnswer(m, m.Error)
	}
	return nil
}

func (m *Heartbeat) check() *Error {
	if m.SizeVT() > maxHeartbeat || slices.ContainsFunc(m.Methods, func(method string) bool { return len(method) > maxMethod }) {
		return Errorf(CodeTooLarge, "a host's methods are at most %d bytes each, and %d together", maxMethod, maxHeartbeat)
	}
	return atMost("a host's name", len(m.Name), MaxHostName)
}

func (m *Concurrency) check() *Error {
	return checkConcurrency(m.GetMean(), m.GetError(), m.GetRate(), m.GetDelay(), m.GetDelayError(), m.GetCapacity())
}

func checkConcurrency(figures ...float64) *Error {
	for _, n := range figures {
		if !(n >= 0 && n <= maxConcurrency) {
			return Errorf(CodeBadRequest, "each figure of a host's load is a number from 0 to %d", maxConcurrency)
		}
	}
	return nil
}

func checkAnswer(m Message, err *Error) *Error {
	if m.SizeVT() > maxAnswer {
		return tooLong("a reply or a part", MaxBody)
	}
	return atMost("an error's code", len(err.GetCode()), MaxName)
}

func atMost(what string, length, limit int) *Error {
	if length > limit {
		return tooLong(what, limit)
	}
	return nil
}

func tooLong(what string, limit int) *Error {
	return Errorf(CodeTooLarge, "%s is at most %d bytes", what, limit)
}

// ProgramOf names a set of methods. It is cryptographic, so that no host can pass for one that has other methods.
func ProgramOf(methods []string) []byte {
	sum := sha256.Sum256(Marshal(&Program{Methods: slices.Sorted(slices.Values(methods))}))
	return sum[:]
}
