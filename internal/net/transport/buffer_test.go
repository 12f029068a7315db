package transport

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// pieces reads at most n bytes at a time.
type pieces struct {
	r io.Reader
	n int
}

func (p pieces) Read(buf []byte) (int, error) { return p.r.Read(buf[:min(len(buf), p.n)]) }

// decodeAll returns the frames of a stream, encoded again, and what ended it.
func decodeAll(d *decoder, r io.Reader) (again []byte, _ error) {
	for {
		f, err := d.read(r, wire.MaxFrame)
		if err != nil {
			return again, err
		}
		again = f.Append(again)
	}
}

func FuzzDecoder(f *testing.F) {
	f.Add(request(2, 5000).Append(request(1, 10).Append(nil)), uint16(0))
	f.Add(wire.Frame{Body: &wire.Feed{Bindings: []*wire.Binding{{Key: "a/b/c"}}}}.Append(nil), uint16(3))
	f.Add([]byte{0, 0xff, 0xff, 0xff, 10}, uint16(1))
	f.Add([]byte{0, 0, 0, 0}, uint16(1))
	f.Fuzz(func(t *testing.T, stream []byte, piece uint16) {
		var d decoder
		got, err := decodeAll(&d, pieces{bytes.NewReader(stream), int(piece) + 1})
		if !errors.Is(err, io.EOF) && !errors.Is(err, errProtocol) {
			t.Fatalf("ended with %v", err)
		}
		if cap(d.buf) > max(2*len(stream), minBuffer) {
			t.Fatalf("%d bytes made a buffer of %d", len(stream), cap(d.buf))
		}
		if whole, _ := decodeAll(new(decoder), bytes.NewReader(stream)); !bytes.Equal(got, whole) {
			t.Fatal("the frames depend on where the reads fell")
		}
		if again, _ := decodeAll(new(decoder), bytes.NewReader(got)); !bytes.Equal(got, again) {
			t.Fatal("the frames do not survive being relayed")
		}
	})
}

func TestReadBufferGrowsForABurstAndShrinksAfterIt(t *testing.T) {
	var d decoder
	big := request(1, wire.MaxFrame-64).Append(nil)
	if got, _ := decodeAll(&d, pieces{bytes.NewReader(big), maxRecord}); !bytes.Equal(got, big) {
		t.Fatal("the largest frame was garbled")
	}
	ping := wire.Frame{Body: &wire.Ping{SentAt: 1}}.Append(nil)
	pings := func() { _, _ = decodeAll(&d, pieces{bytes.NewReader(bytes.Repeat(ping, maxWait)), len(ping)}) }
	began := time.Now()
	pings()
	pings()
	if cap(d.buf) < len(big) && time.Since(began) < leastWait {
		t.Error("a busy connection gave up its buffer between two bursts")
	}
	time.Sleep(leastWait)
	pings()
	if cap(d.buf) > minBuffer {
		t.Errorf("an idle connection keeps %d bytes", cap(d.buf))
	}
}
