package actortest_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
)

// knot has every way to refer to a part of another.
type knot struct {
	One   struct{ N int }
	Pair  [2]int
	Int   *int           `json:",omitempty"`
	Ints  []int          `json:",omitempty"`
	Knot  *knot          `json:",omitempty"`
	Knots []knot         `json:",omitempty"`
	Named map[int8]*knot `json:",omitempty"`
}

// parts lists what can be reached in a state, in an order that depends only on its value.
type parts struct {
	knots []*knot
	ints  []*int
	runs  [][]int
}

// add reports false for a state that is circular or too large.
func (p *parts) add(k *knot) bool {
	if k == nil || len(p.knots) > 60 {
		return k == nil
	}
	p.knots, p.runs = append(p.knots, k), append(p.runs, k.Pair[:], k.Ints)
	p.ints = append(p.ints, &k.One.N, &k.Pair[0], &k.Pair[1])
	if k.Int != nil {
		p.ints = append(p.ints, k.Int)
	}
	for i := range k.Ints {
		p.ints = append(p.ints, &k.Ints[i])
	}
	for i := range k.Knots {
		if !p.add(&k.Knots[i]) {
			return false
		}
	}
	return p.add(k.Knot) && p.add(k.Named[0]) && p.add(k.Named[1])
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

func someOf[T any](r *rand.Rand, all []T) []T {
	if len(all) == 0 {
		return nil
	}
	from := r.IntN(len(all))
	return all[from : from+1+r.IntN(len(all)-from)]
}

// tangle makes a few changes that depend only on the seed and the state's value.
func tangle(root *knot, seed uint64) (sound bool) {
	r := rand.New(rand.NewPCG(seed, 0))
	for range 1 + r.IntN(3) {
		var p parts
		if !p.add(root) {
			return false
		}
		switch k, other := pick(r, p.knots), pick(r, p.knots); r.IntN(12) {
		case 0:
			k.Int = pick(r, p.ints)
		case 1:
			k.Ints = someOf(r, pick(r, p.runs))
		case 2:
			k.Knot = other
		case 3:
			k.Knots = someOf(r, other.Knots)
		case 4:
			k.Named = other.Named
		case 5:
			k.Named = map[int8]*knot{0: new(knot), 1: other.Knot}
		case 6:
			k.Knots = append(slices.Clip(k.Knots), knot{}, knot{Ints: other.Ints})
		case 7:
			k.Ints = append(slices.Clip(k.Ints), 0, 0)
		case 8:
			*k = *other
		default:
			*pick(r, p.ints)++
		}
	}
	return new(parts).add(root)
}

func tangled(seeds ...uint64) (state *knot, sound bool) {
	state = new(knot)
	return state, !slices.ContainsFunc(seeds, func(seed uint64) bool { return !tangle(state, seed) })
}

// describe gives a state's JSON, and for each number in it the first place that is the same variable.
func describe(state *knot) string {
	var p parts
	p.add(state)
	text, _ := json.Marshal(state)
	for _, at := range p.ints {
		text = fmt.Append(text, " ", slices.Index(p.ints, at))
	}
	return string(text)
}

// wrappedKnot can be reached only through an unexported field.
type wrappedKnot struct{ inner knot }

func (w wrappedKnot) MarshalJSON() ([]byte, error)     { return json.Marshal(w.inner) }
func (w *wrappedKnot) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &w.inner) }

// Whatever calls succeed leave what the same code leaves in a variable that is never saved.
func TestRandomSharingIsKeptOrRefused(t *testing.T) {
	t.Run("plain", func(t *testing.T) { tangleActors(t, func(s *knot) *knot { return s }) })
	t.Run("unexported", func(t *testing.T) { tangleActors(t, func(s *wrappedKnot) *knot { return &s.inner }) })
}

func tangleActors[S any](t *testing.T, root func(*S) *knot) {
	h := actortest.NewHost(actor.Spec[S]{Name: "knot", Methods: actor.Methods[S]{
		"tangle": actor.JSON(func(_ *actor.Context, s *S, seed uint64) (any, error) { return tangle(root(s), seed), nil }),
		"get":    func(_ *actor.Context, s *S, _ []byte) ([]byte, error) { return []byte(describe(root(s))), nil },
	}})
	t.Cleanup(h.Close)
	saved, refused := 0, 0
	runs := []uint64{755, 1250, 1289, 1418, 2087} // each was split by a single pass over its list
	for run := range uint64(50) {
		runs = append(runs, run)
	}
	for _, run := range runs {
		a := h.Actor("knot", fmt.Sprint(run))
		var done []uint64
		for seed := 100 * run; seed < 100*run+40; seed++ {
			model, sound := tangled(append(done, seed)...)
			if !sound {
				continue
			}
			_, err := actortest.Call[any](a, "tangle", seed)
			if err != nil && strings.Contains(err.Error(), "hold one value") {
				refused++
				continue
			}
			saved, done = saved+1, append(done, seed)
			if got, _ := a.Call("get", nil); err != nil || string(got) != describe(model) {
				t.Errorf("the seeds %v give %v and\n%s; want\n%s", done, err, got, describe(model))
				break
			}
		}
	}
	if t.Logf("%d calls were saved, and %d refused", saved, refused); refused == 0 || saved < refused {
		t.Error("the test has not tried both")
	}
}
