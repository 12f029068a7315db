package wan

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"
)

// rig is a proxy in front of a listener whose connections the test accepts itself.
type rig struct {
	testing.TB
	out, back     *Link
	front, target net.Listener
}

func newRig(t testing.TB, delay time.Duration) *rig {
	r := &rig{TB: t, out: NewLink(delay, NewTally()), back: NewLink(delay, NewTally()), front: listen(t), target: listen(t)}
	var serving sync.WaitGroup
	serving.Go(func() { Serve(t.Context(), r.front, r.target.Addr().String(), r.out, r.back) })
	t.Cleanup(serving.Wait)
	return r
}

func listen(t testing.TB) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (r *rig) own(c net.Conn, err error) net.Conn {
	check(r, err)
	r.Cleanup(func() { _ = c.Close() })
	return c
}

func (r *rig) dial() net.Conn   { return r.own(net.Dial("tcp", r.front.Addr().String())) }
func (r *rig) accept() net.Conn { return r.own(r.target.Accept()) }

func (r *rig) send(c net.Conn, text string) {
	_, err := io.WriteString(c, text)
	check(r, err)
}

func (r *rig) expect(c net.Conn, want string) {
	r.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(c, got); err != nil || string(got) != want {
		r.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

// expectSilence can only miss a fault on a slow machine, never invent one.
func (r *rig) expectSilence(c net.Conn) {
	r.Helper()
	check(r, c.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	n, err := c.Read(make([]byte, 1))
	if timeout, ok := err.(net.Error); !ok || !timeout.Timeout() { //nolint:errorlint // net does not wrap it
		r.Fatalf("read %d bytes, %v; want silence", n, err)
	}
	check(r, c.SetReadDeadline(time.Time{}))
}

func TestNothingArrivesEarly(t *testing.T) {
	r := newRig(t, 10*time.Millisecond)
	near, far := r.dial(), r.accept()
	for _, factor := range []time.Duration{1, 3} {
		r.out.Scale(float64(factor))
		sent := time.Now()
		r.send(near, "a")
		r.expect(far, "a")
		if took := time.Since(sent); took < factor*10*time.Millisecond {
			t.Errorf("at factor %d it arrived after %v", factor, took)
		}
	}
}

func TestOneWayCutHoldsBytesAndTheClose(t *testing.T) {
	r := newRig(t, time.Millisecond)
	near, far := r.dial(), r.accept()
	r.out.Cut()
	r.out.Cut()
	r.send(near, "held")
	r.send(far, "passes")
	r.expect(near, "passes")
	check(t, near.Close())
	r.out.Uncut()
	r.expectSilence(far)

	r.out.Uncut()
	if got, err := io.ReadAll(far); err != nil || string(got) != "held" {
		t.Fatalf("after the cuts read %q, %v", got, err)
	}
}

func TestConnectHangsInACutAndIsForgottenIfAbandoned(t *testing.T) {
	r := newRig(t, time.Millisecond)
	r.back.Cut()
	patient := r.dial()
	r.send(patient, "patient")
	for range 100 {
		impatient := r.dial()
		r.send(impatient, "impatient")
		check(t, impatient.(*net.TCPConn).CloseWrite())
		_, _ = io.ReadAll(impatient) // returns when the proxy has let go of it
	}
	r.expectSilence(patient)
	r.back.Heal()
	r.expect(r.accept(), "patient")
}

func TestRefusalCrossesOnlyAnOpenLink(t *testing.T) {
	r := newRig(t, time.Millisecond)
	check(t, r.target.Close())
	r.out.Cut()
	near := r.dial()
	r.expectSilence(near)
	r.out.Heal()
	if n, err := near.Read(make([]byte, 1)); err == nil {
		t.Fatalf("read %d bytes from nobody", n)
	}
}

func TestStreamSurvivesAFlappingLink(t *testing.T) {
	r := newRig(t, time.Millisecond)
	near, far := r.dial(), r.accept()
	want := make([]byte, window+window/2)
	rand.Read(want)
	go func() {
		defer near.Close()
		flaps := []func(){r.out.Cut, r.out.Uncut, func() { r.out.Scale(3) }, r.out.Heal}
		var unsent []byte
		for i, piece := range slices.Collect(slices.Chunk(want, 100_003)) {
			flaps[i%len(flaps)]()
			if _, cut := r.out.State(); cut {
				// If the reader is a window behind, this write waits for the end of the cut, which only this goroutine can bring.
				_ = near.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
			}
			unsent = append(unsent, piece...)
			n, _ := near.Write(unsent)
			unsent = unsent[n:]
			_ = near.SetWriteDeadline(time.Time{})
		}
		r.out.Heal()
		_, _ = near.Write(unsent)
	}()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("read %d bytes, %v; want the %d that were sent", len(got), err, len(want))
	}
}

// flood fills every buffer, and gives up once it has given two windows' worth.
type flood struct{ given int }

func (f *flood) read(b []byte) (int, time.Time, error) {
	f.given += len(b)
	if f.given > 2*window {
		return 0, time.Now(), io.EOF
	}
	return len(b), time.Now(), nil
}

func TestPipeHoldsOneWindow(t *testing.T) {
	p, sender := newPipe(NewLink(0, NewTally())), new(flood)
	for range 2 * window / blockSize {
		p.fill(sender)
	}
	if sender.given < window-window/100 || sender.given > window+blockSize {
		t.Fatalf("took %d bytes with nothing leaving", sender.given)
	}
}

// BenchmarkLateness reports by how much an idle link's round trips exceed the set ones.
func BenchmarkLateness(b *testing.B) {
	const delay = 10500 * time.Microsecond
	r := newRig(b, delay)
	near, far := r.dial(), r.accept()
	var late []time.Duration
	for b.Loop() {
		sent := time.Now()
		r.send(near, "a")
		r.expect(far, "a")
		r.send(far, "b")
		r.expect(near, "b")
		late = append(late, time.Since(sent)-2*delay)
	}
	slices.Sort(late)
	b.ReportMetric(float64(late[len(late)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(late[len(late)*99/100].Microseconds()), "p99-µs")
}

// BenchmarkStream fills one connection on the longest of the usual links.
func BenchmarkStream(b *testing.B) {
	r := newRig(b, 75*time.Millisecond)
	near, far := r.dial(), r.accept()
	piece := make([]byte, 16<<10)
	b.SetBytes(int64(len(piece)))
	b.ResetTimer()
	go func() {
		defer near.Close()
		for range b.N {
			_, _ = near.Write(piece)
		}
	}()
	_, err := io.Copy(struct{ io.Writer }{io.Discard}, far)
	check(b, err)
}
