package actor

import (
	"bytes"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"time"
)

// Two values that encode alike need not be equal, since a type's own encoding may drop elements or round a number.
// This file compares the values themselves.

// comparison holds the pairs of references that have been compared, since a type with its own encoding may have a cycle.
type comparison map[referencePair]bool

type referencePair struct {
	left, found reference
	length      int
}

// altered says where a handler has left a value that would read back as another. Old is what the handler was given there, if anything.
//
// It passes over a value that the handler has not changed, and a field that it has left empty. Those are the type's own to set,
// or one that stamps its version as it is encoded, or builds an index as it is decoded, could never be written.
func (c comparison) altered(old, left, found reflect.Value) (path string, differs bool) {
	if old.IsValid() && old.Type() != left.Type() {
		old = reflect.Value{}
	}
	changed := func() bool { return !old.IsValid() || !reflect.DeepEqual(old.Interface(), left.Interface()) }
	if left.Type() != found.Type() {
		return "", changed()
	}
	if same, known := sameLibraryValue(left, found); known {
		return "", !same && changed()
	}
	switch left.Kind() {
	case reflect.Func, reflect.Chan, reflect.UnsafePointer:
	case reflect.Pointer, reflect.Interface:
		if left.IsNil() || found.IsNil() {
			return "", left.IsNil() != found.IsNil() && changed()
		}
		if left.Kind() == reflect.Pointer && c.repeats(left, found, 0) {
			return "", false
		}
		if old.IsValid() {
			old = old.Elem()
		}
		return c.altered(old, left.Elem(), found.Elem())
	case reflect.Slice, reflect.Array, reflect.Map:
		if left.Len() != found.Len() {
			return "", changed()
		}
		if left.Kind() != reflect.Array && c.repeats(left, found, left.Len()) {
			return "", false
		}
		if left.Kind() == reflect.Map {
			path, differs = c.alteredEntry(old, left, found)
			return path, differs && changed()
		}
		return c.alteredElement(old, left, found)
	case reflect.Struct:
		return c.alteredField(old, left, found)
	default:
		bothNaN := !left.Equal(left) && !found.Equal(found)
		return "", !left.Equal(found) && !bothNaN && changed()
	}
	return "", false
}

func (c comparison) repeats(left, found reflect.Value, length int) bool {
	pair := referencePair{reference{left.Type(), left.Pointer()}, reference{found.Type(), found.Pointer()}, length}
	seen := c[pair]
	c[pair] = true
	return seen
}

func (c comparison) alteredElement(old, left, found reflect.Value) (path string, differs bool) {
	if left.Type() == reflect.TypeFor[[]byte]() && bytes.Equal(left.Bytes(), found.Bytes()) {
		return "", false
	}
	for i := range left.Len() {
		var was reflect.Value
		if old.IsValid() && i < old.Len() {
			was = old.Index(i)
		}
		if path, differs := c.altered(was, left.Index(i), found.Index(i)); differs {
			return fmt.Sprintf("[%d]%s", i, path), true
		}
	}
	return "", false
}

func (c comparison) alteredEntry(old, left, found reflect.Value) (path string, differs bool) {
	kind := left.Type().Key().Kind()
	mayHoldPointer := kind == reflect.Pointer || kind == reflect.Interface || kind == reflect.Struct // and so never equal a decoded key
	for key, value := range left.Seq2() {
		var was reflect.Value
		if old.IsValid() {
			was = old.MapIndex(key)
		}
		other := found.MapIndex(key)
		if !other.IsValid() {
			if mayHoldPointer {
				continue
			}
			return "", true
		}
		if path, differs := c.altered(was, value, other); differs {
			return "[…]" + path, true // a key may be private, and the caller sees this
		}
	}
	return "", false
}

func (c comparison) alteredField(old, left, found reflect.Value) (path string, differs bool) {
	for i := range left.NumField() {
		field := left.Type().Field(i)
		if isLeftOut(field) || belongsToLibrary(field) || isEmpty(left.Field(i)) {
			continue
		}
		if path, differs := c.altered(readField(&old, i), readField(&left, i), readField(&found, i)); differs {
			return "." + field.Name + path, true
		}
	}
	return "", false
}

// readField returns a field in a form whose methods can be called, even if it is not exported.
func readField(parent *reflect.Value, i int) reflect.Value {
	if !parent.IsValid() {
		return reflect.Value{}
	}
	*parent = pointerTo(*parent).Elem()
	field := parent.Field(i)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}

// pointerTo returns a pointer to a value, or to a copy if the value has no address.
func pointerTo(v reflect.Value) reflect.Value {
	if v.CanAddr() {
		return v.Addr()
	}
	pointer := reflect.New(v.Type())
	pointer.Elem().Set(v)
	return pointer
}

// sameLibraryValue compares times, and other modules' types that have an encoding. Such a type may hold one value
// in several forms, as net.IP does, so it is compared by that encoding. For any other type, known is false.
func sameLibraryValue(left, found reflect.Value) (same, known bool) {
	t := left.Type()
	if instant := reflect.TypeFor[time.Time](); t.Kind() == reflect.Struct && t.ConvertibleTo(instant) {
		return left.Convert(instant).Interface().(time.Time).Equal(found.Convert(instant).Interface().(time.Time)), true
	}
	if t.PkgPath() == "" || isOwnPackage(t.PkgPath()) {
		return false, false
	}
	encode := json.Marshal
	if isBinaryLibraryType(t) {
		encode = func(v any) ([]byte, error) { return v.(encoding.BinaryMarshaler).MarshalBinary() }
	} else if !hasOwnEncoding(t) {
		return false, false
	}
	if reflect.DeepEqual(left.Interface(), found.Interface()) || isEmpty(left) && isEmpty(found) {
		return true, true
	}
	want, leftErr := encode(pointerTo(left).Interface())
	got, foundErr := encode(pointerTo(found).Interface())
	return leftErr == nil && foundErr == nil && bytes.Equal(want, got), true
}

// isBinaryLibraryType reports whether a type is another module's, and has only a binary encoding, as url.URL has.
func isBinaryLibraryType(t reflect.Type) bool {
	return t.PkgPath() != "" && !isOwnPackage(t.PkgPath()) && !hasOwnEncoding(t) &&
		reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.BinaryMarshaler]())
}
