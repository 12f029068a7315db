package testactor

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Request is the body of a call. Its fields are followed by a payload, and then a checksum.
type Request struct {
	Number     uint64        // unique in the run
	Sleep      time.Duration // how long the actor may be idle after this call
	StateBytes int           // the size that the actor's state should have
	ReplyBytes int
}

// Reply is the answer to a call. Its fields are followed by padding, and then a checksum.
type Reply struct {
	Number      uint64 // the request's
	Checksum    uint32 // the request's
	Generation  uint64
	Count       uint32
	HostVersion uint32
	Lost        bool // the actor has lost its state at some time, and counted again from 0
	Damaged     bool // the state is not what the actor's writes should have left

	// These point into the body.
	ID, Datacenter, Host []byte
}

const (
	requestFields = 8 + 4 + 4 + 4
	replyFields   = 8 + 4 + 8 + 4 + 4 + 1 + 1
	checksumSize  = 4
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errDamaged = errors.New("the body is cut short, or fails its checksum")
)

// Encode makes a body of so many bytes, or of as few as will hold the fields.
func (r Request) Encode(size int) []byte { return r.EncodeIn(nil, size) }

// EncodeIn is Encode in a buffer's memory, if that is large enough.
func (r Request) EncodeIn(buf []byte, size int) []byte {
	size = max(size, requestFields+checksumSize)
	buf = slices.Grow(buf[:0], size)[:size]
	b := buf[:0:size]
	b = le.AppendUint64(b, r.Number)
	b = le.AppendUint32(b, uint32(r.Sleep.Milliseconds()))
	b = le.AppendUint32(b, uint32(r.StateBytes))
	b = le.AppendUint32(b, uint32(r.ReplyBytes))
	seal(b, r.Number)
	return buf
}

func decodeRequest(b []byte) (Request, error) {
	if !intact(b, requestFields) {
		return Request{}, errDamaged
	}
	return Request{
		Number:     le.Uint64(b),
		Sleep:      time.Duration(le.Uint32(b[8:])) * time.Millisecond,
		StateBytes: int(le.Uint32(b[12:])),
		ReplyBytes: int(le.Uint32(b[16:])),
	}, nil
}

// Encode makes a body of so many bytes, or of as few as will hold the fields.
func (r Reply) Encode(size int) []byte {
	b := make([]byte, 0, max(size, replyFields+3+len(r.ID)+len(r.Datacenter)+len(r.Host)+checksumSize))
	b = le.AppendUint64(b, r.Number)
	b = le.AppendUint32(b, r.Checksum)
	b = le.AppendUint64(b, r.Generation)
	b = le.AppendUint32(b, r.Count)
	b = le.AppendUint32(b, r.HostVersion)
	b = append(b, flag(r.Lost), flag(r.Damaged))
	for _, name := range [...][]byte{r.ID, r.Datacenter, r.Host} {
		b = append(append(b, byte(len(name))), name...)
	}
	return seal(b, ^r.Number)
}

// DecodeReply reads a reply, and checks that it is whole and answers the request whose body is given.
func DecodeReply(b, request []byte) (Reply, error) {
	if !intact(b, replyFields) {
		return Reply{}, errDamaged
	}
	r := Reply{
		Number: le.Uint64(b), Checksum: le.Uint32(b[8:]), Generation: le.Uint64(b[12:]), Count: le.Uint32(b[20:]),
		HostVersion: le.Uint32(b[24:]), Lost: b[28] != 0, Damaged: b[29] != 0,
	}
	if r.Number != le.Uint64(request) || r.Checksum != checksumOf(request) {
		return Reply{}, errors.New("it is the reply to another request")
	}
	rest := b[replyFields:]
	var names [3][]byte
	for i := range names {
		end := 1 + int(rest[0])
		if end+checksumSize > len(rest) {
			return Reply{}, errDamaged
		}
		names[i], rest = rest[1:end], rest[end:]
	}
	r.ID, r.Datacenter, r.Host = names[0], names[1], names[2]
	return r, nil
}

// seal pads b to its capacity, ending with a checksum.
func seal(b []byte, seed uint64) []byte {
	b = appendNoise(b, cap(b)-checksumSize-len(b), seed)
	return le.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

func intact(b []byte, fields int) bool {
	return len(b) >= fields+checksumSize && checksumOf(b) == crc32.Checksum(b[:len(b)-checksumSize], castagnoli)
}

func checksumOf(sealed []byte) uint32 { return le.Uint32(sealed[len(sealed)-checksumSize:]) }

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// noise is far larger than any block that a store compresses, so that payloads cost their full size on disk.
var noise = sync.OnceValue(func() []byte {
	b := make([]byte, 1<<21)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b) // it never fails
	return b
})

func appendNoise(b []byte, n int, seed uint64) []byte {
	pool := noise()
	b = slices.Grow(b, n)
	for from := int(seed * 0x9e3779b97f4a7c15 >> 32 % uint64(len(pool))); n > 0; from = 0 {
		part := pool[from:min(from+n, len(pool))]
		b, n = append(b, part...), n-len(part)
	}
	return b
}
