package actor

import (
	"encoding/json"
	"fmt"
	"testing"
)

// BenchmarkWatch compares the watch on a typed state with the decoding and encoding that every call has anyway.
func BenchmarkWatch(b *testing.B) {
	type line struct {
		Author, Text string
		At           int64
	}
	lines, byID := make([]line, 100), map[string]*line{}
	for i := range lines {
		lines[i] = line{"somebody", "a line of a chat, of about this length", int64(i)}
		byID[fmt.Sprint(i)] = &lines[i]
	}
	benchmarkWatch(b, "flat", lines[0])
	benchmarkWatch(b, "list", lines)
	benchmarkWatch(b, "map", byID)
}

func benchmarkWatch[S any](b *testing.B, name string, state S) {
	encoded, _ := json.Marshal(state)
	b.Run(name+"/json", func(b *testing.B) {
		for b.Loop() {
			var decoded S
			_ = json.Unmarshal(encoded, &decoded)
			_, _ = json.Marshal(&decoded)
		}
	})
	layout := layoutFor[S]()
	b.Run(name+"/watch", func(b *testing.B) {
		for b.Loop() {
			w := &stateWatch[S]{state: state, layout: layout}
			w.start()
			w.Check()
		}
	})
}
