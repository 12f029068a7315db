package workload

import (
	"os"
	"testing"
)

func FuzzParse(f *testing.F) {
	for _, name := range []string{"flat", "storm", "chaos-short", "restore", "resize"} {
		text, err := os.ReadFile("../../../../workloads/" + name + ".json")
		if err != nil {
			f.Fatal(err)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		w, err := Parse(text)
		if err == nil {
			w, err = w.Scaled(min(1, 500/float64(w.Population)))
		}
		if err != nil {
			return
		}
		var last Op
		for op := range w.Schedule() {
			if op.Due < last.Due || op.Due > w.End() || int(op.Origin) >= w.DCs() || op.RequestBytes < 0 {
				t.Fatalf("%+v follows %+v", op, last)
			}
			if last = op; op.Number == 200 {
				break
			}
		}
	})
}
