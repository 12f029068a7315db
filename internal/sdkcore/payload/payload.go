// Package payload encodes and decodes what a call carries as JSON: its input, its parts and its result.
//
// encoding/json changes some values without an error. It replaces text that is not UTF-8, leaves out fields that are unexported
// or share a name, and rounds a large integer that it decodes into an any.
// This package refuses those, with an error that says what to change.
// A field that the receiver's type lacks is still ignored, so that a caller and an actor can be deployed one after the other.
package payload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// Marshal is [json.Marshal], but refuses a value of which that would lose a part.
func Marshal(value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	if err != nil || value == nil {
		return encoded, err
	}
	// The encoder writes a true U+FFFD as it is, and this escape in place of a byte that is not UTF-8.
	if traitsOf(reflect.TypeOf(value)).mayDrop || bytes.Contains(encoded, []byte(`\ufffd`)) {
		if flaw := findLoss(reflect.ValueOf(value)); flaw != "" {
			return nil, errors.New("the value" + flaw)
		}
	}
	return encoded, nil
}

// Unmarshal is [json.Unmarshal], but refuses JSON of which that would alter a part.
func Unmarshal(encoded []byte, into any) error {
	if err := Decode(encoded, into); err != nil {
		return err
	}
	if err := checkLengths(reflect.TypeOf(into), encoded); err != nil {
		return err
	}
	if !utf8.Valid(encoded) || hasLoneSurrogate(encoded) {
		return errors.New("the JSON has text that is not Unicode, or half of a surrogate pair: send such data as bytes")
	}
	if !traitsOf(reflect.TypeOf(into)).hasAny || !hasLongNumber(encoded) {
		return nil
	}
	if rounded := roundedIntegers(encoded); len(rounded) > 0 {
		if path, found := findRounded(reflect.ValueOf(into), rounded); found {
			return fmt.Errorf("the value%s is an integer over 2^53, which an any would round: decode it into an int64 or a json.Number, or send it as a string", path)
		}
	}
	return nil
}

// checkLengths refuses elements for which an array has no room.
func checkLengths(t reflect.Type, encoded json.RawMessage) (err error) {
	if !traitsOf(t).hasArray || decodesItself(t) {
		return nil
	}
	var elements []json.RawMessage
	if t.Kind() == reflect.Array && json.Unmarshal(encoded, &elements) == nil && len(elements) > t.Len() {
		return fmt.Errorf("the JSON has %d elements for a %s, which would drop the rest: use a slice, or send fewer", len(elements), t)
	}
	mapParts(t, encoded, func(t reflect.Type, part json.RawMessage) json.RawMessage {
		err = cmp.Or(err, checkLengths(t, part))
		return part
	}, func(map[string]json.RawMessage) {})
	return err
}

// hasLoneSurrogate takes valid JSON.
func hasLoneSurrogate(encoded []byte) bool {
	const escape = len(`\u0000`)
	escaped := func(text []byte) rune {
		if !bytes.HasPrefix(text, []byte(`\u`)) {
			return 0
		}
		unit, _ := strconv.ParseUint(string(text[2:escape]), 16, 16)
		return rune(unit)
	}
	for at := bytes.IndexByte(encoded, '\\'); at >= 0; at = bytes.IndexByte(encoded, '\\') {
		switch first := escaped(encoded[at:]); {
		case !utf16.IsSurrogate(first):
			encoded = encoded[at+2:]
		case utf16.DecodeRune(first, escaped(encoded[at+escape:])) == utf8.RuneError:
			return true
		default:
			encoded = encoded[at+2*escape:]
		}
	}
	return false
}

// exactDigits is the length up to which a float64 holds every integer.
const exactDigits = 15

func hasLongNumber(encoded []byte) bool {
	digits := 0
	for _, b := range encoded {
		if digits++; b < '0' || b > '9' {
			digits = 0
		} else if digits > exactDigits {
			return true
		}
	}
	return false
}

// roundedIntegers returns what a float64 makes of each integer in some JSON that it would not give back.
func roundedIntegers(encoded []byte) map[float64]bool {
	rounded := map[float64]bool{}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		if number, _ := token.(json.Number); len(number) > exactDigits && !strings.ContainsAny(string(number), ".eE") {
			if value, _ := number.Float64(); strconv.FormatFloat(value, 'f', -1, 64) != string(number) {
				rounded[value] = true
			}
		}
	}
	return rounded
}
