package kv

import (
	"errors"
	"reflect"
	"testing"
)

type write struct {
	op         Op
	key, value string
}

func encode(writes []write) (b Batch) {
	for _, w := range writes {
		b.Add(w.op, []byte(w.key), []byte(w.value))
	}
	return b
}

func decode(b Batch) (writes []write, err error) {
	err = b.Each(func(op Op, key, value []byte) { writes = append(writes, write{op, string(key), string(value)}) })
	return writes, err
}

// These bytes are on disks, and may never change.
const stored = "\x01\x01k\x02vv" + "\x02\x01k\x00" + "\x03\x01a\x01z"

func TestBatchFormat(t *testing.T) {
	want := []write{{Put, "k", "vv"}, {Delete, "k", ""}, {DeleteRange, "a", "z"}}
	if got := encode(want); string(got) != stored {
		t.Errorf("encoded as %q, want %q", got, stored)
	}
	if got, err := decode(Batch(stored)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("decoded as %v, %v, want %v", got, err, want)
	}
}

func TestMalformedBatches(t *testing.T) {
	for name, b := range map[string]string{
		"no operation":      "\x00\x00\x00",
		"unknown operation": "\x04\x00\x00",
		"no value":          "\x01\x01k",
		"short value":       "\x01\x01k\x02v",
		"absurd length":     "\x01\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
	} {
		if writes, err := decode(Batch(b)); !errors.Is(err, ErrMalformed) || writes != nil {
			t.Errorf("%s: decoded as %v, %v", name, writes, err)
		}
	}
}

// FuzzBatch checks that no bytes make Each panic, and that whatever it visits survives another round.
func FuzzBatch(f *testing.F) {
	f.Add([]byte(stored))
	f.Add([]byte(stored[:8]))
	f.Fuzz(func(t *testing.T, data []byte) {
		want, _ := decode(data)
		if got, err := decode(encode(want)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%v came back as %v, %v", want, got, err)
		}
	})
}

func TestPrefixEnd(t *testing.T) {
	for prefix, want := range map[string]string{"a": "b", "ab": "ac", "a\xff\xff": "b"} {
		given := []byte(prefix)
		if got := PrefixEnd(given); string(got) != want || string(given) != prefix {
			t.Errorf("PrefixEnd(%q) = %q and left %q, want %q", prefix, got, given, want)
		}
	}
}
