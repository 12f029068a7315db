package actor

import (
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unsafe"
)

// JSON has no references, so a value that the typed state holds in two places is saved twice. This file finds such places,
// and shared.go joins them again for the next call. docs/host-protocol.md has the form in which they are saved.

// place is one of those that hold the same value.
type place struct {
	Path []string `json:"path"`
	// Offset is where a slice or pointer starts, in elements from the start of the group's first place.
	Offset int `json:"offset,omitempty"`
	// Inline means that the value lies there, in a field or an array, and that the other places point to it.
	Inline bool `json:"inline,omitempty"`
}

// dereference is the step of a path from a pointer to another reference, which JSON has at the same place.
const dereference = "*"

// addresses is a range of memory. That of a map has only its first byte.
type addresses struct{ from, to uintptr }

func addressesOf(start unsafe.Pointer, size int) addresses {
	return addresses{uintptr(start), uintptr(start) + uintptr(size)}
}

// addresses appends those of each piece of memory in the footprint.
func (f *footprint) addresses(all []addresses) []addresses {
	all = slices.Grow(all, len(f.blocks)+len(f.maps))
	for _, block := range f.blocks {
		if len(block) > 0 {
			all = append(all, addressesOf(unsafe.Pointer(&block[0]), len(block)))
		}
	}
	for _, m := range f.maps {
		all = append(all, addressesOf(m.UnsafePointer(), 1))
	}
	return all
}

// walkAddresses does the same for a state of which a footprint does not show all. It costs more.
func walkAddresses(state reflect.Value, all []addresses) []addresses {
	f := placeFinder{pieces: all, seen: map[extent]bool{extentOf(state.Addr()): true}}
	f.walk(state)
	return f.pieces
}

// overlaps returns where each piece of memory starts that overlaps another. For most states that is nil, and no more need be done.
func overlaps(all []addresses) (starts map[uintptr]bool) {
	slices.SortFunc(all, func(a, b addresses) int { return cmp.Compare(a.from, b.from) })
	furthest := all[0]
	for _, next := range all[1:] {
		if next.from < furthest.to {
			if starts == nil {
				starts = map[uintptr]bool{}
			}
			starts[furthest.from], starts[next.from] = true, true
		}
		if next.to > furthest.to {
			furthest = next
		}
	}
	return starts
}

// span is the memory of one place.
type span struct {
	addresses
	of     reflect.Type // its elements, or the map
	isMap  bool
	inline bool
	path   []string
}

// placeFinder walks a state in an order that depends only on its value, so that a call which changes nothing finds the same list.
type placeFinder struct {
	// A first walk may gather only pieces. The second is given the starts of those that overlap, and gathers their spans.
	pieces []addresses
	starts map[uintptr]bool
	path   []string
	spans  []span
	seen   map[extent]bool
	// owned, if it is not nil, has the only references that are followed.
	owned map[extent]bool
}

// listShared returns the groups of places at which a state holds one value, or nil if there are none.
func listShared(state reflect.Value, starts map[uintptr]bool, owned map[extent]bool) []byte {
	f := placeFinder{starts: starts, owned: owned, seen: map[extent]bool{extentOf(state.Addr()): true}}
	f.noteInline(state)
	f.walk(state)
	groups := groupSpans(f.spans)
	if len(groups) == 0 {
		return nil
	}
	return marshalOr(groups, nil)
}

func (f *placeFinder) walk(v reflect.Value) {
	if layoutOf(v.Type()).foreign {
		return
	}
	switch v.Kind() {
	case reflect.Interface:
		if !v.IsNil() {
			f.walk(v.Elem())
		}
	case reflect.Pointer:
		switch {
		case v.IsNil() || !f.noteReference(v, 1):
		case isReference(v.Type().Elem()):
			f.step(dereference, v.Elem())
		default:
			f.walk(v.Elem())
		}
	case reflect.Slice:
		if v.Len() > 0 && f.noteReference(v, v.Len()) {
			f.walkElements(v)
		}
	case reflect.Array:
		if v.CanAddr() { // a pointer may lead to any of its elements
			f.note(span{addresses: addressesOf(v.Addr().UnsafePointer(), int(v.Type().Size())), of: v.Type().Elem(), inline: true})
		}
		f.walkElements(v)
	case reflect.Map:
		if !v.IsNil() && f.noteReference(v, 1) && hasParts(v.Type().Elem()) {
			f.walkEntries(v)
		}
	case reflect.Struct:
		for _, field := range layoutOf(v.Type()).places {
			f.path = append(f.path, field.name)
			value := field.of(v)
			f.noteInline(value)
			f.walk(value)
			f.path = f.path[:len(f.path)-1]
		}
	}
}

func (f *placeFinder) step(name string, v reflect.Value) {
	f.path = append(f.path, name)
	f.walk(v)
	f.path = f.path[:len(f.path)-1]
}

func (f *placeFinder) walkElements(v reflect.Value) {
	if hasParts(v.Type().Elem()) {
		for i := range v.Len() {
			f.step(strconv.Itoa(i), v.Index(i))
		}
	}
}

func (f *placeFinder) walkEntries(v reflect.Value) {
	type named struct {
		name  string
		value reflect.Value
	}
	entries := make([]named, 0, v.Len())
	for key, value := range v.Seq2() {
		if name, ok := keyName(key); ok {
			entries = append(entries, named{name, value})
		}
	}
	slices.SortFunc(entries, func(a, b named) int { return strings.Compare(a.name, b.name) })
	for _, e := range entries {
		f.step(e.name, e.value)
	}
}

// noteReference reports whether what a pointer, slice or map leads to is yet to be walked.
func (f *placeFinder) noteReference(v reflect.Value, elements int) bool {
	s := span{addresses: addressesOf(v.UnsafePointer(), 1), of: v.Type().Elem(), isMap: v.Kind() == reflect.Map}
	if !s.isMap {
		s.addresses = addressesOf(v.UnsafePointer(), elements*int(s.of.Size()))
	}
	switch {
	case f.owned != nil && !f.owned[extentOf(v)]:
		return false
	case f.starts == nil && s.to > s.from:
		if f.pieces = append(f.pieces, s.addresses); !hasParts(s.of) {
			return false
		}
	case f.starts[s.from]:
		f.note(s)
	case f.owned == nil: // else it may be in a cycle that the state's decoder makes
		return true
	}
	first := !f.seen[extentOf(v)]
	f.seen[extentOf(v)] = true
	return first
}

// noteInline leaves out an array, which stands for its elements.
func (f *placeFinder) noteInline(v reflect.Value) {
	if v.CanAddr() && v.Kind() != reflect.Array && f.starts[v.UnsafeAddr()] {
		f.note(span{addresses: addressesOf(v.Addr().UnsafePointer(), int(v.Type().Size())), of: v.Type(), inline: true})
	}
}

func (f *placeFinder) note(s span) {
	if f.starts != nil && s.to > s.from {
		s.path = append([]string{}, f.path...)
		f.spans = append(f.spans, s)
	}
}

// groupSpans gathers the spans of one type that overlap, each group in the order of its addresses.
// The larger groups come first, since a value must be in its final memory before a pointer to one of its fields is joined to it.
func groupSpans(spans []span) (groups [][]place) {
	type group struct {
		addresses
		found  int // the first of its spans in the walk, since addresses differ from call to call
		places []place
	}
	order := make([]int, len(spans))
	for i := range order {
		order[i] = i
	}
	inlineFirst := map[bool]int{true: -1}
	slices.SortFunc(order, func(a, b int) int {
		if spans[a].from != spans[b].from {
			return cmp.Compare(spans[a].from, spans[b].from)
		}
		return cmp.Or(inlineFirst[spans[a].inline]-inlineFirst[spans[b].inline], a-b)
	})
	var all []*group
	open := map[reflect.Type]*group{}
	for _, i := range order {
		s, g := spans[i], open[spans[i].of]
		if g == nil || s.from >= g.to {
			g = &group{addresses: s.addresses, found: i}
			all, open[s.of] = append(all, g), g
		} else if s.inline { // the same memory again, by another path
			continue
		}
		at := place{Path: s.path, Inline: s.inline}
		if !s.isMap {
			at.Offset = int((s.from - g.from) / s.of.Size())
		}
		g.to, g.places = max(g.to, s.to), append(g.places, at)
	}
	all = slices.DeleteFunc(all, func(g *group) bool { return len(g.places) < 2 })
	slices.SortFunc(all, func(a, b *group) int {
		return cmp.Or(cmp.Compare(b.to-b.from, a.to-a.from), inlineFirst[b.places[0].Inline]-inlineFirst[a.places[0].Inline], a.found-b.found)
	})
	for _, g := range all {
		groups = append(groups, g.places)
	}
	return groups
}

// keyName returns what JSON calls a map's key, if it has a name for it.
func keyName(key reflect.Value) (name string, ok bool) {
	if key.Kind() == reflect.String {
		return key.String(), true
	}
	if text, ok := key.Interface().(encoding.TextMarshaler); ok && key.Kind() != reflect.Pointer {
		name, err := text.MarshalText()
		return string(name), err == nil
	}
	if key.CanInt() {
		return strconv.FormatInt(key.Int(), 10), true
	}
	if key.CanUint() {
		return strconv.FormatUint(key.Uint(), 10), true
	}
	return "", false
}

// keyNamed is the reverse of keyName. It returns the zero Value if no key of the type has that name.
func keyNamed(t reflect.Type, name string) reflect.Value {
	if t.Kind() == reflect.String {
		return reflect.ValueOf(name).Convert(t)
	}
	set := reflect.New(reflect.MapOf(t, reflect.TypeFor[bool]()))
	if json.Unmarshal(fmt.Appendf(nil, "{%s:true}", marshalOr(name, nil)), set.Interface()) != nil {
		return reflect.Value{}
	}
	return set.Elem().MapKeys()[0]
}

// placeField is a field of a struct that has a place in the state.
type placeField struct {
	index   int
	name    string
	private bool // only a type's own encoding can reach it
}

func (f placeField) of(parent reflect.Value) reflect.Value {
	if f.private {
		return readField(&parent, f.index)
	}
	return parent.Field(f.index)
}

func placeFields(t reflect.Type) (fields []placeField) {
	for i := range t.NumField() {
		if field := t.Field(i); (isReachable(field) || !belongsToLibrary(field)) && !isLeftOut(field) && !isDerived(field) {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			fields = append(fields, placeField{i, cmp.Or(name, field.Name), !isReachable(field)})
		}
	}
	return fields
}

// hidesPlaces reports whether a type has places that a footprint leaves out, because they are in a type with its own encoding.
func hidesPlaces(t reflect.Type, inside bool, seen map[reflect.Type]bool) bool {
	l := layoutOf(t)
	inside = inside || encodesItself(t)
	switch {
	case l.foreign:
		return false
	case inside && isReference(t):
		return true
	case t.Kind() == reflect.Struct:
		if !inside && seen[t] {
			return false
		}
		seen[t] = true
		return slices.ContainsFunc(l.places, func(f placeField) bool { return hidesPlaces(t.Field(f.index).Type, inside, seen) })
	case hasParts(t) && t.Kind() != reflect.Interface && (inside || !seen[t]):
		seen[t] = true
		return hidesPlaces(t.Elem(), inside, seen)
	}
	return false
}

func isReference(t reflect.Type) bool {
	kind := t.Kind()
	return kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map || kind == reflect.Interface
}

func hasParts(t reflect.Type) bool {
	return isReference(t) || t.Kind() == reflect.Struct || t.Kind() == reflect.Array
}
