package throttle

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// offerTo plays a gateway that answers in 50 ms. It warns a client that has over 100 requests under way, and refuses beyond 200.
func offerTo(w *Window, now *time.Duration, length time.Duration, perTrip int) (answered, byGateway, byClient int) {
	for end := *now + length; *now < end; *now += growEvery {
		sent := 0
		for range perTrip {
			room := w.Admits(*now)
			switch {
			case !room:
				byClient++
			case sent == 200:
				w.Sent(0)
				w.Ended(*now, 0, &wire.Reply{Error: &wire.Error{Code: wire.CodeOverloaded, Full: true}})
				byGateway++
			default:
				w.Sent(0)
				sent++
			}
		}
		for i := range sent {
			w.Ended(*now, 0, &wire.Reply{Congested: sent-i > 100})
		}
		answered += sent
	}
	return answered, byGateway, byClient
}

func TestAWindowRefusesTheExcessAndNoMore(t *testing.T) {
	var w Window
	var now time.Duration
	offerTo(&w, &now, time.Second, 1000)
	answered, byGateway, _ := offerTo(&w, &now, time.Second, 1000)
	if answered < 1900 || byGateway > 0 {
		t.Errorf("%d were answered, and the gateway refused %d", answered, byGateway)
	}
	_, _, byClient := offerTo(&w, &now, 2*time.Second, 50)
	if byClient > 0 {
		t.Errorf("refused %d once the overload was over", byClient)
	}
}

func TestAWindowOpensAgainAfterAStall(t *testing.T) {
	var w Window
	var now time.Duration
	w.Sent(0)
	w.Ended(now, 0, &wire.Reply{Error: &wire.Error{Full: true}})
	offerTo(&w, &now, 2*time.Second, 90)
	_, _, byClient := offerTo(&w, &now, time.Second, 90)
	if byClient > 0 {
		t.Errorf("refused %d", byClient)
	}
}

func TestALastingOverloadEarnsNoRetries(t *testing.T) {
	var b Budget
	retries := 0
	for now := time.Duration(0); now < 10*time.Second; now += time.Millisecond {
		b.Earn(now)
		affordable := b.Spend(now)
		if affordable {
			retries++
		}
	}
	b.Earn(12 * time.Second)
	if retries < 100 || retries > 120 || !b.Spend(12*time.Second) {
		t.Errorf("10,000 refused requests were retried %d times, or none can be afterwards", retries)
	}
}

func TestCallsThatANodeIsHoldingShutNoWindow(t *testing.T) {
	var w Window
	var now time.Duration
	for range 1000 {
		w.Sent(0) // to a frozen host, or a slow handler
	}
	w.Ended(now, 0, &wire.Reply{Error: &wire.Error{Full: true}})
	offerTo(&w, &now, time.Second, 90)
	_, _, byClient := offerTo(&w, &now, time.Second, 90)
	if byClient > 0 {
		t.Errorf("refused %d, a second after the only warning", byClient)
	}
}

// The guarantees say that a client may go on refusing "for a second or two after the overload has ended".
func TestAWindowOpensSoonAfterAnOverloadForACallerThatSendsInBursts(t *testing.T) {
	var w Window
	var now time.Duration
	offerTo(&w, &now, time.Second, 1000)
	refused := 0
	for end := now + 3*time.Second; now < end; now += 500 * time.Millisecond {
		sent := 0
		for ; sent < 1000 && w.Admits(now); sent++ {
			w.Sent(0)
		}
		for range sent {
			w.Ended(now, 0, &wire.Reply{})
		}
		refused = 1000 - sent
	}
	if refused > 0 {
		t.Errorf("2.5 s after the last warning, the client refuses %d of 1000 requests", refused)
	}
}
