package actor

import (
	"hash/maphash"
	"log/slog"
	"reflect"
	"slices"
	"sync/atomic"
	"unsafe"

	"berth.dev/berth/internal/host"
)

// stateWatch holds one call's typed state, and logs a change that is made to it after the handler has returned.
//
// Go cannot trap such a write, so the state is compared with a checksum when the actor's next handler starts, or its
// generation ends. The checksum covers the state's own fields and the lengths of its maps. It follows no pointer, because
// the late writer may be running: to range over a map while that is written would end the whole host.
type stateWatch[S any] struct {
	state     S
	sum       atomic.Uint64 // 0 until the handler has succeeded
	mapFields [][]int
	log       *slog.Logger
	key       string
	method    string
}

var watchSeed = maphash.MakeSeed()

// watchState returns a zero state for a handler, and checks the state of the actor's last one.
func watchState[S any](ctx *Context, mapFields [][]int) *stateWatch[S] {
	request := ctx.call.Request
	w := &stateWatch[S]{mapFields: mapFields, log: ctx.shard.server.log, key: request.Key, method: request.Method}
	ctx.withCall(func(call *host.Call) { call.SetWatch(w) })
	return w
}

// start is called once the state has been encoded, after which no change to it is saved.
func (w *stateWatch[S]) start() { w.sum.Store(w.checksum()) }

// Check implements host.Watch.
func (w *stateWatch[S]) Check() {
	sum := w.sum.Load()
	if sum != 0 && sum != w.checksum() {
		w.log.Error("a change to the state was lost, because its handler had returned", "key", w.key, "method", w.method)
	}
}

func (w *stateWatch[S]) checksum() uint64 {
	sum := maphash.Bytes(watchSeed, unsafe.Slice((*byte)(unsafe.Pointer(&w.state)), unsafe.Sizeof(w.state)))
	for _, path := range w.mapFields {
		field := reflect.ValueOf(&w.state).Elem()
		for _, index := range path {
			field = field.Field(index)
		}
		sum = 31*sum + uint64(field.Len())
	}
	return max(sum, 1)
}

// mapFieldsOf returns the path of field indexes to each map that a type holds, other than behind a pointer or in a list.
func mapFieldsOf(t reflect.Type, path []int) (paths [][]int) {
	switch t.Kind() {
	case reflect.Map:
		return [][]int{path}
	case reflect.Struct:
		for i := range t.NumField() {
			field := t.Field(i)
			if field.IsExported() || field.Anonymous { // JSON keeps no others
				paths = append(paths, mapFieldsOf(field.Type, append(slices.Clip(path), i))...)
			}
		}
	}
	return paths
}
