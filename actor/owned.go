package actor

import (
	"reflect"
	"sync"
	"unsafe"
)

// A type with its own encoding may refer to memory of the program's, which other goroutines are changing. To range over
// such a map could end the host. So the state is walked beside what it reads back as, and what both refer to is left alone.

var syncMapType = reflect.TypeFor[sync.Map]()

// encodesMemory reports whether a type has one with its own encoding that refers to other memory.
func encodesMemory(t reflect.Type, inside bool, seen map[privateType]bool) bool {
	inside = inside || encodesItself(t)
	if seen[privateType{t, inside}] || isInstant(t) {
		return false
	}
	seen[privateType{t, inside}] = true
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		return inside || encodesMemory(t.Elem(), false, seen)
	case reflect.Array:
		return encodesMemory(t.Elem(), inside, seen)
	case reflect.Struct:
		for field := range t.Fields() {
			if !isLeftOut(field) && encodesMemory(field.Type, inside, seen) {
				return true
			}
		}
	}
	return inside && (t.Kind() == reflect.Interface || t.Kind() == reflect.UnsafePointer)
}

// addOwned adds to a footprint the state's own memory inside such types.
func addOwned[S any](f *footprint, state *S, saved []byte) {
	decode := func() reflect.Value {
		found := new(S)
		_ = decodeState(saved, found) // it has just been decoded
		return reflect.ValueOf(found)
	}
	found := decode()
	shared := sync.OnceValue(func() map[extent]bool { return sharedBy(found, decode()) })
	ownedLister{f, map[extent]bool{}, shared}.walk(reflect.ValueOf(state), found, false)
}

type ownedLister struct {
	*footprint
	seen   map[extent]bool
	shared func() map[extent]bool // what every decoding refers to, though perhaps from another place each time
}

func (o ownedLister) walk(left, found reflect.Value, inside bool) {
	if !left.IsValid() || !found.IsValid() || left.Type() != found.Type() || !hasParts(left.Type()) || isInstant(left.Type()) {
		return
	}
	inside = inside || hasOwnEncoding(left.Type())
	kind := left.Kind()
	if (kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map) && !o.note(left, found, inside) {
		return
	}
	switch kind {
	case reflect.Pointer, reflect.Interface:
		o.walk(left.Elem(), found.Elem(), inside)
	case reflect.Slice, reflect.Array:
		for i := 0; i < min(left.Len(), found.Len()) && hasParts(left.Type().Elem()); i++ {
			o.walk(left.Index(i), found.Index(i), inside)
		}
	case reflect.Map:
		for key, value := range left.Seq2() {
			o.walk(value, found.MapIndex(key), inside)
		}
	default:
		o.walkStruct(left, found, inside)
	}
}

func (o ownedLister) walkStruct(left, found reflect.Value, inside bool) {
	if left.Type() == syncMapType {
		m, other := pointerTo(left).Interface().(*sync.Map), pointerTo(found).Interface().(*sync.Map)
		o.syncMaps = append(o.syncMaps, m)
		for key, value := range m.Range {
			decoded, _ := other.Load(key)
			o.walk(reflect.ValueOf(value), reflect.ValueOf(decoded), inside)
		}
		return
	}
	o.walk(atomicPointer(left), atomicPointer(found), inside)
	for i := range left.NumField() {
		if !isLeftOut(left.Type().Field(i)) {
			o.walk(readField(&left, i), readField(&found, i), inside)
		}
	}
}

// note reports whether what a reference leads to is the state's, and is yet to be walked.
func (o ownedLister) note(left, found reflect.Value, inside bool) bool {
	at := extentOf(left)
	if left.IsNil() || found.IsNil() || left.Pointer() == found.Pointer() || o.seen[at] {
		return false
	}
	o.seen[at] = true
	if inside && (left.Kind() == reflect.Map || hasParts(left.Type().Elem())) && o.shared()[at] {
		return false
	}
	size := int(left.Type().Elem().Size())
	switch {
	case !inside: // the footprint has it already
	case left.Kind() == reflect.Map:
		o.maps = append(o.maps, watchMap(left))
	case left.Kind() == reflect.Slice:
		o.blocks = append(o.blocks, unsafe.Slice((*byte)(left.UnsafePointer()), size*left.Len()))
	default:
		o.blocks = append(o.blocks, unsafe.Slice((*byte)(left.UnsafePointer()), size))
	}
	return true
}
