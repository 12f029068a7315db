package arrival

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestSendingShowsAPeerThatIsBehindAndThenReads(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	reader, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	writer, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	if _, waiting := Sending(writer); waiting {
		t.Fatal("bytes wait before any was written")
	}
	const size = 64 << 20                                   // more than TCP buffers
	go func() { _, _ = writer.Write(make([]byte, size)) }() // a failure shows in the read
	before, waiting := Sending(writer)
	for ; !waiting; before, waiting = Sending(writer) {
		time.Sleep(time.Millisecond)
	}
	if _, err := io.CopyN(io.Discard, reader, size); err != nil {
		t.Fatal(err)
	}
	if after, waiting := Sending(writer); after <= before || waiting {
		t.Errorf("%d bytes were acknowledged, and then %d; some wait: %v", before, after, waiting)
	}
}
