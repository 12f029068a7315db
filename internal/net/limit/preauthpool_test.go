package limit

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/test/knownbug"
)

// visitor is a connection that tells its name when it is closed.
type visitor struct {
	net.Conn
	name, address string
	closed        chan<- string
}

func (v visitor) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(v.address)} }
func (v visitor) Close() error         { v.closed <- v.name; return nil }

func TestAFullLobbyClosesTheIdlestOfTheLargestSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, closed, began := newPreAuthPool(func() int { return 4 }, NewBudget(1)), make(chan string, 10), time.Now()
		enter := func(name, address string) *Stranger {
			defer synctest.Wait()
			return l.Enter(visitor{nil, name, address, closed}, HandshakePrice, time.Second)
		}
		enter("slow, from elsewhere", "192.0.2.1")
		talks := enter("talks", "2001:db8::1")
		enter("silent", "2001:db8::2")
		enter("leaves", "192.0.2.2").Leave()
		enter("also silent", "2001:db8::3")
		if err := talks.Pay(0); err != nil || len(closed) > 0 {
			t.Fatalf("%d were closed while there was room: %v", len(closed), err)
		}
		enter("fifth", "2001:db8::4")
		enter("sixth", "192.0.2.3")
		if got := []string{<-closed, <-closed}; !slices.Equal(got, []string{"silent", "also silent"}) || time.Since(began) > 0 {
			t.Errorf("it closed %q, and newcomers waited %v", got, time.Since(began))
		}
	})
}

func TestANewcomerGetsThroughAFloodOfStrangers(t *testing.T) {
	for name, c := range map[string]struct {
		address  string
		requests bool // the flood keeps its connections; otherwise it only shakes hands
	}{
		"requests from its own address":   {"192.0.2.1", true},
		"a crowd from its own address":    {"192.0.2.1", false},
		"handshakes from another address": {"192.0.2.2", false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := newPreAuthPool(func() int { return maxStrangers }, NewBudget(0.5))
				enter := func(address string) *Stranger { return l.Enter(visitor{address: address}, HandshakePrice, time.Hour) }
				var flood []*Stranger
				for range 4000 {
					s := enter(c.address)
					flood = append(flood, s)
					go func() {
						for s.Pay(TokenPrice) == nil && c.requests && s.present.Err() == nil {
						}
					}()
				}
				if c.requests {
					time.Sleep(30 * time.Second) // all have shaken hands by then
				}
				synctest.Wait()

				began, honest := time.Now(), enter("192.0.2.1")
				for _, price := range []time.Duration{2 << 10 * ParsedBytePrice, 1 << 10 * ParsedBytePrice, TokenPrice} {
					if err := honest.Pay(price); err != nil {
						t.Fatal(err)
					}
				}
				if waited := time.Since(began); waited > 10*time.Millisecond {
					t.Errorf("it waited %v", waited)
				}
				for _, s := range flood {
					s.Leave()
				}
			})
		})
	}
}

func TestAPeerDoesNotQueueWithStrangers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const addresses = 2000
		l, closed := newPreAuthPool(func() int { return addresses }, NewBudget(0.5)), make(chan string, addresses)
		enter := func(address string) *Stranger {
			return l.Enter(visitor{address: address, closed: closed}, HandshakePrice, time.Hour)
		}
		l.NotePeer(visitor{address: "192.0.2.1"}.RemoteAddr())
		links := []*Stranger{enter("192.0.2.1"), enter("192.0.2.1")}
		for i := range addresses {
			s := enter(fmt.Sprintf("10.0.%d.%d", i>>8, i&255))
			defer s.Leave()
			go func() {
				for s.Pay(CertificatePrice) == nil && s.present.Err() == nil {
				}
			}()
		}
		synctest.Wait()
		began := time.Now()
		for _, link := range links {
			for _, price := range []time.Duration{0, 4 * CertificatePrice, TokenPrice} {
				if err := link.Pay(price); err != nil {
					t.Fatal(err)
				}
			}
		}
		if waited := time.Since(began); waited > 200*time.Millisecond {
			t.Errorf("its links waited %v", waited)
		}
	})
}

// The flood's connections come back as soon as they have been served or turned away, and show nothing that honest ones do not.
func TestNewcomersGetThroughAFloodOfHandshakesFromTheirOwnAddress(t *testing.T) {
	knownbug.Expect(t, "handshake-flood-shuts-out-newcomers", "honest newcomers were turned away")
	synctest.Test(t, func(t *testing.T) {
		const flood, newcomers, timeout = 6000, 50, 5 * time.Second
		l := newPreAuthPool(func() int { return maxStrangers }, NewBudget(0.5))
		connect := func() error {
			s := l.Enter(visitor{address: "192.0.2.1"}, HandshakePrice, timeout)
			defer s.Leave()
			return s.Pay(firstCredit)
		}
		var all sync.WaitGroup
		var failed atomic.Int32
		end := time.Now().Add(4 * timeout)
		for i := range flood {
			all.Go(func() {
				for time.Sleep(timeout * time.Duration(i) / flood); time.Now().Before(end); {
					_ = connect()
				}
			})
		}
		time.Sleep(timeout)
		for range newcomers {
			time.Sleep(200 * time.Millisecond)
			all.Go(func() {
				if connect() != nil {
					failed.Add(1)
				}
			})
		}
		if all.Wait(); failed.Load() > 0 {
			t.Errorf("%d of %d honest newcomers were turned away", failed.Load(), newcomers)
		}
	})
}
