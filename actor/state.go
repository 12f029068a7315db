package actor

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
)

// encoding/json drops or changes some values without an error. This file makes sure that the typed state which a handler
// leaves is the one that the next handler finds, and that a program keeps the fields that only other programs know.

// encodeChange returns what to save for a state that was decoded from saved, or nil if the handler has not changed it.
func encodeChange[S any](state *S, saved []byte) ([]byte, error) {
	after, err := json.Marshal(state)
	if err != nil {
		return nil, err
	}
	found := new(S)
	if err := json.Unmarshal(saved, found); err != nil {
		return nil, err
	}
	before := saved
	// Another version or language may have saved it, so other bytes need not mean another state.
	if !bytes.Equal(saved, after) {
		if before, err = json.Marshal(found); err != nil {
			return nil, err
		}
	}
	changed := !bytes.Equal(before, after)
	if changed {
		after = keepUnknown(reflect.TypeFor[S](), saved, before, after)
		found = new(S)
		if err := json.Unmarshal(after, found); err != nil {
			return nil, fmt.Errorf("no later call could decode it: %w", err)
		}
	}
	if path, differs := difference(reflect.ValueOf(state).Elem(), reflect.ValueOf(found).Elem()); differs {
		return nil, fmt.Errorf("state%s", path)
	}
	if !changed {
		return nil, nil
	}
	return after, nil
}

// checkStateType refuses a type with a field that JSON cannot keep. The path names the type's place in the state.
func checkStateType(t reflect.Type, path string, seen map[reflect.Type]bool) error {
	if seen[t] || hasOwnEncoding(t) {
		return nil
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return checkStateType(t.Elem(), path, seen)
	case reflect.Interface:
		if t.NumMethod() > 0 {
			return fmt.Errorf("%s has the interface type %s, which JSON cannot decode", path, t)
		}
	case reflect.Chan, reflect.Func, reflect.Complex64, reflect.Complex128, reflect.UnsafePointer:
		return fmt.Errorf("%s has the type %s, which JSON cannot encode", path, t)
	case reflect.Struct:
		for field := range t.Fields() {
			if isLeftOut(field) {
				continue
			}
			if !isReachable(field) {
				return fmt.Errorf("%s.%s is not exported: export it, or tag it `json:\"-\"` if it need not be saved", path, field.Name)
			}
			if err := checkStateType(field.Type, path+"."+field.Name, seen); err != nil {
				return err
			}
		}
	}
	return nil
}

// isLeftOut reports whether a field holds nothing that the program means to save.
func isLeftOut(field reflect.StructField) bool {
	return field.Tag.Get("json") == "-" || field.Name == "_" || field.Type.Size() == 0
}

// isReachable reports whether JSON can set a field, or the fields that it embeds.
func isReachable(field reflect.StructField) bool {
	return field.IsExported() || field.Anonymous && field.Type.Kind() == reflect.Struct
}

func hasOwnEncoding(t reflect.Type) bool {
	return encodesItself(t) || t == reflect.TypeFor[json.RawMessage]()
}

// difference says where and how found, which was decoded, differs from left, which was encoded.
// It takes an empty map or slice for a nil one, since omitempty asks for that.
func difference(left, found reflect.Value) (description string, differs bool) {
	if hasOwnEncoding(left.Type()) && left.CanInterface() {
		return encodedDifference(left, found)
	}
	switch left.Kind() {
	case reflect.Struct:
		return fieldDifference(left, found)
	case reflect.Pointer, reflect.Interface:
		switch {
		case left.IsNil() && found.IsNil():
			return "", false
		case left.IsNil() || found.IsNil():
			return " would not read back as it is, since JSON has only one null", true
		case left.Elem().Type() != found.Elem().Type():
			return fmt.Sprintf(" holds a %s, which would read back as a %s: give it a type of its own", left.Elem().Type(), found.Elem().Type()), true
		}
		return difference(left.Elem(), found.Elem())
	case reflect.Slice, reflect.Array:
		if left.Len() != found.Len() {
			return " would read back with another length", true
		}
		for i := range left.Len() {
			if description, differs := difference(left.Index(i), found.Index(i)); differs {
				return fmt.Sprintf("[%d]%s", i, description), true
			}
		}
	case reflect.Map:
		for key, value := range left.Seq2() {
			other := found.MapIndex(key)
			if !other.IsValid() {
				return " has a key that would read back as another, as one does that is not UTF-8", true
			}
			if description, differs := difference(value, other); differs {
				return "[…]" + description, true // a key may be private, and the caller sees this
			}
		}
	default:
		if !left.Equal(found) {
			return " would read back as another value, as a string does that is not UTF-8, or a field whose JSON name is taken twice", true
		}
	}
	return "", false
}

func fieldDifference(left, found reflect.Value) (description string, differs bool) {
	for i := range left.NumField() {
		field := left.Type().Field(i)
		if isLeftOut(field) || !isReachable(field) {
			continue
		}
		if description, differs := difference(left.Field(i), found.Field(i)); differs {
			return "." + field.Name + description, true
		}
	}
	return "", false
}

// encodedDifference compares values of a type that has its own encoding, since only the type knows which of its fields matter.
func encodedDifference(left, found reflect.Value) (description string, differs bool) {
	encode := func(v reflect.Value) ([]byte, error) {
		pointer := reflect.New(v.Type()) // its method may need one
		pointer.Elem().Set(v)
		return json.Marshal(pointer.Interface())
	}
	want, leftErr := encode(left)
	got, foundErr := encode(found)
	if leftErr != nil || foundErr != nil || !bytes.Equal(want, got) {
		return " would read back as another value", true
	}
	// A struct that embeds such a type, as it may a time.Time, is encoded as that type alone.
	if left.Kind() == reflect.Struct {
		for field := range left.Type().Fields() {
			if field.Anonymous && hasOwnEncoding(field.Type) {
				return fieldDifference(left, found)
			}
		}
	}
	return "", false
}

// keepUnknown returns after, with what saved has and the type t does not know. Before is saved as t reads it.
// Without this, a deploy that is rolled back would erase the fields that the newer program had added.
func keepUnknown(t reflect.Type, saved, before, after json.RawMessage) json.RawMessage {
	switch {
	case bytes.Equal(before, after):
		return saved
	case bytes.Equal(saved, before) || hasOwnEncoding(t):
		return after
	}
	switch t.Kind() {
	case reflect.Pointer:
		return keepUnknown(t.Elem(), saved, before, after)
	case reflect.Struct, reflect.Map:
		return keepUnknownMembers(t, saved, before, after)
	case reflect.Slice, reflect.Array:
		return keepUnchangedElements(saved, before, after)
	}
	return after
}

func keepUnknownMembers(t reflect.Type, saved, before, after json.RawMessage) json.RawMessage {
	var old, known, merged map[string]json.RawMessage
	if json.Unmarshal(saved, &old) != nil || json.Unmarshal(before, &known) != nil || json.Unmarshal(after, &merged) != nil || merged == nil {
		return after
	}
	for name, value := range old {
		member := memberType(t, name)
		switch {
		case member == nil:
			merged[name] = value
		case known[name] != nil && merged[name] != nil:
			merged[name] = keepUnknown(member, value, known[name], merged[name])
		}
	}
	return marshalOr(merged, after)
}

// keepUnchangedElements finds elements by their values, since they may have moved. An element that has changed cannot be
// told from a new one, which must not be given the fields of another.
func keepUnchangedElements(saved, before, after json.RawMessage) json.RawMessage {
	var old, known, merged []json.RawMessage
	if json.Unmarshal(saved, &old) != nil || json.Unmarshal(before, &known) != nil || json.Unmarshal(after, &merged) != nil || len(old) != len(known) {
		return after
	}
	originals := map[string][]json.RawMessage{}
	for i, element := range known {
		originals[string(element)] = append(originals[string(element)], old[i])
	}
	for i, element := range merged {
		if same := originals[string(element)]; len(same) > 0 {
			merged[i], originals[string(element)] = same[0], same[1:]
		}
	}
	return marshalOr(merged, after)
}

func marshalOr(value any, otherwise json.RawMessage) json.RawMessage {
	encoded, err := json.Marshal(value)
	if err != nil {
		return otherwise
	}
	return encoded
}

// memberType returns the type into which JSON decodes a member of a map or struct, or nil if it ignores that member.
func memberType(t reflect.Type, name string) reflect.Type {
	if t.Kind() == reflect.Map {
		return t.Elem()
	}
	seen := map[reflect.Type]bool{}
	for pending := []reflect.Type{t}; len(pending) > 0; pending = pending[1:] {
		for field := range pending[0].Fields() {
			tag, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			inner := field.Type
			if inner.Kind() == reflect.Pointer {
				inner = inner.Elem()
			}
			switch {
			case field.Tag.Get("json") == "-" || !isReachable(field):
			case field.Anonymous && tag == "" && inner.Kind() == reflect.Struct:
				if !seen[inner] {
					seen[inner], pending = true, append(pending, inner)
				}
			case strings.EqualFold(cmp.Or(tag, field.Name), name):
				return field.Type
			}
		}
	}
	return nil
}
