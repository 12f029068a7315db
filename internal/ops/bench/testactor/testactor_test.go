package testactor

import (
	"bytes"
	"reflect"
	"testing"
	"time"
)

func TestMessagesAreCheckedWhole(t *testing.T) {
	request := Request{Number: 9, Sleep: time.Second, StateBytes: 1000, ReplyBytes: 300}
	body := request.Encode(200)
	if got, err := decodeRequest(body); err != nil || got != request || len(body) != 200 {
		t.Fatalf("got %+v in %d bytes: %v", got, len(body), err)
	}
	reply := Reply{Number: 9, Checksum: checksumOf(body), Generation: 3, Count: 4, HostVersion: 5, Lost: true,
		ID: []byte("id"), Datacenter: []byte("eu-west"), Host: []byte("h")}
	for _, size := range []int{0, 300} {
		answer := reply.Encode(size)
		if got, err := DecodeReply(answer, body); err != nil || !reflect.DeepEqual(got, reply) || len(answer) < size {
			t.Fatalf("got %+v in %d bytes: %v", got, len(answer), err)
		}
		if _, err := DecodeReply(answer, request.Encode(201)); err == nil {
			t.Error("took the reply to another request")
		}
		for i := range answer {
			flipped := bytes.Clone(answer)
			flipped[i]++
			_, errFlipped := DecodeReply(flipped, body)
			if _, errCut := DecodeReply(answer[:i], body); errFlipped == nil || errCut == nil {
				t.Fatalf("missed damage at byte %d", i)
			}
		}
	}
}

type mapSpace map[string][]byte

func (m mapSpace) Get(key string) ([]byte, bool) {
	value, ok := m[key]
	return bytes.Clone(value), ok
}

func (m mapSpace) Put(key string, value []byte) { m[key] = bytes.Clone(value) }

func TestWritesKeepTheSizeAndAuditFindsOneThatWasLost(t *testing.T) {
	space := mapSpace{}
	audit := func() state {
		s := load(space)
		s.audit()
		return s
	}
	var firstChunk []byte
	for i, size := range []int{24, 600, 1299, 5000} {
		s, req := load(space), Request{Number: uint64(i), StateBytes: 1300}
		s.seed(req)
		firstChunk = space["0"]
		s.write(req.Number, req.Encode(size))
	}
	held := -counterLen
	for _, value := range space {
		held += len(value)
	}
	if s := audit(); s.damaged || s.count != 4 || held != 1300 {
		t.Errorf("got %+v, with %d bytes", s, held)
	}
	if space["0"] = firstChunk; !audit().damaged {
		t.Error("missed a chunk that went back in time")
	}
}
