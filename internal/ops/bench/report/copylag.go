package report

import (
	"maps"
	"math"
	"slices"
	"strconv"
)

// CopyLags counts the writes that were known to be in a second datacenter within each number of seconds, as Prometheus does.
// The time runs from before the write's commit until the standby's answer is back, so it overstates the lag by a one-way trip.
type CopyLags map[string]float64

func (c CopyLags) plus(other CopyLags) CopyLags {
	sum := CopyLags{}
	maps.Copy(sum, c)
	for bound, count := range other {
		sum[bound] += count
	}
	return sum
}

// p99 returns the bound within which 99 in 100 were copied, or the highest if they were not. It is nil if nothing was copied.
func (c CopyLags) p99() *float64 {
	within := map[float64]float64{}
	for text, count := range c {
		if bound, err := strconv.ParseFloat(text, 64); err == nil {
			within[bound] = count
		}
	}
	all, bounds := within[math.Inf(1)], slices.Sorted(maps.Keys(within))
	if all == 0 || len(bounds) < 2 {
		return nil
	}
	i := slices.IndexFunc(bounds, func(bound float64) bool { return within[bound] >= 0.99*all })
	return &bounds[min(i, len(bounds)-2)]
}
