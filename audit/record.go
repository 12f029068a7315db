package main

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"time"

	"berth.dev/berth/client"
)

// A moment is the time since the run began. Every process reads it from this machine's wall clock.
type moment = time.Duration

const never = moment(math.MaxInt64 / 2)

func since(epoch int64) moment { return moment(time.Now().UnixNano() - epoch) }

// The kinds of request. The first three are calls, and the names of their methods.
const (
	add        = "add"
	get        = "get"
	fail       = "fail" // writes, and then returns an error
	create     = "create"
	lookup     = "lookup"
	consistent = "consistent"
	destroy    = "destroy"
	move       = "move"
	reschedule = "reschedule"
	connect    = "connect"

	// These are not requests, but hooks.
	restore  = "restore" // for lost state
	wake     = "wake"
	doze     = "sleep"
	farewell = "farewell" // for a destroy
	message  = "message"
	closed   = "close"
	ring     = "alarm"
)

const keyReused = "idempotency_key_reused"

// The audit's own codes, for HTTP requests that got no proper answer.
const (
	notSent   = "not_sent"
	noAnswer  = "no_answer"
	malformed = "malformed"
	canceled  = "canceled" // a stream that its caller left
	unseen    = "unseen"   // an actor's call, whose answers only the hosts' logs have
)

type record struct {
	Ops        []*op
	Executions []*execution
	Faults     []*fault
	Complaints []complaint
	Listings   map[string][]client.Listing // by datacenter, after the last reading

	Expectations []*expectation `json:",omitempty"`
	Statuses     []*status      `json:",omitempty"`
	Inspections  []inspection   `json:",omitempty"`

	Stories, Skipped int64 // how many were due, and how many of those the recorder was too late for
}

// An op is one request and its answer.
type op struct {
	N        int
	Repeats  int  // the N of the op whose idempotency key this one reuses, or 0
	Keyed    bool // it has an idempotency key
	DC       string
	Node     string // asked over HTTP; empty for the Go client
	Kind     string
	Key      string // name/key
	Pin      string
	To       string // the home asked for
	NoCreate bool
	Work     time.Duration // how long the handler takes
	Final    bool          // part of the last reading of every key
	Refuse   bool          `json:",omitempty"` // a connect that asks its hook to fail
	Deeds    deeds         `json:",omitzero"`
	Stream   *stream       `json:",omitempty"` // if the call asks for one
	Socket   *socket       `json:",omitempty"` // if a connect succeeded

	// Only over HTTP.
	Timeout time.Duration `json:",omitempty"`
	HangsUp bool          `json:",omitempty"` // the caller closes its connection soon after the timeout
	Expires bool          `json:",omitempty"` // its node is frozen from before it is sent until after its deadline
	Subject string        `json:",omitempty"` // of its token
	Borrows int           `json:",omitempty"` // the N of a different request, whose idempotency key it has
	Written moment        `json:",omitempty"` // when the machine had all of it

	Start, End moment
	answer

	repeated *op // the op that Repeats names, for as long as the load runs
}

type answer struct {
	Code, Detail     string
	Retryable, Maybe bool
	ID, Home, Host   string
	Created          bool
	Generation       uint64
	Run              string // the execution whose reply this is
	Owing            bool   `json:",omitempty"` // a get found that an alarm or a close hook has yet to run
}

func (o *op) ok() bool   { return o.Code == "" }
func (o *op) call() bool { return o.Kind == add || o.Kind == get || o.Kind == fail }

// first is the N of the first op with this one's idempotency key.
func (o *op) first() int {
	if o.Repeats != 0 {
		return o.Repeats
	}
	return o.N
}

// target is the only actor that the op can have reached, or "" if that is not known.
func (o *op) target() string {
	if o.Pin != "" {
		return o.Pin
	}
	return o.ID
}

func (o *op) String() string {
	from := o.Node
	if from == "" {
		from = o.DC + " (Go)"
	}
	s := fmt.Sprintf("%.3f-%.3f #%d %s: %s %q", o.Start.Seconds(), o.End.Seconds(), o.N, from, o.Kind, o.Key) +
		field("pin", o.Pin) + field("to", o.To) + field("nocreate", o.NoCreate) + field("keyed", o.Keyed) + field("repeats", o.Repeats) +
		field("stream", o.Stream != nil) + field("timeout", o.Timeout) + field("expires", o.Expires) + field("subject", o.Subject) + field("borrows", o.Borrows) + " ->"
	if !o.ok() {
		s += fmt.Sprintf(" %s (%s) retryable=%t maybe=%t", o.Code, o.Detail, o.Retryable, o.Maybe)
	}
	return s + field("id", o.ID) + field("home", o.Home) + field("created", o.Created) + field("generation", o.Generation) + field("run", o.Run) +
		o.Socket.String()
}

func field[T comparable](name string, value T) string {
	var zero T
	if value == zero {
		return ""
	}
	return fmt.Sprintf(" %s=%v", name, value)
}

// An execution is one run of a handler. An actor's state names the execution that wrote it, so they form a tree.
type execution struct {
	Run        string // process:number
	Prev       string // the execution whose state it found; empty for a new actor
	Op         int
	Method     string
	Key, ID    string
	Generation uint64
	Host, DC   string
	At         moment
	Overdue    bool        // its deadline had passed when it began
	Torn       bool        // the typed state and the key-value space disagreed
	Older      *olderState `json:",omitempty"` // only in the hook for lost state

	acts

	// On separate machines, how far its host's clock was ahead, which has been taken off At; and how wrong that may be.
	Ahead, Blur time.Duration `json:",omitempty"`
}

// olderState is what the hook for lost state found, and then discarded.
type olderState struct {
	Last string // the execution that wrote it
	AsOf moment // up to which it was said to be complete
	Torn bool
}

func (o *olderState) String() string {
	if o == nil {
		return ""
	}
	return fmt.Sprintf(" found the state of %q, as of %.3f", o.Last, o.AsOf.Seconds())
}

func (e *execution) String() string {
	return fmt.Sprintf("%.3f run %s: %s for #%d on %s generation %d, after %q", e.At.Seconds(), e.Run, e.Method, e.Op, e.ID, e.Generation, e.Prev) + e.acts.String() + e.Older.String()
}

// The kinds of fault.
const (
	isolate   = "isolate" // DC is cut off from all others, both ways
	oneLink   = "one link"
	links     = "links" // any other trouble between datacenters
	nodeDown  = "node down"
	nodeFroze = "node frozen"
	hostDown  = "host down"
	hostFroze = "host frozen"
	badClock  = "clock wrong" // on a node of DC
	churn     = "churn"       // DC gains a node, and then loses it in good order
	outage    = "outage"      // DC cannot be expected to serve
	dataLoss  = "data loss"   // an outage in which DC loses every copy of some writes, or may
	lost      = "lost"        // a data loss for good
)

// A fault spans at least the time that it acted, except that isolate and oneLink span at most that.
type fault struct {
	Kind, DC, Process string
	Start, End        moment

	// What a scenario knows of a data loss.
	Kept        moment `json:",omitempty"` // every write that was acknowledged before then is still on a disk
	Unwitnessed moment `json:",omitempty"` // if set, a write that was acknowledged after then may be lost with no witness
	Down        moment `json:",omitempty"` // with that, by when the nodes had stopped
	Witnessed   bool   `json:",omitempty"` // writes were lost for certain, and a witness is in reach
	LateWitness bool   `json:",omitempty"` // nothing more is lost, but a disk returns that may show an earlier loss
	Accepted    moment `json:",omitempty"` // when an operator first asked for the release of this datacenter, after which an actor with no hook serves its older state
	Released    moment `json:",omitempty"` // when an operator had ended the hold, if one release must do so
	MustHold    bool   `json:",omitempty"` // the datacenter has more than three nodes, so no actor may be told of this loss before it is accepted
}

func (f *fault) overlaps(start, end moment) bool { return f.Start <= end && start <= f.End }

func (f *fault) String() string {
	return fmt.Sprintf("%.3f-%.3f fault: %s %s %s", f.Start.Seconds(), f.End.Seconds(), f.Kind, f.DC, f.Process)
}

// A complaint is a violation that the driver saw for itself.
type complaint struct{ Rule, Text string }

func (r *record) save(path string) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

func loadRecord(path string) (*record, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := new(record)
	return r, json.Unmarshal(data, r)
}
