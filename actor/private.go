package actor

import (
	"cmp"
	"reflect"
	"slices"
)

// A type with its own encoding may hold a value twice in unexported fields. Those may also lead to memory of the program's, which
// other goroutines are changing, and to indexes and cycles that its decoder makes by itself. So such a state is walked beside
// what it reads back as: what both refer to is the program's, and what is one value in both needs no list.

type privateType struct {
	reflect.Type
	inside bool // an unexported field
}

// hasPrivatePlaces reports whether a type has a reference in or behind an unexported field that has a place.
func hasPrivatePlaces(t reflect.Type, inside bool, seen map[privateType]bool) bool {
	l, repeated := layoutOf(t), seen[privateType{t, inside}]
	seen[privateType{t, inside}] = true
	switch {
	case l.foreign || repeated:
		return false
	case inside && isReference(t):
		return true
	case t.Kind() == reflect.Struct:
		return slices.ContainsFunc(l.places, func(f placeField) bool { return hasPrivatePlaces(t.Field(f.index).Type, inside || f.private, seen) })
	}
	return hasParts(t) && t.Kind() != reflect.Interface && hasPrivatePlaces(t.Elem(), inside, seen)
}

// movedPiece is a piece of a state's memory, and how far from there it reads back.
type movedPiece struct {
	addresses
	by uintptr
}

// pairing walks a state beside what it reads back as.
type pairing struct {
	pieces []movedPiece
	owned  map[extent]bool
	seen   map[referencePair]bool
}

// listSplit is listShared for only the values that a state's encoding splits.
func listSplit[S any](state *S, encoded []byte) []byte {
	found := new(S)
	if decodeState(encoded, found) != nil {
		return nil
	}
	p := pairing{owned: map[extent]bool{}, seen: map[referencePair]bool{}}
	p.walk(reflect.ValueOf(state), reflect.ValueOf(found))
	starts := splitStarts(p.pieces)
	if len(starts) == 0 {
		return nil
	}
	return listShared(reflect.ValueOf(state).Elem(), starts, p.owned)
}

func (p *pairing) walk(left, found reflect.Value) {
	if !left.IsValid() || !found.IsValid() || left.Type() != found.Type() || !hasParts(left.Type()) || layoutOf(left.Type()).foreign {
		return
	}
	kind := left.Kind()
	if kind != reflect.Interface && isReference(left.Type()) && !p.note(left, found) {
		return
	}
	switch kind {
	case reflect.Pointer, reflect.Interface:
		p.walk(left.Elem(), found.Elem())
	case reflect.Slice, reflect.Array:
		for i := 0; i < min(left.Len(), found.Len()) && hasParts(left.Type().Elem()); i++ {
			p.walk(left.Index(i), found.Index(i))
		}
	case reflect.Map:
		for key, value := range left.Seq2() {
			p.walk(value, found.MapIndex(key))
		}
	default:
		for _, field := range layoutOf(left.Type()).places {
			p.walk(field.of(left), field.of(found))
		}
	}
}

// note reports whether what a pair of references leads to is the state's, and is yet to be walked.
func (p *pairing) note(left, found reflect.Value) bool {
	at := extentOf(left)
	pair := referencePair{at.reference, extentOf(found).reference, at.length}
	if left.IsNil() || found.IsNil() || left.Pointer() == found.Pointer() || p.seen[pair] {
		return false
	}
	p.seen[pair], p.owned[at] = true, true
	size := int(left.Type().Elem().Size())
	switch left.Kind() {
	case reflect.Slice:
		size *= left.Len()
	case reflect.Map:
		size = 1
	}
	if size > 0 {
		p.pieces = append(p.pieces, movedPiece{addressesOf(left.UnsafePointer(), size), found.Pointer() - left.Pointer()})
	}
	return true
}

// splitStarts returns where each piece starts that overlaps others, unless they all read back as far away, and so still overlap.
func splitStarts(pieces []movedPiece) map[uintptr]bool {
	slices.SortFunc(pieces, func(a, b movedPiece) int { return cmp.Compare(a.from, b.from) })
	starts := map[uintptr]bool{}
	for len(pieces) > 0 {
		n, end, split := 1, pieces[0].to, false
		for ; n < len(pieces) && pieces[n].from < end; n++ {
			end, split = max(end, pieces[n].to), split || pieces[n].by != pieces[0].by
		}
		for i := 0; split && i < n; i++ {
			starts[pieces[i].from] = true
		}
		pieces = pieces[n:]
	}
	return starts
}

// keepCopies gives each of a state's shared values a copy, which has the program's own memory in common with it.
func keepCopies[S any](joined sharedValues, state *S, saved []byte) {
	again := new(S)
	_ = decodeState(saved, again) // it has just been decoded
	c := copier{made: map[extent]reflect.Value{}, shared: sharedBy(reflect.ValueOf(state), reflect.ValueOf(again))}
	for i := range joined {
		joined[i].was = c.copyOf(joined[i].value)
	}
}
