package actortest_test

import (
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
)

// selected is what a Range must yield of a map.
func selected(model map[string][]byte, r actor.Range) (keys []string) {
	for _, key := range slices.Sorted(maps.Keys(model)) {
		if strings.HasPrefix(key, r.Prefix) && (r.From == "" || key == r.From || key < r.From == r.Reverse) {
			keys = append(keys, fmt.Sprint(key, "=", crc32.ChecksumIEEE(model[key])))
		}
	}
	if r.Reverse {
		slices.Reverse(keys)
	}
	if r.Limit > 0 {
		keys = keys[:min(len(keys), r.Limit)]
	}
	return keys
}

// useAtRandom does the same to an actor's keys and to a map, and compares all that it reads.
func useAtRandom(t *testing.T, random *rand.Rand, ctx *actor.Context, model map[string][]byte) {
	t.Helper()
	anyKey := func(shortest int) (key string) {
		for range shortest + random.IntN(4) {
			key += []string{"\x00", "a", "b", "c", "\xff"}[random.IntN(5)]
		}
		return key
	}
	for range random.IntN(12) {
		switch key := anyKey(1); random.IntN(6) {
		case 0, 1:
			model[key] = fmt.Append(make([]byte, []int{0, 10, 900, 900, 3000, 40 << 10}[random.IntN(6)]), random.Int())
			ctx.Put(key, model[key])
		case 2:
			delete(model, key)
			ctx.Delete(key)
		case 3, 4:
			if got, ok := ctx.Get(key); ok != (model[key] != nil) || !slices.Equal(got, model[key]) {
				t.Errorf("%q has %d bytes, want %d", key, len(got), len(model[key]))
			}
		default:
			r := actor.Range{Prefix: anyKey(-1), From: anyKey(-1), Reverse: random.IntN(2) == 0, Limit: random.IntN(8)}
			var got []string
			for key, value := range ctx.Range(r) {
				got = append(got, fmt.Sprint(key, "=", crc32.ChecksumIEEE(value)))
			}
			if want := selected(model, r); !slices.Equal(got, want) {
				t.Errorf("%#v yields %q, want %q", r, got, want)
			}
		}
	}
}

func TestKeysReadAsAMapDoes(t *testing.T) {
	for _, lazy := range []bool{false, true} {
		random, model := rand.New(rand.NewPCG(1, 1)), map[string][]byte{}
		use := func(ctx *actor.Context, _ *actor.NoState, fail []byte) ([]byte, error) {
			draft := maps.Clone(model)
			if useAtRandom(t, random, ctx, draft); len(fail) > 0 {
				return nil, errors.New("as asked")
			}
			model = draft
			return nil, nil
		}
		h := actortest.NewHost(actor.Spec[actor.NoState]{Name: "map", Lazy: lazy, Methods: actor.Methods[actor.NoState]{"use": use}})
		for i := 0; i < 2000 && !t.Failed(); i++ {
			fail := make([]byte, random.IntN(8)/7)
			if _, err := h.Actor("map", "a").Call("use", fail); (err != nil) != (len(fail) > 0) {
				t.Fatalf("lazy %v, call %d: %v", lazy, i, err)
			}
			h.Advance([]time.Duration{0, 0, 0, time.Second, time.Minute}[random.IntN(5)]) // which empties the cache, or ends the generation
		}
		h.Close()
	}
}
