package actor

import (
	"encoding"
	"encoding/json"
	"hash/maphash"
	"log/slog"
	"reflect"
	"sync"
	"sync/atomic"
	"unsafe"

	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/sdkcore/payload"
)

// stateWatch holds one call's typed state, and logs a change that is made to it after the handler has returned.
//
// Go cannot trap such a write, so the state is compared with a checksum when the actor's next handler starts, or its
// generation ends. The late writer may be running then, so the comparison follows no pointer and ranges over no map: that
// could read past the end of a slice, or end the whole host. It reads only the memory that was listed when the handler returned.
//
// That misses a change that only a type's own encoding can see, as one inside a closure. So under actortest and `berth dev`, where a program's bug had better end
// its host than go unseen, the whole state is also compared with what was saved.
type stateWatch[S any] struct {
	state     S
	layout    *layout
	footprint footprint
	sum       atomic.Uint64  // 0 until the handler has succeeded
	ownSum    uint64         // of only the state's own bytes
	bytes     int            // about what it keeps in memory
	retired   *retiredStates // or nil
	lent      bool           // its handler got a local or the instance, through which later ones may rightly change what it refers to
	thorough  bool
	saved     []byte // if thorough
	log       *slog.Logger
	key       string
	method    string
}

var watchSeed = maphash.MakeSeed()

// watchState returns a zero state for a handler, and checks the state of the actor's last one.
func watchState[S any](ctx *Context, layout *layout) *stateWatch[S] {
	request := ctx.call.Request
	w := &stateWatch[S]{layout: layout, log: ctx.shard.server.log, key: request.Key, method: request.Method}
	w.thorough, w.retired = ctx.shard.server.checksState, &ctx.shard.retired
	ctx.withCall(func(call *host.Call) { call.SetWatch(w) })
	return w
}

// trace lists the memory that the state refers to.
func (w *stateWatch[S]) trace() {
	w.footprint = footprint{}
	if w.layout.indirect {
		w.footprint.add(w.layout, reflect.ValueOf(&w.state).Elem(), 0)
	}
}

// start is called once the state has been encoded and traced, after which no change to it is saved.
func (w *stateWatch[S]) start(saved []byte) {
	if w.thorough {
		w.saved = saved
	}
	if w.layout.encodesMemory {
		addOwned(&w.footprint, &w.state, saved)
	}
	const decodedPerByte = 16 // with the footprint
	w.ownSum, w.bytes = w.ownChecksum(), int(unsafe.Sizeof(*w))+decodedPerByte*len(saved)
	w.sum.Store(w.checksum())
}

// Check implements host.Watch.
func (w *stateWatch[S]) Check() {
	sum := w.sum.Load()
	if sum == 0 {
		return
	}
	if sum != w.checksum() || w.thorough && w.differsFromSaved() {
		w.report()
	} else if w.retired != nil {
		w.retired.add(retiredState{watch: w, bytes: w.bytes})
	}
}

// recheck leaves out what a state refers to if that was lent.
func (w *stateWatch[S]) recheck() (changed bool) {
	if changed = w.ownSum != w.ownChecksum() || !w.lent && w.sum.Load() != w.checksum(); changed {
		w.report()
	}
	return changed
}

func (w *stateWatch[S]) report() {
	w.log.Error("a change to the state was lost, because its handler had returned", "key", w.key, "method", w.method)
}

func (w *stateWatch[S]) differsFromSaved() (differs bool) {
	defer func() { differs = recover() != nil || differs }() // the program's own encoding runs here, outside any handler
	found := new(S)
	if decodeState(w.saved, found) != nil || reflect.DeepEqual(&w.state, found) {
		return false
	}
	_, differs = difference(reflect.ValueOf(&w.state).Elem(), reflect.ValueOf(found).Elem())
	return differs
}

func (w *stateWatch[S]) ownChecksum() uint64 {
	return maphash.Bytes(watchSeed, unsafe.Slice((*byte)(unsafe.Pointer(&w.state)), unsafe.Sizeof(w.state)))
}

func (w *stateWatch[S]) checksum() uint64 {
	sum := w.ownChecksum()
	for _, m := range w.footprint.syncMaps {
		sum *= 31
		for key, value := range m.Range { // which is safe beside a writer
			words := (*[2]uintptr)(unsafe.Pointer(&value)) // its type and address, since it may not be comparable
			sum += maphash.Comparable(watchSeed, [2]any{key, *words})
		}
	}
	for _, block := range w.footprint.blocks {
		sum = 31*sum + maphash.Bytes(watchSeed, block)
	}
	for _, m := range w.footprint.maps {
		sum = 31*sum + uint64(m.Len())
		for _, value := range m.values {
			sum = 31*sum + maphash.Bytes(watchSeed, unsafe.Slice((*byte)(value), m.valueSize))
		}
	}
	return max(sum, 1)
}

// footprint is the memory that a state refers to.
type footprint struct {
	blocks    [][]byte // the elements of each slice, and the target of each pointer
	maps      []watchedMap
	syncMaps  []*sync.Map
	truncated bool // the state goes deeper than maxWatchDepth
}

type watchedMap struct {
	reflect.Value
	values    []unsafe.Pointer // where its values lay. A map that grows leaves that memory, but its length changes too.
	valueSize int
}

func watchMap(v reflect.Value) watchedMap {
	m := watchedMap{Value: reflect.ValueOf(v.Interface()), valueSize: int(v.Type().Elem().Size())} // the map itself, and not the variable that holds it
	if valueField != nil && m.valueSize > 0 {
		m.values = make([]unsafe.Pointer, 0, v.Len())
		entries := v.MapRange()
		for address := reflect.ValueOf(entries).Elem().FieldByIndex(valueField); entries.Next(); {
			m.values = append(m.values, address.UnsafePointer())
		}
	}
	return m
}

// valueField leads to the field in which a reflect.MapIter keeps the address of the current value, since Go has no other
// way to read a map's value that cannot end the process. It is nil under a release of Go that does not keep it there.
var valueField = func() []int {
	iter, ok := reflect.TypeFor[reflect.MapIter]().FieldByName("hiter")
	if !ok || iter.Type.Kind() != reflect.Struct {
		return nil
	}
	elem, ok := iter.Type.FieldByName("elem")
	if !ok || elem.Type.Kind() != reflect.UnsafePointer {
		return nil
	}
	return []int{iter.Index[0], elem.Index[0]}
}()

// maxWatchDepth ends the walk of a cycle through a field that JSON left out, as it does one whose name is taken twice.
const maxWatchDepth = 64

// add lists what a value refers to, but not the value itself.
func (f *footprint) add(l *layout, v reflect.Value, depth int) {
	if !l.indirect || depth > maxWatchDepth {
		f.truncated = f.truncated || l.indirect
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		for _, field := range l.fields {
			f.add(field.layout, v.Field(field.index), depth)
		}
	case reflect.Pointer:
		if !v.IsNil() {
			f.blocks = append(f.blocks, unsafe.Slice((*byte)(v.UnsafePointer()), l.elem.size))
			f.add(l.elem, v.Elem(), depth+1)
		}
	case reflect.Slice, reflect.Array:
		if v.Kind() == reflect.Slice && v.Len() > 0 {
			f.blocks = append(f.blocks, unsafe.Slice((*byte)(v.UnsafePointer()), v.Len()*l.elem.size))
		}
		for i := 0; l.elem.indirect && i < v.Len(); i++ {
			f.add(l.elem, v.Index(i), depth+1)
		}
	case reflect.Map:
		f.addMap(l, v, depth)
	case reflect.Interface:
		if !v.IsNil() {
			f.add(layoutOf(v.Elem().Type()), v.Elem(), depth)
		}
	}
}

func (f *footprint) addMap(l *layout, v reflect.Value, depth int) {
	if v.IsNil() || !v.CanInterface() {
		return
	}
	f.maps = append(f.maps, watchMap(v))
	if !l.elem.indirect {
		return
	}
	value := reflect.New(v.Type().Elem()).Elem()
	for entries := v.MapRange(); entries.Next(); {
		value.SetIterValue(entries)
		f.add(l.elem, value, depth+1)
	}
}

// layout says where the values of a type refer to other memory that JSON keeps.
type layout struct {
	size     int
	indirect bool          // they may do so at all
	elem     *layout       // of a pointer, slice, array or map
	fields   []fieldLayout // of a struct: those that are indirect

	encodesMemory bool         // see that function; only layoutOf sets it
	ownEncoding   bool         // see hasOwnEncoding
	foreign       bool         // the type is another module's and has its own encoding, so nothing in it has a place
	places        []placeField // of a struct
}

type fieldLayout struct {
	index  int
	layout *layout
}

var layouts sync.Map // by reflect.Type

func layoutFor[S any]() *layout { return layoutOf(reflect.TypeFor[S]()) }

func layoutOf(t reflect.Type) *layout {
	known, ok := layouts.Load(t)
	if !ok {
		l := newLayout(t, map[reflect.Type]*layout{})
		l.encodesMemory = encodesMemory(t, false, map[privateType]bool{})
		known, _ = layouts.LoadOrStore(t, l)
	}
	return known.(*layout)
}

func newLayout(t reflect.Type, begun map[reflect.Type]*layout) *layout {
	if l := begun[t]; l != nil {
		return l
	}
	l := &layout{size: int(t.Size()), indirect: true} // as a type that contains itself is
	begun[t] = l
	l.ownEncoding = encodesItself(t) || t == reflect.TypeFor[json.RawMessage]()
	if l.foreign = encodesItself(t) && !payload.IsOwnPackage(t.PkgPath()); !l.foreign && t.Kind() == reflect.Struct {
		l.places = placeFields(t)
	}
	if encodesItself(t) {
		l.indirect = false // JSON has not walked it, so it may have cycles, or need a lock
		return l
	}
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		l.elem = newLayout(t.Elem(), begun)
	case reflect.Array:
		l.elem = newLayout(t.Elem(), begun)
		l.indirect = l.elem.indirect
	case reflect.Struct:
		for i := range t.NumField() {
			field := t.Field(i)
			kept := field.IsExported() || field.Anonymous && (field.Type.Kind() == reflect.Struct || field.Type.Kind() == reflect.Pointer)
			if !kept || field.Tag.Get("json") == "-" {
				continue
			}
			if inner := newLayout(field.Type, begun); inner.indirect {
				l.fields = append(l.fields, fieldLayout{i, inner})
			}
		}
		l.indirect = len(l.fields) > 0
	default:
		l.indirect = t.Kind() == reflect.Interface
	}
	return l
}

func encodesItself(t reflect.Type) bool {
	pointer := reflect.PointerTo(t)
	custom := pointer.Implements(reflect.TypeFor[json.Marshaler]()) || pointer.Implements(reflect.TypeFor[encoding.TextMarshaler]())
	return custom && t != reflect.TypeFor[json.RawMessage]()
}
