//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
)

// damaged matches what a host or a bridge logs on finding bytes that are not the ones that it was given.
var damaged = regexp.MustCompile(`(?m)^damaged: .*`)

// filler repeats a text and a slash. The texts have 14 bytes, so blocks whose size is a power of two cannot change places unseen.
func filler(text string, size int) []byte {
	return bytes.Repeat([]byte(text+"/"), size/(len(text)+1)+1)[:size]
}

// withCargo runs a scenario in which every call and most replies carry bytes that name their request, and are of any size.
func withCargo(play func(*run, T)) func(*run, T) {
	return func(r *run, d T) { r.cargo = true; play(r, d) }
}

// cargo has buffers of every size in use while processes die, so that one which is used again too soon shows.
func cargo(r *run, d T) {
	switch r.variant("mayhem", "power cuts", "nodes and hosts die often") {
	case "mayhem":
		mayhem(r, d)
	case "power cuts":
		powerCuts(r, d)
	default:
		chaos(r, d, sec, 5, 11)
	}
}

// anySize draws sizes up to 2^bits. Each power of two is as likely, and half of the sizes are near one, where a buffer just fits or does not.
func anySize(rng *rand.Rand, bits int) int {
	size := 1 << (1 + rng.IntN(bits))
	if rng.IntN(2) == 0 {
		return max(1, size-rng.IntN(400))
	}
	return size - rng.IntN(size/2)
}

// addCargo gives a call its sizes. They follow from its Op, since a repeat must have the same body.
func (a *Attempt) addCargo() {
	rng, bits := rand.New(rand.NewPCG(uint64(a.Op), 0)), 14
	if rng.IntN(20) == 0 {
		bits = 19
	}
	if a.Cargo = anySize(rng, bits); a.Pad == 0 && (a.Kind == "add" || a.Kind == "get") && rng.IntN(4) > 0 {
		a.Pad = anySize(rng, bits)
	}
}

// body encodes an order with its cargo, which names its Op and its size.
func (o Order) body() []byte {
	body, _ := json.Marshal(o)
	if o.Cargo == 0 {
		return body
	}
	return fmt.Appendf(body[:len(body)-1], `,"Bytes":"%s"}`, filler(fmt.Sprintf("%014d", o.Op*1e8+int64(o.Cargo)), o.Cargo))
}

// cargoes checks that a handler's error reaches its own caller. Hosts check the requests, and Attempt.reply the replies.
func (v *verdict) cargoes() {
	for _, a := range v.Attempts {
		if a.Cargo > 0 && a.ok() {
			v.counts["calls with a cargo answered"]++
		}
		if a.Cargo > 0 && a.Garbled != "" {
			v.fail("E18", a.Garbled, a)
		}
		if _, op, names := strings.Cut(a.Detail, "as ordered by "); names && !strings.HasPrefix(op, fmt.Sprint(a.Op, ".")) {
			v.fail("E18", "a caller got another's error", a)
		}
	}
}
