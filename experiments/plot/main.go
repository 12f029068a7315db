// Plot draws journal/plots from journal/results/manual, so that no picture says what the results do not.
// Run it from the repository's root: go run ./experiments/plot
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A row is a line of runs.jsonl, a storm or a fault within one, or a line of a rival's file. Each fills in only some of the fields.
type row struct {
	Name      string  `json:"name"`
	Load      string  `json:"load"`
	At        float64 `json:"at_s"`
	PerSecond float64 `json:"per_s"`
	Number    float64 `json:"number_ms"`
	P50       float64 `json:"p50_ms"`
	P99       float64 `json:"p99_ms"`
	Max       float64 `json:"max_ms"`
	CPU       float64 `json:"cpu_us"`
	CallerCPU float64 `json:"caller_cpu_us"`

	Storms []row `json:"storms"`
	Turns  []row `json:"turns"`

	P99s     []float64 `json:"p99_each_second_ms"`
	Maxes    []float64 `json:"max_each_second_ms"`
	Offered  []float64 `json:"offered_each_second_k"`
	Answered []float64 `json:"answered_each_second_k"`
	Refused  []float64 `json:"failed_each_second_k"`
}

func main() {
	runs := map[string][]row{}
	for _, r := range read("runs") {
		runs[r.Name] = append(runs[r.Name], r)
	}
	err := errors.Join(
		write("load", drawLoad(runs["load"])), write("storm", drawStorm(runs["storm"][0])),
		write("failover", drawFailover(runs["failover"][0])), write("overload", drawOverload(runs["overload"][0])),
		write("rivals", drawRivals(read("baseline"), read("calls"), read("creates"))),
	)
	if err != nil {
		log.Fatal(err)
	}
}

func read(name string) (rows []row) {
	data, err := os.ReadFile(filepath.Join("journal", "results", "manual", name+".jsonl"))
	if err != nil {
		log.Fatal(err)
	}
	for line := range bytes.Lines(data) {
		var r row
		if err := json.Unmarshal(line, &r); err != nil {
			log.Fatalf("%s: %v", name, err)
		}
		rows = append(rows, r)
	}
	return rows
}

func write(name string, c *canvas) error {
	return os.WriteFile(filepath.Join("journal", "plots", name+".svg"), c.svg(), 0o644)
}

func drawLoad(runs []row) *canvas {
	c := newChart("Wait over the floor, against load", "thousand operations a second", 280, 40, waits)
	against := func(y func(row) float64) (points []point) {
		for _, row := range runs {
			points = append(points, point{row.PerSecond / 1000, y(row)})
		}
		return points
	}
	c.series("p99 overhead", red, against(func(r row) float64 { return r.Number }))
	c.series("p99 of all", blue, against(func(r row) float64 { return r.P99 }))
	c.series("p50 of all", grey, against(func(r row) float64 { return r.P50 }))
	return c.canvas
}

func drawStorm(r row) *canvas {
	c := newChart("Storms of 5,000 get-or-creates on one key: the slowest of each", "seconds", 110, 10, waits)
	c.series("other keys, p99 over the floor", blue, eachSecond(r.P99s))
	for _, storm := range r.Storms {
		c.mark(point{storm.At, storm.Max}, fmt.Sprintf("%s %.0f", storm.Name, storm.Max))
	}
	return c.canvas
}

func drawFailover(r row) *canvas {
	c := newChart("Wait over the floor through six faults", "seconds", 210, 30, waits)
	c.series("slowest, moves and destroys too", grey, eachSecond(r.Maxes))
	c.series("p99", blue, eachSecond(r.P99s))
	faults := slices.DeleteFunc(r.Turns, func(turn row) bool { return strings.HasPrefix(turn.Name, "end of") })
	for i, fault := range faults {
		words := strings.Fields(fault.Name)                                           // such as "kill in us-east on server"
		c.mark(point{fault.At, float64(3 + i%2*3)}, words[0]+" "+words[len(words)-1]) // at two heights, so that names do not collide
	}
	return c.canvas
}

func drawOverload(r row) *canvas {
	c := newChart("Twice what the cluster can carry: thousand operations a second", "seconds", 28, 4, upTo(120))
	c.series("offered", grey, eachSecond(r.Offered))
	c.series("answered", blue, eachSecond(r.Answered))
	c.series("refused or failed", red, eachSecond(r.Refused))
	return c.canvas
}

func drawRivals(baseline, calls, creates []row) *canvas {
	c := &canvas{}
	c.bars("p99 overhead at scale 0.25, ms", baseline, func(r row) float64 { return r.Number })
	c.bars("CPU for an operation at scale 0.25, microseconds", baseline, func(r row) float64 { return r.CPU })
	c.bars("CPU for a read-only call, caller included, microseconds", calls, func(r row) float64 { return r.CPU + r.CallerCPU })
	creates = slices.DeleteFunc(creates, func(r row) bool { return r.Load != "5000 callers" }) // the cheapest for both
	c.bars("Creates for each second of the servers' CPU (more is better)", creates, func(r row) float64 { return 1e6 / r.CPU })
	return c
}

func eachSecond(values []float64) (points []point) {
	for second, value := range values {
		points = append(points, point{float64(second), value})
	}
	return points
}
