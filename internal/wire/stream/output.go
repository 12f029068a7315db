package stream

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"berth.dev/berth/internal/wire"
)

// maxEarly bounds the frames that a reader keeps because they have overtaken another.
const maxEarly = 256

// Start is the ID of the place before the first event. The empty ID means the same.
const Start = "0-0-0"

// Position is an event's place in a task's output. The zero Position is before the first.
type Position struct {
	Generation, Batch uint64
	Events            int // of its batch, up to and with itself
}

// String returns the start of the event's ID.
func (p Position) String() string {
	return fmt.Sprintf("%d-%d-%d", p.Generation, p.Batch, p.Events)
}

// ParsePosition takes an event's ID.
func ParsePosition(whole string) (p Position, ok bool) {
	id, _, _ := strings.Cut(whole, "/")
	_, _ = fmt.Sscanf(id, "%d-%d-%d", &p.Generation, &p.Batch, &p.Events) // what does not read back is refused
	return p, whole == "" || id == Start || p.String() == id && p.Generation != 0 && p.Events >= 0
}

// Event is one of a task's output. If it has no OutputEvent, all earlier ones were lost with the actor's state, and the output starts again.
type Event struct {
	Position
	*wire.OutputEvent
	// NamesStep has its ID end with a slash and its step. It is set once every node takes such an ID back.
	NamesStep bool
}

// Output is the reading end of a task's output. It makes one sequence of frames that may be lost, late or repeated.
type Output struct {
	seen  Position
	next  uint64 // batch
	early []*wire.Tailed

	// Outcome is set once every event has been visited.
	Outcome *wire.TaskOutcome
	// Stalled means that nothing more comes before the next Ask.
	Stalled bool
}

// ResumeOutput returns a reader of the events after a position.
func ResumeOutput(after Position) *Output { return &Output{seen: after, next: after.Batch} }

// Ask completes a question with how far the reader has got.
func (o *Output) Ask(m *wire.Tail) *wire.Tail {
	m.From, m.SeenBatch, m.SeenGeneration = o.next, o.seen.Batch, o.seen.Generation
	o.early, o.Stalled = nil, false
	return m
}

// Take visits the new events that a frame without an error has brought. It decodes one at a time, since small events take
// forty times their encoded size, and a visit may have to wait for a slow reader.
func (o *Output) Take(m *wire.Tailed, visit func(Event)) {
	if m.LostGeneration != 0 {
		if m.LostGeneration == o.seen.Generation {
			*o = Output{Stalled: true}
			visit(Event{})
		}
		return
	}
	if m.From <= o.next || len(o.early) < maxEarly {
		o.early = append(o.early, m)
	}
	for o.Outcome == nil {
		i := slices.IndexFunc(o.early, func(m *wire.Tailed) bool { return m.From <= o.next })
		if i < 0 {
			break
		}
		o.add(o.early[i], visit)
		o.early = slices.Delete(o.early, i, i+1)
	}
}

func (o *Output) add(m *wire.Tailed, visit func(Event)) {
	known := o.next - m.From
	if known > uint64(len(m.Batches)) || !o.continuedBy(m) {
		return
	}
	for _, saved := range m.Batches[known:] {
		if readable := o.addBatch(saved, visit); !readable {
			o.Outcome = &wire.TaskOutcome{Error: wire.Errorf(wire.CodeActorError, "the task's output was saved in a form that cannot be read")}
			return
		}
	}
	// If a batch is missing for good, to ask again at once would never end.
	o.Outcome, o.Stalled = m.Outcome, o.Stalled || m.Paused && len(m.Batches) > 0
}

// addBatch takes an encoded wire.Output, field by field.
func (o *Output) addBatch(saved []byte, visit func(Event)) (readable bool) {
	generation := wire.OutputGeneration(saved)
	if generation == 0 {
		return false
	}
	if o.seen.Generation == 0 || o.seen.Batch != o.next {
		o.seen = Position{Generation: generation, Batch: o.next}
	}
	o.next++
	for events := 0; len(saved) > 0; {
		field := wire.Output{Generation: generation}
		_, _, length := protowire.ConsumeField(saved)
		if length < 0 || field.UnmarshalVT(saved[:length]) != nil || field.Generation != generation {
			return false
		}
		saved, events = saved[length:], events+len(field.Events)
		if events > o.seen.Events {
			o.seen.Events = events
			visit(Event{Position: o.seen, OutputEvent: field.Events[0]})
		}
	}
	return true
}

// continuedBy reports whether a frame is of the same history as the last batch that was seen. After a loss of state, the answer
// to an earlier question may have other batches under the same numbers, and two answers of a model would be spliced.
func (o *Output) continuedBy(m *wire.Tailed) bool {
	switch at := o.seen.Batch; {
	case o.seen.Generation == 0:
		return true
	case at < m.From:
		return m.Follows == o.seen.Generation
	default:
		return at-m.From < uint64(len(m.Batches)) && wire.OutputGeneration(m.Batches[at-m.From]) == o.seen.Generation
	}
}
