package actor

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"unsafe"
)

// A later call that changes a value which the state holds twice may mean both places, as with a current game, or only one,
// as with an undo list. Nothing shows which. So the call finds one value, and fails if it changes that in place.

// maxJoins bounds the passes over a list, since one that contradicts itself would never settle.
const maxJoins = 16

// sharing does that for one kind's states.
type sharing[S any] struct {
	off bool // see Spec.CopySharedValues
	// hidden means that a footprint does not show all that the state refers to.
	hidden bool
	// private means that some of that is behind unexported fields. See private.go.
	private bool
}

func newSharing[S any](off bool) sharing[S] {
	t := reflect.TypeFor[S]()
	return sharing[S]{off: off, hidden: hidesPlaces(t, false, map[reflect.Type]bool{}), private: hasPrivatePlaces(t, false, map[privateType]bool{})}
}

// join makes one value again of each group of places in a list, and returns those that the handler must not change.
// The state has just been decoded from saved.
func (sh sharing[S]) join(state *S, saved, list []byte) (joined sharedValues) {
	var groups [][]place
	if sh.off || len(list) == 0 || json.Unmarshal(list, &groups) != nil {
		return nil
	}
	// A list names a place inside a shared value by only one of its paths. Joining the outer value may drop the copy in which the
	// inner one was joined, and no order of the groups always avoids that. So they are joined again until nothing changes.
	for range min(len(groups), maxJoins) {
		before := len(joined)
		for _, group := range groups {
			joined = append(joined, joinGroup(reflect.ValueOf(state).Elem(), group)...)
		}
		if len(joined) == before {
			break
		}
	}
	if sh.private && len(joined) > 0 {
		keepCopies(joined, state, saved)
		return joined
	}
	for i := range joined {
		joined[i].encoded = marshalOr(joined[i].value.Interface(), nil)
	}
	return joined
}

// list returns the places at which a state holds one value. The footprint is the state's, or nil.
func (sh sharing[S]) list(state *S, encoded []byte, f *footprint) []byte {
	if sh.off {
		return nil
	}
	if sh.private {
		return listSplit(state, encoded)
	}
	var starts map[uintptr]bool
	root := addressesOf(unsafe.Pointer(state), int(unsafe.Sizeof(*state)))
	if f == nil || f.truncated || sh.hidden {
		starts = overlaps(walkAddresses(reflect.ValueOf(state).Elem(), []addresses{root}))
	} else {
		starts = overlaps(f.addresses(append(make([]addresses, 0, 16), root)))
	}
	if starts == nil {
		return nil
	}
	return listShared(reflect.ValueOf(state).Elem(), starts, nil)
}

// wasGiven reports whether a list is that of the state as its handler was given it. That need not be the list that was saved,
// which another language or version may have made, and a call that only reads must not write.
func (sh sharing[S]) wasGiven(list, savedState, savedList []byte) bool {
	given := new(S)
	if sh.off || decodeState(savedState, given) != nil {
		return true
	}
	sh.join(given, savedState, savedList)
	return bytes.Equal(list, sh.list(given, savedState, nil))
}

// sharedValue is a map, or a run of elements, that two places hold.
type sharedValue struct {
	value         reflect.Value
	encoded       json.RawMessage
	was           reflect.Value // a copy in place of that, if an encoding of the value alone might leave out a part
	first, second string        // the names of two of its places
}

type sharedValues []sharedValue

func (v sharedValue) changed() bool {
	if v.was.IsValid() {
		return (&comparison{strict: true}).differs(v.value, v.value, v.was)
	}
	// Other bytes need not mean another value, as with a set that ranges over a map.
	now := marshalOr(v.value.Interface(), nil)
	return !bytes.Equal(now, v.encoded) && !decodeAlike(v.value.Type(), now, v.encoded)
}

func (all sharedValues) checkUnchanged() error {
	for _, v := range all {
		if v.changed() {
			return fmt.Errorf("state%s and state%s hold one value, which this call has changed in place: keep it in one place, or replace it with a copy; "+
				"if each place is meant to have its own copy, give the kind CopySharedValues", v.first, v.second)
		}
	}
	return nil
}

// holder is a place as it is in a decoded state.
type holder struct {
	place
	name string
	held reflect.Value // the map, or a slice over the elements that the place holds
}

// joinGroup passes over a place that holds another value than the first, since a host that knows nothing of the list may have saved the state.
func joinGroup(state reflect.Value, group []place) sharedValues {
	var holders []holder
	for _, at := range group {
		h := holder{place: at}
		h.name = visitPlace(state, at.Path, at.Inline, func(v reflect.Value) { h.held = heldBy(v, at.Inline) })
		if h.held.IsValid() && (len(holders) == 0 && at.Offset == 0 || len(holders) > 0 && !at.Inline && h.held.Type() == holders[0].held.Type()) {
			holders = append(holders, h)
		}
	}
	if len(holders) < 2 {
		return nil
	}
	if holders[0].held.Kind() == reflect.Map {
		return joinMaps(state, holders)
	}
	return joinElements(state, holders)
}

func joinMaps(state reflect.Value, holders []holder) (joined sharedValues) {
	first := holders[0]
	for _, h := range holders[1:] {
		// If the state's own decoder has joined them, the program has said that they are one.
		if h.held.Pointer() != first.held.Pointer() && holdAlike(first.held, h.held) {
			visitPlace(state, h.Path, false, func(v reflect.Value) { v.Set(first.held.Convert(v.Type())) })
			joined = sharedValues{{value: first.held, first: first.name, second: h.name}}
		}
	}
	return joined
}

// joinElements lays slices and pointers over one array again. Only the elements that two of them cover are shared.
func joinElements(state reflect.Value, holders []holder) (joined sharedValues) {
	type run struct {
		from, to int
		name     string
	}
	var runs []run
	first := holders[0]
	array, kept := first.held, holders[:1:1]
	for _, h := range holders[1:] {
		common := min(array.Len()-h.Offset, h.held.Len())
		if h.Offset < 0 || common <= 0 || first.Inline && common < h.held.Len() {
			continue
		}
		overlap := array.Slice(h.Offset, h.Offset+common)
		if overlap.Pointer() == h.held.Pointer() { // by an earlier pass, or by the state's own decoder, which says that they are one
			array, kept = reflect.SliceAt(array.Type().Elem(), array.UnsafePointer(), max(array.Len(), h.Offset+h.held.Len())), append(kept, h)
			continue
		}
		if !holdAlike(overlap, h.held.Slice(0, common)) {
			continue
		}
		array, kept = reflect.AppendSlice(array, h.held.Slice(common, h.held.Len())), append(kept, h)
		if last := len(runs) - 1; last >= 0 && h.Offset >= runs[last].from && h.Offset <= runs[last].to {
			runs[last].to = max(runs[last].to, h.Offset+common)
		} else {
			runs = append(runs, run{h.Offset, h.Offset + common, h.name})
		}
	}
	for _, r := range runs {
		joined = append(joined, sharedValue{value: array.Slice(r.from, r.to), first: first.name, second: r.name})
	}
	for _, h := range kept {
		if len(runs) > 0 && !h.Inline {
			// With no spare capacity, an append makes a copy, and changes nothing that another place holds.
			end := h.Offset + h.held.Len()
			visitPlace(state, h.Path, false, func(v reflect.Value) { pointAt(v, array.Slice3(h.Offset, end, end)) })
		}
	}
	return joined
}

func holdAlike(a, b reflect.Value) bool {
	return reflect.DeepEqual(a.Interface(), b.Interface()) || !new(comparison).differs(reflect.Value{}, a, b)
}

// heldBy returns the map or the elements at a place, with a type that has no name, or the zero Value if it has none.
func heldBy(v reflect.Value, inline bool) reflect.Value {
	switch t := v.Type(); {
	case inline && t.Kind() == reflect.Array:
		return reflect.SliceAt(t.Elem(), v.Addr().UnsafePointer(), v.Len())
	case inline:
		return reflect.SliceAt(t, v.Addr().UnsafePointer(), 1)
	case !isReference(t) || v.IsNil():
		return reflect.Value{}
	case t.Kind() == reflect.Map:
		return v.Convert(reflect.MapOf(t.Key(), t.Elem()))
	case t.Kind() == reflect.Slice:
		return reflect.SliceAt(t.Elem(), v.UnsafePointer(), v.Len())
	default:
		return reflect.SliceAt(t.Elem(), v.UnsafePointer(), 1)
	}
}

func pointAt(reference, elements reflect.Value) {
	if reference.Kind() == reflect.Pointer {
		elements = elements.Index(0).Addr()
	}
	reference.Set(elements.Convert(reference.Type()))
}

// visitPlace calls visit with the variable at the end of a path, if there is one, and returns a name for it.
// The name has no key of a map, since that may be private and the caller sees it.
func visitPlace(v reflect.Value, path []string, inline bool, visit func(reflect.Value)) (name string) {
	// What an interface or a map holds cannot be set, so a copy is visited and put back.
	through := func(held reflect.Value, path []string, putBack func(reflect.Value)) string {
		if !held.IsValid() {
			return ""
		}
		variable := reflect.New(held.Type()).Elem()
		variable.Set(held)
		defer putBack(variable)
		return visitPlace(variable, path, inline, visit)
	}
	switch t := v.Type(); {
	case t.Kind() == reflect.Interface && (len(path) > 0 || !inline):
		return through(v.Elem(), path, v.Set)
	case len(path) == 0:
		visit(v)
	case t.Kind() == reflect.Pointer && !v.IsNil():
		if isReference(t.Elem()) && path[0] == dereference {
			path = path[1:]
		}
		return visitPlace(v.Elem(), path, inline, visit)
	case t.Kind() == reflect.Struct:
		fields := layoutOf(t).places
		if i := slices.IndexFunc(fields, func(f placeField) bool { return f.name == path[0] }); i >= 0 {
			return "." + t.Field(fields[i].index).Name + visitPlace(fields[i].of(v), path[1:], inline, visit)
		}
	case t.Kind() == reflect.Slice || t.Kind() == reflect.Array:
		if i, err := strconv.Atoi(path[0]); err == nil && i >= 0 && i < v.Len() {
			return "[" + path[0] + "]" + visitPlace(v.Index(i), path[1:], inline, visit)
		}
	case t.Kind() == reflect.Map:
		if key := keyNamed(t.Key(), path[0]); key.IsValid() {
			return "[…]" + through(v.MapIndex(key), path[1:], func(value reflect.Value) { v.SetMapIndex(key, value) })
		}
	}
	return ""
}
