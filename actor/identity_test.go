package actor

import (
	"encoding/json"
	"math"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
)

// cardTable encodes whose turn it is as a position, which it finds by address.
type cardTable struct {
	seats []entrant
	turn  *entrant
}

func (c *cardTable) MarshalJSON() ([]byte, error) {
	turn := 0
	for c.turn != &c.seats[turn] {
		turn++
	}
	return json.Marshal([2]int{len(c.seats), turn})
}

func (c *cardTable) UnmarshalJSON(data []byte) error {
	var saved [2]int
	err := json.Unmarshal(data, &saved)
	c.seats = make([]entrant, saved[0])
	c.turn = &c.seats[saved[1]]
	return err
}

func (c *cardTable) pass() { c.turn = &c.seats[1] }

type atomicTable struct{ current atomic.Pointer[cardTable] }

func (a *atomicTable) MarshalJSON() ([]byte, error) { return a.current.Load().MarshalJSON() }

func (a *atomicTable) UnmarshalJSON(data []byte) error {
	a.current.Store(new(cardTable))
	return a.current.Load().UnmarshalJSON(data)
}

type tableWithNaN struct {
	cardTable
	mean float64 `json:"-"`
}

func (n *tableWithNaN) UnmarshalJSON(data []byte) error {
	n.mean = math.NaN()
	return n.cardTable.UnmarshalJSON(data)
}

func TestAPointerThatIsMovedToAnEqualValueIsSaved(t *testing.T) {
	saves(t, `[2,0]`, (*cardTable).pass, `[2,1]`)
	saves(t, `[2,0]`, func(a *atomicTable) { a.current.Load().pass() }, `[2,1]`)
	saves(t, `[2,0]`, (*tableWithNaN).pass, `[2,1]`)
	saves(t, `[2,1]`, (*cardTable).pass, "")
}

// bench refers to one of its rows, and to one of its tallies, and encodes each as a position.
type bench struct {
	rows    [2][]int
	row     []int
	tallies [2]map[string]int
	tally   map[string]int
}

func (b *bench) MarshalJSON() ([]byte, error) {
	var at [2]int
	if &b.row[0] == &b.rows[1][0] {
		at[0] = 1
	}
	if reflect.ValueOf(b.tally).Pointer() == reflect.ValueOf(b.tallies[1]).Pointer() {
		at[1] = 1
	}
	return json.Marshal(at)
}

func (b *bench) UnmarshalJSON(data []byte) error {
	var at [2]int
	err := json.Unmarshal(data, &at)
	b.rows, b.tallies = [2][]int{{0}, {0}}, [2]map[string]int{{}, {}}
	b.row, b.tally = b.rows[at[0]], b.tallies[at[1]]
	return err
}

func TestASliceOrMapThatIsMovedToAnEqualOneIsSaved(t *testing.T) {
	saves(t, `[0,0]`, func(b *bench) { b.row = b.rows[1] }, `[1,0]`)
	saves(t, `[0,0]`, func(b *bench) { b.tally = b.tallies[1] }, `[0,1]`)
	saves(t, `[1,1]`, func(b *bench) { b.row, b.tally = b.rows[1], b.tallies[1] }, "")
}

// club is a set of pointers that refer back to it.
type club struct{ members map[*clubMember]bool }

type clubMember struct {
	Dues float64
	club *club
}

func (c *club) MarshalJSON() ([]byte, error) {
	var dues []int
	for m := range c.members {
		dues = append(dues, int(m.Dues))
	}
	slices.Sort(dues)
	return json.Marshal(dues)
}

func (c *club) UnmarshalJSON(data []byte) error {
	var all []float64
	err := json.Unmarshal(data, &all)
	c.members = map[*clubMember]bool{}
	for _, dues := range all {
		c.members[&clubMember{dues, c}] = true
	}
	return err
}

func TestASetOfPointersThatReferBackToItCanBeWritten(t *testing.T) {
	join := func(dues float64) func(*club) {
		return func(c *club) { c.members[&clubMember{dues, c}] = true }
	}
	saves(t, `[1,2]`, join(3), `[1,2,3]`)
	refuses(t, `[1,2]`, join(2.5), "state.members")
}

func TestAPairThatDifferedIsComparedAgain(t *testing.T) {
	var c comparison
	left, found := reflect.ValueOf(&entrant{1}), reflect.ValueOf(&entrant{2})
	for range 2 {
		if !c.differs(reflect.Value{}, left, found) {
			t.Error("two values that differ were taken for the same")
		}
	}
}

// family has members that refer back to it through atomic pointers.
type family struct{ children []*familyChild }

type familyChild struct{ parent atomic.Pointer[family] }

func (f *family) MarshalJSON() ([]byte, error) { return json.Marshal(len(f.children)) }

func (f *family) UnmarshalJSON(data []byte) error {
	var count int
	err := json.Unmarshal(data, &count)
	for range count {
		child := new(familyChild)
		child.parent.Store(f)
		f.children = append(f.children, child)
	}
	return err
}

// Comparing the whole state again for each pointer took seconds for a few thousand. Allocations show that on any machine.
func TestTheWorkOnManyKeysGrowsInProportion(t *testing.T) {
	sets := func(count int) string {
		encoded, _ := json.Marshal(slices.Repeat([][]int{{1}}, count))
		return string(encoded)
	}
	for name, call := range map[string]func(count int){
		"a read of atomic pointers": func(count int) { saves(t, strconv.Itoa(count), func(*family) {}, "") },
		"a write to sets": func(count int) {
			notPassedOver(t, sets(count), func(all *[]gauges) {
				for _, set := range *all {
					for key := range set {
						key.Degrees++
					}
				}
			})
		},
	} {
		allocated := func(count int) uint64 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			call(count)
			runtime.ReadMemStats(&after)
			return after.TotalAlloc - before.TotalAlloc
		}
		if few, many := allocated(100), allocated(2000); many > 100*few {
			t.Errorf("%s allocates %d bytes for 100, and %d for 2000", name, few, many)
		}
	}
}
