package node

import (
	"testing"
	"time"
)

func TestTheKernelsQueueCountsOnlyWithNoIdleCores(t *testing.T) {
	for name, c := range map[string]struct {
		contentionReading
		want time.Duration
	}{
		"idle cores are slow to wake":  {contentionReading{ran: 4 * time.Second, queued: 10 * time.Second, busy: 4, stolen: 1, idle: 3}, 4 * time.Second / 7},
		"half of the cores are stolen": {contentionReading{ran: 4 * time.Second, busy: 4, stolen: 4}, 4 * time.Second},
		"others take the cores":        {contentionReading{ran: 2 * time.Second, queued: 6 * time.Second, busy: 8}, 6 * time.Second},
	} {
		if got := c.deniedSince(contentionReading{}); got != c.want {
			t.Errorf("%s: it was denied %v; want %v", name, got, c.want)
		}
	}
}
