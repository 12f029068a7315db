package workload

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// DC is a datacenter's place in the order that every workload uses.
type DC uint8

// MaxDCs is the most datacenters that a workload may have.
const MaxDCs = 9

var dcNames = []string{"us-east", "us-west", "eu-west", "eu-central", "ap-northeast", "us-central", "eu-north", "ap-southeast", "ap-south"}

// FindDC finds a datacenter by name.
func FindDC(name string) (DC, bool) {
	i := slices.Index(dcNames, name)
	return DC(i), i >= 0
}

// Names names some datacenters.
func Names(dcs []DC) []string {
	names := make([]string, len(dcs))
	for i, dc := range dcs {
		names[i] = dc.String()
	}
	return names
}

func (d DC) String() string { return dcNames[d] }

// MarshalText writes the datacenter's name.
func (d DC) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText reads a datacenter's name.
func (d *DC) UnmarshalText(text []byte) error { return parseWord(d, "datacenter", dcNames, text) }

// Verb is a kind of operation.
type Verb uint8

// The kinds of operation, and how many there are.
const (
	Call Verb = iota
	GetOrCreate
	Lookup
	LookupAuth
	CallID
	Destroy
	Reschedule
	Move
	Verbs
)

var verbNames = []string{"call", "get_or_create", "lookup", "lookup_auth", "call_id", "destroy", "reschedule", "move"}

// ByID reports whether the operation is pinned to an actor's ID.
func (v Verb) ByID() bool { return v >= CallID }

// Calls reports whether the operation runs the actor's handler.
func (v Verb) Calls() bool { return v == Call || v == CallID }

// Disturbs reports whether the operation stops the running copy of its actor.
func (v Verb) Disturbs() bool { return v == Destroy || v == Reschedule || v == Move }

func (v Verb) String() string { return verbNames[v] }

// MarshalText writes the operation's name.
func (v Verb) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText reads an operation's name.
func (v *Verb) UnmarshalText(text []byte) error { return parseWord(v, "operation", verbNames, text) }

// Class says how an operation's key was chosen.
type Class uint8

// The classes of key, and how many there are.
const (
	AwakeKey Class = iota
	ColdKey
	NewKey
	RaceKey
	StormKey
	Classes
)

var classNames = []string{"awake", "cold", "new", "race", "storm"}

func (c Class) String() string { return classNames[c] }

// MarshalText writes the class's name.
func (c Class) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText reads a class's name.
func (c *Class) UnmarshalText(text []byte) error {
	return parseWord(c, "kind of key", classNames, text)
}

func parseWord[T ~uint8](word *T, what string, names []string, text []byte) error {
	i := slices.Index(names, string(text))
	if i < 0 {
		return fmt.Errorf("unknown %s %q: want one of %s", what, text, strings.Join(names, ", "))
	}
	*word = T(i)
	return nil
}

// PerVerb holds a number for each kind of operation. In a file it is a map, whose missing entries are 0.
type PerVerb [Verbs]float64

// MarshalJSON writes the map.
func (p PerVerb) MarshalJSON() ([]byte, error) {
	entries := map[Verb]float64{}
	for verb := range Verbs {
		entries[verb] = p[verb]
	}
	return json.Marshal(entries)
}

// UnmarshalJSON replaces every number.
func (p *PerVerb) UnmarshalJSON(data []byte) error {
	var entries map[Verb]float64
	err := json.Unmarshal(data, &entries)
	for verb := range Verbs {
		p[verb] = entries[verb]
	}
	return err
}

// Seconds is a time as a file gives it.
type Seconds float64

// Duration converts it.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Sizes is the median and the 99th percentile of a log-normal number of bytes.
type Sizes []int
