package actor

import (
	"bytes"
	"encoding/json"
	"reflect"
)

// Go keeps no type for what a closure has captured, so a watch cannot list that memory, and to run the state's own encoding
// beside a late writer could end the host. So each closure that the state's decoder makes is wrapped, and tells of its own calls.

// tapClosures has those of a state that has just been decoded from saved call onCall first.
// It leaves them as they are if the encoding can tell, as one does that saves a function's name.
func tapClosures[S any](state *S, saved []byte, onCall func()) {
	plain, tapped := decodeAgain[S](saved), decodeAgain[S](saved)
	if tap(tapped, saved, func() {}) && encodeAlike(plain, tapped) {
		tap(state, saved, onCall)
	}
}

// tap reports whether it has found any. A function that every decoding has is the program's.
func tap[S any](state *S, saved []byte, onCall func()) (found bool) {
	lister := ownedLister{footprint: new(footprint), onFunction: func(own, other reflect.Value) {
		if !own.CanSet() || own.IsNil() || !other.CanAddr() || closureOf(own) == closureOf(other) {
			return
		}
		found = true
		call := reflect.ValueOf(own.Interface()).Call
		if own.Type().IsVariadic() {
			call = reflect.ValueOf(own.Interface()).CallSlice
		}
		own.Set(reflect.MakeFunc(own.Type(), func(arguments []reflect.Value) []reflect.Value {
			onCall()
			return call(arguments)
		}))
	}}
	lister.walkOwned(reflect.ValueOf(state), func() reflect.Value { return reflect.ValueOf(decodeAgain[S](saved)) })
	return found
}

func encodeAlike(a, b any) (alike bool) {
	defer func() { _ = recover() }() // an encoder may panic at a function that it does not know
	first, firstErr := json.Marshal(a)
	second, secondErr := json.Marshal(b)
	return firstErr == nil && secondErr == nil && bytes.Equal(first, second)
}
