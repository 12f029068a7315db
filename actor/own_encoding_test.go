package actor

import (
	"encoding/json"
	"math/big"
	"testing"
)

// shop has its own encoding, as a state does that is given a version. It leaves out nothing but a cache.
type shop struct {
	Basket struct {
		Items []string `json:",omitempty"`
		Index *int     `json:"-"`
	}
	Balance big.Int
}

func (s *shop) MarshalJSON() ([]byte, error) {
	type plain shop
	return json.Marshal((*plain)(s))
}

func (s *shop) UnmarshalJSON(data []byte) error {
	type plain shop
	return json.Unmarshal(data, (*plain)(s))
}

func TestAStructThatHoldsNothingIsNotTakenForLost(t *testing.T) {
	const empty = `{"Basket":{},"Balance":0}`
	saves(t, `{"Basket":{"Items":["a"]},"Balance":0}`, func(s *shop) { s.Basket.Items = s.Basket.Items[:0] }, empty)
	saves(t, `{"Basket":{},"Balance":5}`, func(s *shop) { s.Balance.Sub(&s.Balance, big.NewInt(5)) }, empty)
	saves(t, empty, func(s *shop) { s.Basket.Index = new(1) }, "")
}

// votes encodes only its keys.
type votes map[string]int

func (v votes) MarshalJSON() ([]byte, error) {
	keys := map[string]struct{}{}
	for key := range v {
		keys[key] = struct{}{}
	}
	return json.Marshal(keys)
}

func (v *votes) UnmarshalJSON(data []byte) error {
	var keys map[string]struct{}
	err := json.Unmarshal(data, &keys)
	*v = votes{}
	for key := range keys {
		(*v)[key] = 0
	}
	return err
}

func TestAnEncodingThatDropsAMapsValuesIsRefused(t *testing.T) {
	refuses(t, `{"a":{}}`, func(v *votes) { (*v)["a"]++ }, "state[…] is left out")
	saves(t, `{"a":{}}`, func(v *votes) { (*v)["b"] = 0 }, `{"a":{},"b":{}}`)
}

func TestOmitemptyMayLeaveOutAnEmptyValueThatHasItsOwnEncoding(t *testing.T) {
	type state struct {
		Raw json.RawMessage `json:",omitempty"`
	}
	saves(t, `{"Raw":1}`, func(s *state) { s.Raw = s.Raw[:0] }, `{}`)
}
