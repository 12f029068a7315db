package actor

import (
	"encoding"
	"encoding/json"
	"reflect"
	"time"
)

// A type's own decoder may give another value each time, as one does that fills a slice from a map or reads the clock.
// Decoding the state again then does not show what the handler was given, so this file keeps a copy of that.

// hasOwnDecoder reports whether decoding a type may run such a decoder.
func hasOwnDecoder(t reflect.Type, seen map[reflect.Type]bool) bool {
	if seen[t] || t == reflect.TypeFor[time.Time]() || t == reflect.TypeFor[json.RawMessage]() {
		return false
	}
	seen[t] = true
	if p := reflect.PointerTo(t); p.Implements(reflect.TypeFor[json.Unmarshaler]()) || p.Implements(reflect.TypeFor[encoding.TextUnmarshaler]()) {
		return true
	}
	switch t.Kind() {
	case reflect.Map:
		return hasOwnDecoder(t.Key(), seen) || hasOwnDecoder(t.Elem(), seen)
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return hasOwnDecoder(t.Elem(), seen)
	case reflect.Struct:
		for field := range t.Fields() {
			if hasOwnDecoder(field.Type, seen) {
				return true
			}
		}
	}
	return false
}

// copyGiven returns a value that is deeply equal to a state that has just been decoded from saved, and that the handler cannot change.
// It is only for reflect.DeepEqual: a type's methods may rely on the addresses in it.
func copyGiven[S any](state *S, saved []byte) *S {
	again := new(S)
	if json.Unmarshal(saved, again) == nil && reflect.DeepEqual(state, again) {
		return again
	}
	given := state
	copies{}.unshare(reflect.ValueOf(&given).Elem(), reflect.ValueOf(again))
	return given
}

// copies holds those made so far, since a type with its own encoding may have a cycle.
type copies map[extent]reflect.Value

type extent struct {
	reference
	length int
}

// unshare replaces all that a variable refers to with copies. Again is the same place in a second decoding, if there is one.
// What both refer to is the program's and not the state's. Other goroutines may be changing it, so it is not read.
func (c copies) unshare(v, again reflect.Value) {
	if again.IsValid() && again.Type() != v.Type() {
		again = reflect.Value{}
	}
	switch v.Kind() {
	case reflect.Struct:
		if v.Type().ConvertibleTo(reflect.TypeFor[time.Time]()) {
			return
		}
		for i := range v.NumField() {
			c.unshare(readField(&v, i), readField(&again, i))
		}
	case reflect.Array:
		c.unshareElements(v, again)
	case reflect.Interface:
		if !v.IsNil() {
			v.Set(c.copyOf(v.Elem(), elemOf(again)))
		}
	case reflect.Pointer, reflect.Slice, reflect.Map:
		if !v.IsNil() && (!again.IsValid() || again.Pointer() != v.Pointer()) {
			v.Set(c.copyTarget(v, again))
		}
	}
}

func (c copies) copyOf(v, again reflect.Value) reflect.Value {
	made := reflect.New(v.Type()).Elem()
	made.Set(v)
	c.unshare(made, again)
	return made
}

func (c copies) copyTarget(v, again reflect.Value) reflect.Value {
	at := extent{reference: reference{v.Type(), v.Pointer()}}
	if v.Kind() == reflect.Slice {
		at.length = v.Len()
	}
	if made, ok := c[at]; ok {
		return made
	}
	switch v.Kind() {
	case reflect.Pointer:
		c[at] = reflect.New(v.Type().Elem())
		c[at].Elem().Set(v.Elem())
		c.unshare(c[at].Elem(), elemOf(again))
	case reflect.Slice:
		c[at] = reflect.MakeSlice(v.Type(), v.Len(), v.Len())
		reflect.Copy(c[at], v)
		c.unshareElements(c[at], again)
	default:
		c[at] = reflect.MakeMapWithSize(v.Type(), v.Len())
		for key, value := range v.Seq2() {
			var other reflect.Value
			if again.IsValid() {
				other = again.MapIndex(key)
			}
			c[at].SetMapIndex(key, c.copyOf(value, other))
		}
	}
	return c[at]
}

func (c copies) unshareElements(v, again reflect.Value) {
	for i := range v.Len() {
		var other reflect.Value
		if again.IsValid() && i < again.Len() {
			other = again.Index(i)
		}
		c.unshare(v.Index(i), other)
	}
}

func elemOf(v reflect.Value) reflect.Value {
	if !v.IsValid() {
		return v
	}
	return v.Elem()
}
