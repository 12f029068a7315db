//go:build linux

package main

import (
	"encoding/json"

	"berth.dev/berth/actor"
)

// A room has its own encoding. Its current seat is one of several equal ones, and its members refer back to it.
type room struct {
	seats   []*int
	current *int
	members map[*member]bool
}

type member struct {
	Number int
	room   *room
}

// MarshalJSON gives the position of the current seat, and the number of members.
func (r *room) MarshalJSON() ([]byte, error) {
	return json.Marshal([2]int{r.position(), len(r.members)})
}

func (r *room) UnmarshalJSON(data []byte) error {
	var saved [2]int
	err := json.Unmarshal(data, &saved)
	r.furnish(saved[0], saved[1])
	return err
}

func (r *room) furnish(position, members int) {
	r.seats, r.members = []*int{new(int), new(int), new(int), new(int)}, map[*member]bool{}
	r.current = r.seats[position]
	for i := range members {
		r.members[&member{i, r}] = true
	}
}

func (r *room) position() int {
	for i, seat := range r.seats {
		if seat == r.current {
			return i
		}
	}
	return 0
}

// roomKind has methods that answer with the state that they leave.
func roomKind() actor.Kind {
	method := func(change func(*room)) func(*actor.Context, *room, []byte) ([]byte, error) {
		return func(_ *actor.Context, r *room, _ []byte) ([]byte, error) {
			if r.seats == nil {
				r.furnish(0, 0)
			}
			change(r)
			return r.MarshalJSON()
		}
	}
	return actor.Spec[room]{Name: "e", Methods: actor.Methods[room]{
		"show": method(func(*room) {}),
		"turn": method(func(r *room) { r.current = r.seats[(r.position()+1)%len(r.seats)] }),
		"join": method(func(r *room) { r.members[&member{len(r.members), r}] = true }),
	}}
}
