package payload

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"reflect"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

type order struct {
	Item   string
	amount int
	cache  int `json:"-"`
}

type account struct{ Balance big.Int }

// used fills a message's unexported fields.
func used(m *wire.Post) *wire.Post {
	m.ProtoReflect()
	return m
}

type header struct{ Title string }

// optional has an encoding of its own, which is often that of what it embeds.
type optional[T any] struct {
	time.Time
	Valid T
}

func (o optional[T]) MarshalJSON() ([]byte, error) { return o.Time.MarshalJSON() }

type stamped struct {
	time.Time
	Note string
}

func TestAValueIsSentWholeOrRefused(t *testing.T) {
	for _, c := range []struct {
		value any
		says  string
	}{
		{nil, ""},
		{"\ufffd é", ""},
		{`\ufffd`, ""},
		{json.RawMessage(`"\ufffd"`), ""},
		{[]byte("\xff"), ""},
		{order{Item: "pen", cache: 1}, ""},
		{struct{ header }{header{"a"}}, ""},
		{[]any{time.Now(), big.NewInt(7), url.URL{Host: "example"}, nil, int64(1) << 62}, ""},
		{[]any{&account{*big.NewInt(7)}, []big.Int{*big.NewInt(7)}}, ""},
		{used(&wire.Post{To: "a"}), ""},
		{used(&wire.Post{}), ""},
		{account{*big.NewInt(7)}, "the value.Balance is a big.Int, whose encoding JSON uses only through a pointer"},
		{map[string]big.Int{"a": {}}, "send a *big.Int"},
		{struct {
			header
			Title string
		}{Title: "a"}, ""},
		{struct {
			header
			Title string
		}{header{"a"}, "b"}, "whose field header.Title shares its name"},
		{struct{ time.Time }{time.Now()}, ""},
		{optional[bool]{Valid: true}, ""},
		{stamped{Time: time.Now()}, ""},
		{[]stamped{{Note: "lost"}}, "the value[0] is a payload.stamped, which has the encoding of the Time"},
		{struct {
			time.Time
			*big.Int
		}{Time: time.Now()}, "whose field Time.wall is not exported"},
		{"\xff", "the value is a string that is not UTF-8"},
		{struct{ *header }{&header{"\xff"}}, "the value.header.Title is a string"},
		{map[string]int{"\xff": 1}, "has a key that is a string"},
		{[]*order{{}, {amount: 1}}, "the value[1] is a payload.order, whose field amount is not exported"},
		{map[string]any{"problem": errors.New("no")}, "the value[…] is a errors.errorString"},
	} {
		got, err := Marshal(c.value)
		if want, _ := json.Marshal(c.value); c.says == "" && (err != nil || string(got) != string(want)) || c.says != "" && !strings.Contains(fmt.Sprint(err), c.says) {
			t.Errorf("%#v is sent as %s, %v", c.value, got, err)
		}
	}
}

// node's decoder makes a cycle.
type node struct {
	Left, Right *node
	Data        any
}

func (n *node) UnmarshalJSON(data []byte) error {
	n.Left, n.Right = n, n
	return json.Unmarshal(data, &n.Data)
}

func TestJSONArrivesAsItWasSentOrIsRefused(t *testing.T) {
	type mixed struct {
		ID     int64
		Number json.Number
		Bag    map[string]any
	}
	const large = "637831257272814405"
	for _, c := range []struct {
		encoded string
		into    any
		says    string
	}{
		{`{"ID":` + large + `,"Number":` + large + `,"Unknown":` + large + `,"Bag":{"a":"` + large + `"}}`, new(mixed), ""},
		{`[9007199254740992, 100000000000000000000, 0.12345678901234567890]`, new(any), ""},
		{`"\ud83d\ude00 \\ud800 \u00e9\n"`, new(string), ""},
		{`{"Bag":{"id":` + large + `}}`, new(mixed), "the value.Bag[…] is an integer over 2^53"},
		{`[[-9007199254740993]]`, new(any), "the value[0][0] is an integer"},
		{`[[1,2],[3]]`, new([][2]int), ""},
		{`{"a":[1,2,3]}`, new(map[string]*[2]int), "3 elements for a [2]int"},
		{large, new(node), "is an integer"},
		{`"\ud83d"`, new(string), "half of a surrogate pair"},
		{`{"\ude00\ud83d":1}`, new(any), "half of a surrogate pair"},
		{"\"\xff\"", new(string), "not Unicode"},
	} {
		if err := Unmarshal([]byte(c.encoded), c.into); (err == nil) != (c.says == "") || !strings.Contains(fmt.Sprint(err), c.says) {
			t.Errorf("%s is decoded with %v", c.encoded, err)
		}
	}
}

type candle struct {
	Opens int `json:"t"`
}

// ownCandle decodes itself in the usual way.
type ownCandle candle

func (c *ownCandle) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*candle)(c)) }

// span has both spellings in its own encoding, though only one in its fields.
type span struct{ T, End int }

func (s span) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]int{"T": s.T, "t": s.End})
}

func (s *span) UnmarshalJSON(data []byte) error {
	var members map[string]int
	err := json.Unmarshal(data, &members)
	*s = span{members["T"], members["t"]}
	return err
}

func TestAnUnknownFieldDoesNotOverwriteOneOfAnotherCase(t *testing.T) {
	for encoded, want := range map[string]any{
		`{"t":1,"T":2}`:          candle{1},
		`{"t":1, "\u0054" :"x"}`: candle{1},
		`{"T":2}`:                candle{2},
		`{"\"":[{"t":1,"T":2}]}`: map[string][]*candle{`"`: {{1}}},
		`{"t":1,"T":3}`:          ownCandle{1},
		`{"t":1,"T":4}`:          span{4, 1},
	} {
		got := reflect.New(reflect.TypeOf(want))
		if err := Unmarshal([]byte(encoded), got.Interface()); err != nil || !reflect.DeepEqual(got.Elem().Interface(), want) {
			t.Errorf("%s arrives as %v, %v", encoded, got.Elem(), err)
		}
	}
}

// Whatever an any takes, it gives back with the same text and integers.
func FuzzUnmarshal(f *testing.F) {
	f.Add(`{"a":[9007199254740993,"\ud83d\ude00"]}`)
	f.Add(`["\\u", 12345678901234567, "\ud800\u0041"]`)
	f.Fuzz(func(t *testing.T, encoded string) {
		var value any
		if Unmarshal([]byte(encoded), &value) != nil {
			return
		}
		again, err := Marshal(value)
		if err != nil {
			t.Fatal(err)
		}
		if strings.Contains(string(again), "\ufffd") && !strings.Contains(encoded, "\ufffd") && !strings.Contains(strings.ToLower(encoded), `\ufffd`) {
			t.Errorf("%s has become %s", encoded, again)
		}
		if integer, ok := new(big.Int).SetString(encoded, 10); ok && integer.BitLen() < 64 && string(again) != encoded {
			t.Errorf("%s has become %s", encoded, again)
		}
	})
}
