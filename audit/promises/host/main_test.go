//go:build linux

package main

import (
	"reflect"
	"testing"
	"time"

	"berth.dev/berth/actor"
)

// Without this, a change to the SDK would show only as a panic of every handler, in the next audit.
func TestTheSDKHasTheFieldThatExtensionReads(t *testing.T) {
	call, found := reflect.TypeFor[actor.Context]().FieldByName("call")
	if !found {
		t.Fatal("a Context has no call")
	}
	if field, _ := call.Type.Elem().FieldByName("extended"); field.Type != reflect.TypeFor[time.Duration]() {
		t.Fatal("a Call no longer says how far pauses have moved its deadline")
	}
}
