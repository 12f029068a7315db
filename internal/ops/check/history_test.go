package check

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"sync"
	"testing"
	"time"
	"unsafe"
)

func TestOpStaysSmall(t *testing.T) {
	if size := unsafe.Sizeof(Op{}); size != 72 {
		t.Errorf("an Op takes %d bytes", size)
	}
}

func TestManyGoroutinesAdd(t *testing.T) {
	h := NewHistory(fiveDatacenters)
	var wg sync.WaitGroup
	for g := range 8 {
		wg.Go(func() {
			for i := range 5000 {
				h.Add(Op{Number: uint64(g*5000 + i), Key: Key(i % 10), Kind: Lookup, Code: NotFound})
			}
		})
	}
	wg.Wait()
	if r := Check(h); !r.OK() || r.Ops != 40_000 || r.Keys != 10 {
		t.Error(r)
	}
}

func TestFilesMerge(t *testing.T) {
	shared := script{Actor{ID: a}, fault(Wipe, 2, 3, usEast)}
	halves := []*History{
		shared.and(write(1, a, 1), Attempt{Op: 3, Code: Timeout}, handler(3, 1, 1, a, 1, true)).history(),
		shared.and(clocksDiffer(0.1), read(4, a, 0)).history(),
	}
	var loaded []*History
	var encoded bytes.Buffer
	for _, h := range halves {
		encoded.Reset()
		if err := h.Encode(&encoded); err != nil {
			t.Fatal(err)
		}
		got, err := Decode(bytes.NewReader(encoded.Bytes()))
		if err != nil || !reflect.DeepEqual(got, h) {
			t.Fatalf("the history came back changed, with error %v", err)
		}
		loaded = append(loaded, got)
	}

	all := loaded[0]
	all.Merge(loaded[1])
	if r := Check(all); r.Violations != 2 || r.ByPromise[P7] != 1 || len(all.faults) != 1 || all.Run.Skew != seconds(0.1) {
		t.Errorf("want the lost edit that neither half shows, got %v", r)
	}

	encoded.Truncate(1500)
	if _, err := Decode(&encoded); err == nil {
		t.Error("a truncated file was read")
	}
}

func TestRunningOutOfTimeIsNoPass(t *testing.T) {
	h := script{Actor{ID: a}, do(1, Destroy, a), do(2, GetOrCreate, b)}.history()
	if r := check(h, 0); r.OK() || len(r.Inconclusive) != 1 || r.Violations != 0 {
		t.Error(r)
	}
}

func TestOneWrongAnswerInACrowd(t *testing.T) {
	t.Parallel()
	for name, crowd := range map[string]traffic{"storm": storm, "hot key": hotKey} {
		h := newModel(1, fiveDatacenters).play(0, crowd).history
		h.Add(Op{Kind: GetOrCreate, Sent: crowd.over / 2, Answered: crowd.over/2 + time.Millisecond, ID: b})
		if r := Check(h); r.ByPromise[P1] != 1 || len(r.Examples[0].Story) > 8 {
			t.Errorf("%s: want a short proof against P1, got %v", name, r)
		}
	}
}

func TestReportKeepsTheEarliestExamples(t *testing.T) {
	var s script
	for k := range Key(20) {
		s = s.and(do(float64(20-k), GetOrCreate, 0).key(k))
	}
	r := Check(s.history())
	if r.Violations != 20 || len(r.Examples) != examplesPerKind || r.Examples[0].Key != 19 || r.Examples[2].Key != 17 {
		t.Error(r)
	}
}

func TestReportListsEveryViolationAndTellsEachKind(t *testing.T) {
	s := script{do(30, GetOrCreate, a).with(Created).key(20), do(31, GetOrCreate, a).with(Created).key(21)}
	for k := range Key(20) {
		s = s.and(do(float64(20-k), GetOrCreate, 0).key(k))
	}
	r := Check(s.history())
	want := map[string]int{"P1: a _ succeeded without naming an actor": 20, "P1: actor _ belongs to two keys": 1}
	if !maps.Equal(r.ByKind, want) || len(r.All) != 21 || r.All[0].Key != 19 || len(r.Examples) != examplesPerKind+1 {
		t.Error(r)
	}
}

func ExampleViolation() {
	r := Check(script{
		fault(Cut, 2, 9, usEast),
		do(1, GetOrCreate, a).with(Created),
		read(2, a, 0),
		do(3, GetOrCreate, b).with(Created).from(euWest).in(euWest),
	}.history())
	fmt.Println(r.Examples[0])
	// Output:
	// P1 (one actor per key), key 0: no order of these answers has one actor at a time, living until it is destroyed
	//       1.000000s -   1.500000s  #2 get_or_create from us-east: ok <a>, created in us-east
	//       2.000000s -   9.000000s  FAULT cut in us-east to us-west+eu-west+eu-central+ap-northeast
	//       3.000000s -   3.500000s  #4 get_or_create from eu-west: ok <b>, created in eu-west
}
