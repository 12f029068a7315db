package workload

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	sizeCap = 4                  // no size is more than this many times the 99th percentile
	z99     = 2.3263478740408408 // the 99th percentile of the standard normal distribution
)

// logNormal draws sizes.
type logNormal struct{ median, sigma, most float64 }

func (s Sizes) distribution() logNormal {
	median, p99 := float64(s[0]), float64(s[1])
	return logNormal{median: median, sigma: math.Log(p99/median) / z99, most: sizeCap * p99}
}

// Mean is the average size, ignoring the cap.
func (s Sizes) Mean() float64 {
	l := s.distribution()
	return l.median * math.Exp(l.sigma*l.sigma/2)
}

func (l logNormal) draw(r *rand.Rand) int {
	return int(math.Round(min(l.most, l.median*math.Exp(l.sigma*r.NormFloat64()))))
}

// StateSize is the number of bytes of state that a key's actor holds.
func (w *Workload) StateSize(key Key) int {
	return w.StateBytes.distribution().draw(rand.New(rand.NewPCG(w.Seed, scramble(uint64(key)))))
}

// weighted draws an index with a chance in proportion to its weight, in constant time, by Walker's alias method.
// The standard library's Zipf generator will not do: it needs an exponent above 1.
type weighted []column

// column stands for an equal share of all draws, which it splits between its own index and one other.
type column struct {
	own   float32
	other uint32
}

func newWeighted(weights []float64) weighted {
	var total float64
	for _, weight := range weights {
		total += weight
	}
	table, height := make(weighted, len(weights)), make([]float64, len(weights))
	var short, tall []uint32
	for i, weight := range weights {
		table[i], height[i] = column{own: 1}, weight/total*float64(len(weights))
		if height[i] < 1 {
			short = append(short, uint32(i))
		} else {
			tall = append(tall, uint32(i))
		}
	}
	for len(short) > 0 && len(tall) > 0 {
		low, high := short[0], tall[0]
		table[low], short = column{own: float32(height[low]), other: high}, short[1:]
		if height[high] -= 1 - height[low]; height[high] < 1 {
			short, tall = append(short, high), tall[1:]
		}
	}
	return table
}

func newZipf(ranks int, exponent float64) weighted {
	weights := make([]float64, ranks)
	for i := range weights {
		weights[i] = math.Pow(float64(i+1), -exponent)
	}
	return newWeighted(weights)
}

func (w weighted) draw(r *rand.Rand) int {
	i := r.IntN(len(w))
	if r.Float32() < w[i].own {
		return i
	}
	return int(w[i].other)
}

// arrivals yields exact numbers of operations at uniformly random times, in order, without holding them.
type arrivals struct {
	due   time.Duration // of the next one
	end   time.Duration
	left  [Verbs]int
	total int
}

func newArrivals(r *rand.Rand, start time.Duration, length Seconds, rates PerVerb) arrivals {
	a := arrivals{due: start, end: start + length.Duration()}
	for verb, rate := range rates {
		a.left[verb] = roundUp(rate * float64(length))
		a.total += a.left[verb]
	}
	a.advance(r)
	return a
}

// advance moves to the earliest of as many uniform times as there are operations left.
func (a *arrivals) advance(r *rand.Rand) {
	if a.total > 0 {
		share := -math.Expm1(-r.ExpFloat64() / float64(a.total))
		a.due = min(a.end-1, a.due+time.Duration(share*float64(a.end-a.due)))
	}
}

func (a *arrivals) take(r *rand.Rand) (time.Duration, Verb) {
	due, verb := a.due, Verb(0)
	for n := r.IntN(a.total); n >= a.left[verb]; verb++ {
		n -= a.left[verb]
	}
	a.left[verb]--
	a.total--
	a.advance(r)
	return due, verb
}
