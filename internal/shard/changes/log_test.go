package changes

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

func newLog() *Log { return NewLog(&lead.Term{Config: lead.Config{Random: rand.Uint64}}) }

func TestALogServesSeveralArchives(t *testing.T) {
	l := newLog()
	l.Changed("before")
	slow := l.Cut()
	l.Changed("a")
	fast := l.Cut()
	l.Changed("b")
	until := l.Cut()
	l.Changed("after")
	for since, want := range map[*wire.ChangeMark][]string{slow: {"a", "b"}, fast: {"b"}, until: nil} {
		if got := l.Between(since, until)(""); !slices.Equal(got, want) {
			t.Errorf("since %v the keys are %q; want %q", since, got, want)
		}
	}
	for range maxPeriods - 1 {
		until = l.Cut()
	}
	if l.Between(slow, until) != nil || l.Between(fast, until) == nil || l.Between(nil, until) != nil || l.Between(newLog().Cut(), until) != nil {
		t.Error("the log answers for what it does not have, or not for what it has")
	}
}

func TestALogThatNobodyReadsEnds(t *testing.T) {
	l := newLog()
	since := l.Cut()
	for i := range maxBytes / keyOverhead {
		l.Changed(fmt.Sprint(i))
	}
	if l.open != nil || l.Between(since, l.Cut()) != nil {
		t.Errorf("the log goes on, with %d bytes", l.bytes)
	}
}

func TestABusyDatabaseIsReadWholeAndKeepsTheLog(t *testing.T) {
	l := newLog()
	since := l.Cut()
	for i := range maxBytes / keyOverhead {
		l.Saved("large", 1<<30, []*wire.Entry{{Key: fmt.Append(nil, "u", i)}})
		if i == 1 {
			if lists, known := l.Written("large", since); !known || !slices.Equal(slices.Concat(lists...), []string{"u0", "u1"}) {
				t.Fatalf("it has written %q", lists)
			}
		}
	}
	if _, known := l.Written("large", since); known || !slices.Equal(l.Between(since, l.Cut())(""), []string{"large"}) {
		t.Error("the log does not say that all of it has changed")
	}
}

func BenchmarkSaved(b *testing.B) {
	keys := make([]string, 10_000)
	for i := range keys {
		keys[i] = fmt.Sprint("default/counter/", i)
	}
	for _, followed := range []bool{false, true} {
		b.Run(fmt.Sprint("followed=", followed), func(b *testing.B) {
			l := newLog()
			if followed {
				l.Cut()
			}
			for i := 0; b.Loop(); i++ {
				l.Saved(keys[i%len(keys)], 100, nil)
			}
		})
	}
}
