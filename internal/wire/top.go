package wire

import (
	"cmp"
	"slices"
	"time"
)

// An operator can ask for so many of the busiest actors, counted over so long.
const (
	MaxTopActors   = 100
	MaxTopDuration = 5 * time.Second
)

// Busiest adds up the entries that have the same key, and returns at most limit of them, with the busiest first.
// It goes by the time of their handlers, or else by their calls, refused ones included. It reuses the slice and its entries.
func Busiest(actors []*BusyActor, byCalls bool, limit int) []*BusyActor {
	slices.SortStableFunc(actors, func(a, b *BusyActor) int { return cmp.Compare(a.Key, b.Key) })
	sums := actors[:0]
	for _, a := range actors {
		if len(sums) == 0 || sums[len(sums)-1].Key != a.Key {
			sums = append(sums, a)
			continue
		}
		sum := sums[len(sums)-1]
		sum.Calls, sum.Refused, sum.HandlerUs, sum.WaitUs = sum.Calls+a.Calls, sum.Refused+a.Refused, sum.HandlerUs+a.HandlerUs, sum.WaitUs+a.WaitUs
		if sum.Host == "" {
			sum.Home, sum.Host = a.Home, a.Host
		}
	}
	slices.SortStableFunc(sums, func(a, b *BusyActor) int {
		calls := cmp.Compare(b.Calls+b.Refused, a.Calls+a.Refused)
		if byCalls {
			return calls
		}
		return cmp.Or(cmp.Compare(b.HandlerUs, a.HandlerUs), calls)
	})
	return sums[:min(len(sums), limit)]
}
