package check

import (
	"slices"
	"testing"
	"time"
)

// A small language for writing histories by hand. Times are in seconds; everything is
// on key 0, from us-east, and homed there, unless it says otherwise.

const (
	usEast DC = iota
	usWest
	euWest
	euCentral
	apNortheast
)

const (
	a ID = 0xa
	b ID = 0xb
)

type scripted Op

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// do is an operation that succeeds in half a second.
func do(at float64, kind Kind, id ID) scripted {
	return scripted{Kind: kind, Sent: seconds(at), Answered: seconds(at + 0.5), ID: id, Generation: 1}
}

func read(at float64, id ID, count uint32) scripted {
	s := do(at, Call, id)
	s.Count = count
	return s
}

func write(at float64, id ID, count uint32) scripted { return read(at, id, count).with(Write) }

func move(at float64, id ID, to DC) scripted {
	s := do(at, Move, id)
	s.To = to
	return s
}

func placed(at float64, home DC) scripted {
	s := do(at, GetOrCreate, 0).with(Placed)
	s.To = home
	return s
}

func (s scripted) until(t float64) scripted { s.Answered = seconds(t); return s }
func (s scripted) with(f Flags) scripted    { s.Flags |= f; return s }
func (s scripted) pin(id ID) scripted       { s.Pin = id; return s }
func (s scripted) from(dc DC) scripted      { s.Origin = dc; return s }
func (s scripted) in(dc DC) scripted        { s.Home = dc; return s }
func (s scripted) gen(g uint64) scripted    { s.Generation = g; return s }
func (s scripted) host(h uint16) scripted   { s.Host = h; return s }
func (s scripted) on(v uint32) scripted     { s.HostVersion = v; return s }
func (s scripted) key(k Key) scripted       { s.Key = k; return s }
func (s scripted) fails(c Code) scripted    { s.Code, s.ID = c, 0; return s }
func (s scripted) hangs() scripted          { return s.fails(Timeout).with(Maybe) }

func fault(kind FaultKind, from, to float64, in ...DC) Fault {
	f := Fault{Kind: kind, Start: seconds(from), End: seconds(to), In: SetOf(in...)}
	if !f.cuts() && kind != Lose && kind != Latency {
		f.Nodes = 1
	}
	return f
}

func (f Fault) to(dcs ...DC) Fault { f.To = SetOf(dcs...); return f }
func (f Fault) nodes(n int) Fault  { f.Nodes = n; return f }
func (f Fault) silent() Fault      { f.Silent = true; return f }

// handler is an execution of the operation that comes at a position of the script, counting from 1.
func handler(op uint64, start, end float64, id ID, generation uint64, released bool) Execution {
	return Execution{Op: op, Start: seconds(start), End: seconds(end), ID: id, Generation: generation, Released: released}
}

type (
	script       []any
	oneReplica   struct{}
	clocksDiffer float64
)

func (s script) history() *History {
	h := NewHistory(fiveDatacenters)
	for i, record := range s {
		switch r := record.(type) {
		case scripted:
			r.Number = uint64(i + 1)
			h.Add(Op(r))
		case Actor:
			h.AddActor(r)
		case Attempt:
			h.AddAttempt(r)
		case Execution:
			h.AddExecution(r)
		case Fault:
			h.AddFault(r)
		case Replacement:
			h.Run.Replacements = append(h.Run.Replacements, r)
		case oneReplica:
			h.Run.NodesPerDC = 1
		case clocksDiffer:
			h.Run.Skew = seconds(float64(r))
		}
	}
	return h
}

// breaks checks that the script breaks those promises and no others.
func (s script) breaks(t *testing.T, name string, want ...Promise) {
	t.Helper()
	r := Check(s.history())
	got := slices.DeleteFunc(slices.Clone(Promises), func(p Promise) bool { return r.ByPromise[p] == 0 })
	if !slices.Equal(got, want) || r.OK() != (len(want) == 0) {
		t.Errorf("%s: broke %v, want %v\n%v", name, got, want, r)
	}
}

func (s script) holds(t *testing.T, name string) {
	t.Helper()
	s.breaks(t, name)
}

func (s script) and(more ...any) script { return slices.Concat(s, more) }
