package wan

import (
	"sync"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// Lateness is how long after they were due deliveries were made.
type Lateness struct{ P50, P99, P999, Max time.Duration }

// Tally keeps the Lateness of any number of links.
type Tally struct {
	mu           sync.Mutex
	microseconds *hdr.Histogram
}

const latest = 10 * time.Second

// NewTally returns an empty Tally.
func NewTally() *Tally { return &Tally{microseconds: hdr.New(1, latest.Microseconds(), 2)} }

func (t *Tally) add(late time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	_ = t.microseconds.RecordValue(min(late, latest).Microseconds()) // it is in range
}

// Take returns the lateness since the last Take.
func (t *Tally) Take() Lateness {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer t.microseconds.Reset()
	at := func(percent float64) time.Duration {
		return time.Duration(t.microseconds.ValueAtPercentile(percent)) * time.Microsecond
	}
	return Lateness{P50: at(50), P99: at(99), P999: at(99.9), Max: at(100)}
}
