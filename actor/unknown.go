package actor

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// A saved state may have fields that this program does not know, as after a deploy is rolled back. The SDK sees only the state
// before and after a handler, so it cannot tell a struct that was changed, which must keep those fields, from another that
// took its place, which must not get them. This file finds the calls that leave such a doubt, so that they can fail.

// checkUnknown refuses a merged state in which a value with unknown fields has gone, and another of its type has appeared.
// That is how a change, a replacement and a move all look. Before is saved as the type t reads it.
func checkUnknown(t reflect.Type, saved, before, merged json.RawMessage) error {
	if bytes.Equal(saved, before) {
		return nil
	}
	saved = marshalOr(saved, saved) // spelled as its parts are in merged
	known := map[member]bool{}
	// Whatever the program itself encodes is known to it, even under a name that no field has.
	listValues(t, before, func(m member, _ json.RawMessage) bool {
		known[m] = true
		return true
	})
	old := listValues(t, saved, func(m member, object json.RawMessage) bool {
		if _, asked := known[m]; !asked {
			known[m] = m.custom && decodesMember(t, saved, object, m.name)
		}
		return known[m]
	})
	if !slices.ContainsFunc(old, func(v value) bool { return v.unknown != "" }) {
		return nil
	}
	left, appeared, kept := map[valueID]int{}, map[reflect.Type]bool{}, map[valueID]bool{}
	for _, v := range old {
		left[v.valueID]++
	}
	for _, v := range listValues(t, merged, func(member, json.RawMessage) bool { return true }) {
		kept[v.valueID] = true
		if left[v.valueID]--; left[v.valueID] < 0 {
			appeared[v.of] = true
		}
	}
	for _, v := range old {
		if v.unknown == "" || left[v.valueID] <= 0 {
			continue
		}
		if isFloat(v.of) {
			if left[v.asKnown()] < 0 {
				return fmt.Errorf("state%s was saved with %s, and this change would round it: give it a wider type", v.path, v.unknown)
			}
		} else if appeared[v.of] || kept[v.asKnown()] { // of two that look alike, either may be the one that was removed
			return fmt.Errorf("state%s was saved with %s, which this program's type lacks, so it cannot be changed, moved or replaced: "+
				"add that to the type; to drop a field, keep it with the option omitzero, and clear it", v.path, v.unknown)
		}
	}
	return nil
}

// value is a struct, array or float in a state, or a long number in an interface. A struct that is the whole state is none, since it is always the same actor's.
type value struct {
	valueID
	path    string
	unknown string // describes something in it that the program cannot hold, if there is any
}

type valueID struct {
	of      reflect.Type
	encoded string
}

// asKnown returns the value without what the program cannot hold.
func (v value) asKnown() valueID {
	decoded := reflect.New(v.of).Interface()
	if decodeState([]byte(v.encoded), decoded) != nil {
		return valueID{}
	}
	return valueID{v.of, string(marshalOr(decoded, nil))}
}

func isFloat(t reflect.Type) bool { return t.Kind() == reflect.Float32 || t.Kind() == reflect.Float64 }

// member is a name in the encoding of a struct which has no such field.
type member struct {
	of     reflect.Type
	name   string
	custom bool // the struct, or something that holds it, has its own way to encode or to decode
}

type valueLister struct {
	knows  func(m member, object json.RawMessage) bool
	values []value
}

func listValues(t reflect.Type, state json.RawMessage, knows func(m member, object json.RawMessage) bool) []value {
	l := valueLister{knows: knows}
	l.visit(t, state, "", false)
	return l.values
}

// visit lists the values in an encoding, and describes the first thing in it that the program cannot hold.
func (l *valueLister) visit(t reflect.Type, encoded json.RawMessage, path string, custom bool) (unknown string) {
	custom = custom || codesItself(t)
	switch t.Kind() {
	case reflect.Pointer:
		return l.visit(t.Elem(), encoded, path, custom)
	case reflect.Interface:
		l.visitNumbers(t, encoded, path)
	case reflect.Slice, reflect.Array:
		var elements []json.RawMessage
		_ = json.Unmarshal(encoded, &elements) // bytes, or a type's own encoding, may be no array
		if t.Kind() == reflect.Array && !codesItself(t) {
			unknown, elements = l.visitArray(t, encoded, elements, path), elements[:min(t.Len(), len(elements))]
		}
		for _, element := range elements {
			unknown = cmp.Or(unknown, l.visit(t.Elem(), element, path+"[…]", custom))
		}
	case reflect.Float32, reflect.Float64:
		l.visitFloat(t, string(encoded), path)
	case reflect.Struct, reflect.Map:
		var members map[string]json.RawMessage
		if json.Unmarshal(encoded, &members) != nil || members == nil {
			return ""
		}
		for _, savedName := range slices.Sorted(maps.Keys(members)) {
			switch name, inner := findMember(t, savedName, members); {
			case t.Kind() == reflect.Map: // a key may be private, and the caller sees the path
				unknown = cmp.Or(unknown, l.visit(inner, members[savedName], path+"[…]", custom))
			case inner != nil:
				unknown = cmp.Or(unknown, l.visit(inner, members[savedName], path+"."+name, custom))
			case path != "" && !l.knows(member{t, name, custom}, encoded):
				unknown = cmp.Or(unknown, fmt.Sprintf("the field %q", name))
			}
		}
		if t.Kind() == reflect.Struct && path != "" {
			l.values = append(l.values, value{valueID{t, string(encoded)}, path, unknown})
		}
	}
	return unknown
}

// visitArray lists an array, and describes the elements that it has no room for. A longer array reads zeros in place of absent ones.
func (l *valueLister) visitArray(t reflect.Type, encoded json.RawMessage, elements []json.RawMessage, path string) (unknown string) {
	for _, extra := range elements[min(t.Len(), len(elements)):] {
		if !bytes.Equal(extra, encodedZero(t.Elem())) {
			unknown = fmt.Sprintf("room for %d elements", len(elements))
		}
	}
	l.values = append(l.values, value{valueID{t, string(encoded)}, path, unknown})
	return unknown
}

// visitFloat lists a number. If the type rounds it, that is nothing to the struct that holds it, whose other fields may still change.
func (l *valueLister) visitFloat(t reflect.Type, encoded, path string) {
	number, err := strconv.ParseFloat(encoded, t.Bits())
	if err != nil || codesItself(t) {
		return
	}
	v := value{valueID: valueID{t, encoded}, path: path}
	if own := strconv.FormatFloat(number, 'f', -1, t.Bits()); own != encoded {
		saved, _ := new(big.Rat).SetString(encoded)
		if held, _ := new(big.Rat).SetString(own); saved == nil || saved.Cmp(held) != 0 {
			v.unknown = "more digits than a " + t.Kind().String() + " holds"
		}
	}
	l.values = append(l.values, v)
}

// visitNumbers lists the integers in an interface that are long enough for a float64 to round them.
func (l *valueLister) visitNumbers(t reflect.Type, encoded json.RawMessage, path string) {
	const exactDigits = 15
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		if number, _ := token.(json.Number); len(number) > exactDigits && !strings.ContainsAny(string(number), ".eE") {
			v := value{valueID: valueID{t, string(number)}, path: path}
			if rounded, _ := number.Float64(); string(marshalOr(rounded, nil)) != v.encoded {
				v.unknown = "an integer that needs an int64 or a json.Number"
			}
			l.values = append(l.values, v)
		}
	}
}

// decodesMember reports whether a state's own UnmarshalJSON reads a member of one of its objects, as it does one that it migrates from.
func decodesMember(t reflect.Type, state, object json.RawMessage, name string) bool {
	var members map[string]json.RawMessage
	if json.Unmarshal(object, &members) != nil {
		return false
	}
	members[name] = json.RawMessage(`[[true]]`) // whatever reads this fails, or comes out differently
	return !decodeAlike(t, state, bytes.ReplaceAll(state, object, marshalOr(members, object)))
}
