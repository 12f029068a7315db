package actor

import (
	"bytes"
	"encoding"
	"encoding/json"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/sdkcore/payload"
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

// stateCopy is deeply equal to the state that a handler was given.
// It is only for reflect.DeepEqual: a type's methods may rely on the addresses in it.
type stateCopy[S any] struct {
	state *S
	// partial means that the two still have memory in common, so they may be equal after the handler has made a change.
	partial bool
	keys    []copiedKey
	// reached pairs what the state refers to with its copy, except for what it has only through a key or an atomic pointer.
	reached map[referencePair]bool
	// paired does so for all of it, as it was before the handler ran.
	paired map[referencePair]bool

	hasNaN, hasAtomic bool
	// encoded is the encoding of what the handler was given. It is set only if the copy may be unable to show that nothing has changed.
	encoded []byte
}

// copiedKey is a map's key that has pointers, or what an atomic.Pointer holds, and a copy of all that it refers to.
// The state's copy keeps the key itself, since with other pointers it would not be equal.
type copiedKey struct {
	key, was any
	in       reflect.Value // the map's copy, if it is a map's key
}

// provesUnchanged reports whether a state is surely as it was when it was copied.
// A pointer, slice or map that now leads to another value is a change even if that is equal, since a type's own encoding may say which it is.
func (g *stateCopy[S]) provesUnchanged(state *S) bool {
	compared, same := g.compare(state)
	return same && !slices.ContainsFunc(compared.order, func(pair referencePair) bool { return !g.paired[pair] })
}

// pairWith notes where a state's references lead before its handler runs, and reports whether the copy can show that it is unchanged.
func (g *stateCopy[S]) pairWith(state *S) bool {
	compared, same := g.compare(state)
	g.paired = compared.seen
	return same
}

// compare uses one comparison for all, since each key may lead to the whole state.
func (g *stateCopy[S]) compare(state *S) (compared *comparison, same bool) {
	compared = new(comparison)
	equal := func(a, b any) bool { return compared.identical(reflect.ValueOf(a), reflect.ValueOf(b)) }
	return compared, !g.partial && equal(state, g.state) && !slices.ContainsFunc(g.keys, func(k copiedKey) bool { return !equal(k.key, k.was) })
}

// identical is reflect.DeepEqual, except that it compares floats by their bits, so that a NaN equals itself.
func (c *comparison) identical(a, b reflect.Value) bool {
	if !a.IsValid() || !b.IsValid() || a.Type() != b.Type() {
		return !a.IsValid() && !b.IsValid()
	}
	if kind := a.Kind(); kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map {
		if a.IsNil() != b.IsNil() || kind != reflect.Pointer && a.Len() != b.Len() {
			return false
		}
		if c.repeats(a, b, extentOf(a).length) {
			return true
		}
	}
	same := true
	switch a.Kind() {
	case reflect.Pointer, reflect.Interface:
		same = c.identical(a.Elem(), b.Elem())
	case reflect.Slice, reflect.Array:
		if a.Kind() == reflect.Slice && a.Type().Elem().Kind() == reflect.Uint8 {
			return bytes.Equal(a.Bytes(), b.Bytes())
		}
		for i := range a.Len() {
			same = same && c.identical(a.Index(i), b.Index(i))
		}
	case reflect.Map:
		for key, value := range a.Seq2() {
			same = same && c.identical(value, b.MapIndex(key))
		}
	case reflect.Struct:
		for i := range a.NumField() {
			same = same && c.identical(a.Field(i), b.Field(i))
		}
	case reflect.Func:
		same = a.IsNil() && b.IsNil() || a.CanAddr() && b.CanAddr() && closureOf(a) == closureOf(b)
	case reflect.Float32, reflect.Float64:
		same = math.Float64bits(a.Float()) == math.Float64bits(b.Float())
	default:
		same = a.Equal(b)
	}
	return same
}

// noteChangedKeys makes a map's copy differ from the map if the handler has changed what only its keys refer to.
// The map would otherwise pass for unchanged, and its encoding could alter that value with no error.
// A value that the state also has elsewhere is checked there, so that a decoder may rebuild an index of such pointers.
func (g *stateCopy[S]) noteChangedKeys() {
	compared := comparison{seen: g.reached}
	noted := map[uintptr]bool{}
	for _, k := range slices.Backward(g.keys) { // a map that is behind a key comes before that key
		if !k.in.IsValid() || noted[k.in.Pointer()] {
			continue
		}
		was := reflect.ValueOf(k.was)
		if compared.differs(was, reflect.ValueOf(k.key), was) {
			k.in.SetMapIndex(was, reflect.Zero(k.in.Type().Elem()))
			noted[k.in.Pointer()] = true
		}
	}
}

// looksUnchanged compares only what reflection can see, and passes over functions, channels and what need not be saved.
func (g *stateCopy[S]) looksUnchanged(state *S) bool {
	old := reflect.ValueOf(g.state)
	_, differs := new(comparison).altered(old, reflect.ValueOf(state), old)
	return !differs
}

// copyGiven copies a state that has just been decoded from saved.
func copyGiven[S any](state *S, saved []byte) *stateCopy[S] {
	again := new(S)
	if decodeState(saved, again) == nil && reflect.DeepEqual(state, again) {
		given := &stateCopy[S]{state: again}
		given.pairWith(state)
		return given
	}
	shared := sharedBy(reflect.ValueOf(state), reflect.ValueOf(again))
	given := copyState(state, shared)
	// A read may replace a NaN or an atomic pointer that is only a cache, and the copy would take that for a change.
	if given.pairWith(state) && !given.hasNaN && !given.hasAtomic {
		return given
	}
	// Without the encoding, even a read could fail. The encoder is tried on the spare first, since one that
	// stamps the value itself would change what the handler is given.
	spare := copyState(again, shared)
	if _, err := json.Marshal(again); err == nil && spare.looksUnchanged(again) {
		given.encoded, _ = json.Marshal(state) // if that fails there is none
	}
	return given
}

func copyState[S any](state *S, shared map[extent]bool) *stateCopy[S] {
	c := copier{made: map[extent]reflect.Value{}, shared: shared}
	c.unshare(reflect.ValueOf(&state).Elem())
	reached := map[referencePair]bool{}
	if len(c.keys) > 0 {
		for at, made := range c.made {
			if made.Kind() == reflect.Map {
				at.length = made.Len()
			}
			reached[referencePair{at.reference, reference{at.to, made.Pointer()}, at.length}] = true
		}
	}
	var keys []copiedKey
	for len(c.keys) > 0 { // each copy may list more
		k := c.keys[0]
		c.keys = c.keys[1:]
		k.was = c.copyOf(reflect.ValueOf(k.key)).Interface()
		keys = append(keys, k)
	}
	return &stateCopy[S]{state: state, partial: c.partial, keys: keys, reached: reached, hasNaN: c.hasNaN, hasAtomic: c.hasAtomic}
}

// extent names the memory that a reference leads to.
type extent struct {
	reference
	length int
}

func extentOf(v reflect.Value) extent {
	at := extent{reference: reference{v.Type(), v.Pointer()}}
	if v.Kind() == reflect.Slice {
		at.length = v.Len()
	} else if v.Kind() == reflect.Func {
		at.at = closureOf(v)
	}
	return at
}

// closureOf returns the address that a variable of a function type holds. That leads to what the function has captured,
// while reflect's Pointer names only its code. One that captures nothing has the same address each time that it is made.
func closureOf(function reflect.Value) uintptr { return *(*uintptr)(function.Addr().UnsafePointer()) }

// sharedBy returns what two decodings both refer to. That is the program's and not the state's. Other goroutines may be
// changing it, so it is not read. The two are walked level by level, since their elements may be in different orders.
func sharedBy(first, second reflect.Value) map[extent]bool {
	shared := map[extent]bool{}
	seen := [2]map[extent]bool{{}, {}}
	for level := [2][]reflect.Value{{first}, {second}}; len(level[0])+len(level[1]) > 0; {
		var next [2][]reflect.Value
		for side, references := range level {
			for _, v := range references {
				if at := extentOf(v); seen[0][at] && seen[1][at] {
					shared[at] = true
					continue
				}
				eachTarget(v, func(target reflect.Value) {
					eachReference(target, func(found reflect.Value) { next[side] = append(next[side], found) })
				})
			}
		}
		for side := range next {
			next[side] = slices.DeleteFunc(next[side], func(v reflect.Value) bool {
				at := extentOf(v)
				repeated := seen[side][at]
				seen[side][at] = true
				return repeated
			})
		}
		level = next
	}
	return shared
}

// eachReference visits the references that a value holds, and follows none.
func eachReference(v reflect.Value, visit func(reflect.Value)) {
	switch v.Kind() {
	case reflect.Struct:
		if isInstant(v.Type()) {
			return
		}
		if pointer := atomicPointer(v); pointer.IsValid() {
			eachReference(pointer, visit)
			return
		}
		for i := range v.NumField() {
			eachReference(v.Field(i), visit)
		}
	case reflect.Array:
		for i := range v.Len() {
			eachReference(v.Index(i), visit)
		}
	case reflect.Interface:
		eachReference(v.Elem(), visit)
	case reflect.Pointer, reflect.Slice, reflect.Map, reflect.Chan, reflect.UnsafePointer:
		if !v.IsNil() {
			visit(v)
		}
	case reflect.Func:
		if !v.IsNil() && v.CanAddr() {
			visit(v)
		}
	}
}

func eachTarget(v reflect.Value, visit func(reflect.Value)) {
	switch v.Kind() {
	case reflect.Pointer:
		visit(v.Elem())
	case reflect.Slice:
		for i := range v.Len() {
			visit(v.Index(i))
		}
	case reflect.Map:
		for key, value := range v.Seq2() {
			visit(key)
			visit(value)
		}
	}
}

func isInstant(t reflect.Type) bool { return t.ConvertibleTo(reflect.TypeFor[time.Time]()) }

// atomicPointer returns the pointer that a struct holds if it is an atomic.Pointer, and otherwise the zero Value.
// It leaves out pointers to other modules' types: those in a sync.Map lead to more memory than their type says.
func atomicPointer(v reflect.Value) reflect.Value {
	t := v.Type()
	if t.PkgPath() != "sync/atomic" || !strings.HasPrefix(t.Name(), "Pointer[") {
		return reflect.Value{}
	}
	typed, address := t.Field(0).Type, v.FieldByName("v") // a [0]*T, and the pointer
	if typed.Kind() != reflect.Array || typed.Elem().Kind() != reflect.Pointer || address.Kind() != reflect.UnsafePointer {
		return reflect.Value{}
	}
	target := typed.Elem().Elem()
	if target.PkgPath() != "" && !payload.IsOwnPackage(target.PkgPath()) {
		return reflect.Value{}
	}
	return reflect.NewAt(target, address.UnsafePointer())
}

type copier struct {
	made    map[extent]reflect.Value // since a type with its own encoding may have a cycle
	shared  map[extent]bool
	partial bool
	keys    []copiedKey

	hasNaN, hasAtomic bool
}

// unshare replaces all that a variable refers to with copies.
func (c *copier) unshare(v reflect.Value) {
	switch v.Kind() {
	case reflect.Struct:
		if isInstant(v.Type()) {
			return
		}
		if pointer := atomicPointer(v); pointer.IsValid() {
			c.hasAtomic = c.hasAtomic || !pointer.IsNil()
			c.listKey(pointer, reflect.Value{})
			return
		}
		for i := range v.NumField() {
			c.unshare(readField(&v, i))
		}
	case reflect.Array:
		c.unshareElements(v)
	case reflect.Interface:
		if !v.IsNil() {
			v.Set(c.copyOf(v.Elem()))
		}
	case reflect.Pointer, reflect.Slice, reflect.Map:
		if !v.IsNil() && !c.shared[extentOf(v)] {
			v.Set(c.copyTarget(v))
		}
	case reflect.Chan, reflect.UnsafePointer, reflect.Func:
		c.partial = c.partial || !v.IsNil() && !c.shared[extentOf(v)]
	case reflect.Float32, reflect.Float64:
		c.hasNaN = c.hasNaN || math.IsNaN(v.Float())
	case reflect.Uintptr: // it may be an address
		c.partial = c.partial || !v.IsZero()
	}
}

// listKey leaves a key to be copied last, if it has references.
func (c *copier) listKey(key, in reflect.Value) {
	refers := false
	eachReference(key, func(reflect.Value) { refers = true })
	if refers {
		c.keys = append(c.keys, copiedKey{key: key.Interface(), in: in})
	}
}

func (c *copier) copyOf(v reflect.Value) reflect.Value {
	made := reflect.New(v.Type()).Elem()
	made.Set(v)
	c.unshare(made)
	return made
}

func (c *copier) copyTarget(v reflect.Value) reflect.Value {
	at := extentOf(v)
	if made, ok := c.made[at]; ok {
		return made
	}
	switch v.Kind() {
	case reflect.Pointer:
		c.made[at] = reflect.New(v.Type().Elem())
		c.made[at].Elem().Set(v.Elem())
		c.unshare(c.made[at].Elem())
	case reflect.Slice:
		c.made[at] = reflect.MakeSlice(v.Type(), v.Len(), v.Len())
		reflect.Copy(c.made[at], v)
		c.unshareElements(c.made[at])
	default:
		c.made[at] = reflect.MakeMapWithSize(v.Type(), v.Len())
		for key, value := range v.Seq2() {
			c.listKey(key, c.made[at])
			c.made[at].SetMapIndex(key, c.copyOf(value))
		}
	}
	return c.made[at]
}

func (c *copier) unshareElements(v reflect.Value) {
	for i := range v.Len() {
		c.unshare(v.Index(i))
	}
}
