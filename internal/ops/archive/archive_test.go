package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	month = 30 * 24 * time.Hour
	one   = "n/k/one"
)

// noise does not compress.
func noise(r *rand.Rand, length int) string {
	text := make([]byte, length)
	for i := range text {
		text[i] = byte(r.Uint32())
	}
	return string(text)
}

// change does a few things at random, to small actors of two namespaces and to a large one.
func (w *world) change(r *rand.Rand) {
	for range r.IntN(12) {
		switch key := fmt.Sprintf("%c/k/%d", "mn"[r.IntN(2)], r.IntN(12)); r.IntN(8) {
		case 0:
			w.destroy(key)
		case 1:
			w.move(key, []string{"a", "b"}[r.IntN(2)])
		case 2:
			w.write(key, "u0", "")
		case 3, 4:
			for i, first := 0, r.IntN(150); i < 1+r.IntN(40); i++ {
				w.write("n/k/large", fmt.Sprintf("u%03d", first+i), noise(r, r.IntN(3)*r.IntN(6000)))
			}
		default:
			w.write(key, fmt.Sprint("u", r.IntN(3)), noise(r, 20))
		}
	}
	if r.IntN(8) == 0 { // an election
		w.log++
	}
}

// Passes, folds and sweeps are killed at any write, and rivals overtake them there.
func TestEveryMomentThatIsKeptReadsAsItWas(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const keep = 16 * time.Minute
			w, r, past := newWorld(t), rand.New(rand.NewPCG(seed, 1)), map[uint64]snapshot{}
			for round := range 60 {
				w.change(r)
				for _, dc := range []string{"a", "b"} {
					w.troubledPass(dc, keep, r.IntN(4), int64(r.IntN(8)))
					w.pass(dc, keep)
				}
				past[w.clock.mark()] = w.snapshot()
				w.clock.pass(time.Minute)
				for _, at := range slices.Sorted(maps.Keys(past)) {
					switch age := w.clock.now().Sub(Time(at)); {
					case age > keep+keep/expirySteps+2*time.Minute:
						w.wantError(at, "no longer has")
						delete(past, at)
					case age <= keep && (round == 59 || r.IntN(12) == 0):
						w.want(at, past[at])
					}
				}
			}
		})
	}
}

// troubledPass is killed at one of its writes if trouble is 1, and overtaken there by another if that is 2, which also folds if it is 3.
func (w *world) troubledPass(dc string, keep time.Duration, trouble int, atWrite int64) {
	var writes atomic.Int64
	a, rival := w.archiver(dc, keep), w.archiver(dc, keep)
	a.Place = &troubled{w.place, func() error {
		switch n := writes.Add(1) - 1; {
		case trouble == 1 && n >= atWrite:
			return errKilled
		case trouble >= 2 && n == atWrite:
			if _, err := rival.Pass(w.Context()); err != nil || trouble == 2 {
				return err
			}
			return rival.Tidy(w.Context())
		}
		return nil
	}}
	_, err := a.Pass(w.Context())
	if err == nil {
		err = a.Tidy(w.Context())
	}
	if err != nil && !errors.Is(err, errKilled) && !errors.Is(err, ErrOvertaken) {
		w.Fatal(err)
	}
}

// troubled is a place that calls a function before each write, which may fail that.
type troubled struct {
	Place
	before func() error
}

func (t *troubled) Create(ctx context.Context, name string, content []byte) error {
	if err := t.before(); err != nil {
		return err
	}
	return t.Place.Create(ctx, name, content)
}

func (t *troubled) Remove(ctx context.Context, name string) error {
	if err := t.before(); err != nil {
		return err
	}
	return t.Place.Remove(ctx, name)
}

// The pass refers to chunks that the fold is moving.
func TestPassesGoOnWhileHistoryExpires(t *testing.T) {
	const keep = 8 * time.Minute
	w, r := newWorld(t), rand.New(rand.NewPCG(1, 1))
	for i := range 500 {
		w.write(one, fmt.Sprintf("u%03d", i), noise(r, 4096))
	}
	w.pass("a", keep)
	w.clock.pass(2 * keep)
	a, passed := w.archiver("a", keep), new(atomic.Bool)
	a.Place = &troubled{w.place, func() (err error) {
		if a.checked.Load() && !passed.Swap(true) {
			w.write(one, "u250", "new")
			_, err = a.Pass(t.Context())
		}
		return err
	}}
	w.must(a.Tidy(t.Context()))
	if head := w.moment(Latest).series[0].head; !passed.Load() || indexIn(head, "n").Horizon == 0 {
		t.Fatalf("the head is %v", head)
	}
	w.clock.pass(keep / 2)
	w.must(w.moment(Latest).series[0].sweep(w.clock.now(), time.Minute))
	w.want(Latest, w.snapshot())
	if bytes := w.place.bytes("states-"); bytes > 600*4096 {
		t.Errorf("the states take %d bytes", bytes)
	}
}

func TestWhatHasExpiredIsRemoved(t *testing.T) {
	const keep, size = 8 * time.Minute, 100_000
	w, r := newWorld(t), rand.New(rand.NewPCG(1, 1))
	w.write("n/k/still", "u", "as ever")
	w.write("n/k/destroyed", "u", noise(r, 20*size))
	for range 60 {
		w.write(one, "u", noise(r, size))
		w.pass("a", keep)
		w.destroy("n/k/destroyed")
		w.clock.pass(time.Minute)
	}
	w.want(Latest, w.snapshot())
	if bytes, objects := w.place.bytes(""), len(w.place.objects); bytes > 16*size || objects > 60 {
		t.Errorf("after 60 passes, of which 8 are to be kept, the archive has %d bytes in %d objects", bytes, objects)
	}
}

func TestWorkFollowsWhatHasChanged(t *testing.T) {
	w, r := newWorld(t), rand.New(rand.NewPCG(1, 1))
	for i := range 5000 {
		w.write(fmt.Sprint("n/k/", i), "u", noise(r, 2000))
		w.write("n/k/large", fmt.Sprintf("u%05d", i), noise(r, 4096))
	}
	w.pass("a", month)
	for _, election := range []bool{false, true} {
		if election {
			w.log++
		}
		w.write("n/k/77", "u", noise(r, 2000))
		w.write("n/k/large", "u02500", noise(r, 4096))
		w.write("n/k/large", "u01000+", noise(r, 4096))
		w.sent = 0
		if pass := w.pass("a", month); pass.Actors != 2 || pass.StoredBytes > 400_000 || !election && w.sent > 50_000 {
			t.Errorf("with an election %v, a pass was sent %d bytes, and says %+v", election, w.sent, pass)
		}
	}
	w.place.read = 0
	m := w.moment(Latest)
	state, err := m.Find("n/k/4000")
	w.must(err)
	if entries, err := entriesOf(m, state); err != nil || entries["u"] != w.actors["n/k/4000"].entries["u"] || w.place.read > 2<<20 {
		t.Errorf("one actor took %d of %d bytes, with the error %v", w.place.read, w.place.bytes(""), err)
	}
	w.want(Latest, w.snapshot())
}

func (w *world) moment(at uint64) *Moment {
	w.Helper()
	r, err := Open(w.Context(), w.Archive)
	w.must(err)
	m, err := r.At(at)
	w.must(err)
	return m
}

func TestAMovedActorIsFollowedOnceAndThenIsAGap(t *testing.T) {
	w := newWorld(t)
	w.write(one, "u", "first")
	w.pass("a", month)
	w.write(one, "u", "second")
	w.move(one, "b")
	w.pass("a", month)
	w.want(w.clock.mark(), w.snapshot())
	w.write(one, "u", "third")
	w.pass("a", month)
	w.wantError(w.clock.mark(), "it was in b")
	w.pass("b", month)
	w.want(w.clock.mark(), w.snapshot())
}

func TestStatesAreOrderedByTheirHistory(t *testing.T) {
	w := newWorld(t)
	w.write(one, "u", "first")
	w.pass("a", month)
	w.clock.pass(-time.Hour)
	w.write(one, "u", "second")
	w.pass("a", month)
	w.want(Latest, w.snapshot())
	w.move(one, "b")
	w.write(one, "u", "third")
	w.pass("b", month) // by the clock, long before a's last
	w.want(Latest, w.snapshot())
}

func TestTheNewestStateOutlastsALoss(t *testing.T) {
	w := newWorld(t)
	w.write(one, "u", "older")
	w.write(one, "u", "newer")
	w.pass("a", month)
	last := w.pass("a", month)
	a := w.actors[one]
	a.seq, a.entries["u"], w.log = 1, "older", w.log+1
	w.pass("a", month)
	w.want(Latest, w.snapshot())

	m := w.moment(Latest)
	h, err := m.History(one)
	w.must(err)
	state, err := m.Newest(h)
	w.must(err)
	if entries, _ := entriesOf(m, state); entries["u"] != "newer" || !Time(state.Complete).Equal(last.Began) {
		t.Errorf("the newest state is %v, as of %s", entries, text(state.Complete))
	}
}

func TestGapsAreSaid(t *testing.T) {
	w := newWorld(t)
	w.write(one, "u", "first")
	w.pass("a", month)
	w.write(one, "u", "second")
	w.actors[one].unreadable = true
	for range 2 {
		if pass := w.pass("a", month); pass.Failed != 1 {
			t.Fatalf("the pass says %+v", pass)
		}
	}
	unread := w.clock.mark()
	w.actors[one].unreadable = false // which no log shows
	w.pass("a", month)
	w.wantError(unread, "could not read it")
	w.want(Latest, w.snapshot())

	gaps := func() []string {
		return w.moment(w.clock.mark()).Gaps(w.clock.now(), func(string) bool { return true })
	}
	if len(gaps()) > 0 {
		t.Errorf("just after a pass there are gaps: %q", gaps())
	}
	w.clock.pass(time.Hour)
	if said := gaps(); len(said) != 1 || !strings.Contains(said[0], "no pass between") {
		t.Errorf("an hour after the last pass, the gaps are %q", said)
	}
	w.pass("a", month)
	h, err := w.moment(Latest).History(one)
	w.must(err)
	if outages, err := h.Outages(w.clock.now()); err != nil || len(outages) != 1 || outages[0].To.Sub(outages[0].From) < time.Hour {
		t.Errorf("the outages are %v, with the error %v", outages, err)
	}
}

func TestDeletionsAndListsCoverEverySeries(t *testing.T) {
	w := newWorld(t)
	for _, key := range []string{"deleted/k/a", "deleted/k/b", "confined/k/a", one} {
		w.write(key, "u", "secret")
	}
	w.move("deleted/k/b", "b")
	w.pass("a", month)
	w.pass("b", month)
	_, err := w.archiver("a", month).Preserve(t.Context(), "a", []string{"deleted/k/a", "confined/k/a"})
	w.must(err)
	before := w.clock.mark()
	w.terms.DeletedNamespaces, w.terms.Confined = []string{"deleted"}, []*wire.Confined{{Namespace: "confined", Datacenters: []string{"b"}}}
	w.write("confined/k/a", "u", "yet to leave")
	w.pass("a", month)
	if left := w.place.bytes("ns-deleted") + w.place.bytes("ns-confined"); left > 0 {
		t.Fatalf("%d bytes are left", left)
	}
	w.want(Latest, snapshot{one: {"u": "secret"}})
	if gaps := w.moment(before).Gaps(w.clock.now(), func(n string) bool { return n == "confined" }); len(gaps) != 1 {
		t.Errorf("the gaps are %q", gaps)
	}
	w.terms.Confined = nil
	w.pass("a", month)
	w.want(Latest, snapshot{one: {"u": "secret"}, "confined/k/a": {"u": "yet to leave"}})
}

func TestEveryDamagedMissingOrForeignObjectIsAnError(t *testing.T) {
	w, other := newWorld(t), newWorld(t)
	other.Key = w.Key
	for _, w := range []*world{w, other} {
		w.write(one, "u", fmt.Sprintf("the secret of %p", w))
		w.write("m/k/x", "u", w.actors[one].id)
		w.clock.pass(time.Second)
		_, err := w.archiver("a", month).Pass(t.Context())
		w.must(err)
		other.clock.pass(time.Second)
	}
	for name, content := range maps.Clone(w.place.objects) {
		if name == "about.txt" {
			continue
		}
		if bytes.Contains(content, []byte("secret")) || bytes.Contains(content, []byte(one)) {
			t.Errorf("%s is in the clear", name)
		}
		flipped := slices.Clone(content)
		flipped[len(flipped)-20] ^= 1
		wrong := [][]byte{flipped, content[:len(content)-1], {}, nil}
		for foreign, content := range other.place.objects {
			if filepath.Dir(foreign) == filepath.Dir(name) {
				wrong = append(wrong, content)
			}
		}
		for i, content := range wrong {
			if w.place.objects[name] = content; content == nil {
				delete(w.place.objects, name)
			}
			if _, err := w.asOf(Latest); err == nil {
				t.Errorf("the damage %d to %s goes unseen", i, name)
			}
		}
		w.place.objects[name] = content
	}
	w.want(Latest, w.snapshot())
	w.Key = newKey(t)
	w.wantError(Latest, "the key does not open")
}

func TestAPassAddsToNothingThatItCannotTrust(t *testing.T) {
	refused := func(w *world, a *Archiver, says string) {
		t.Helper()
		objects := len(w.place.objects)
		if _, err := a.Pass(t.Context()); err == nil || !strings.Contains(err.Error(), says) || len(w.place.objects) != objects {
			t.Errorf("the pass gives the error %v; want %q, and no new object", err, says)
		}
	}
	w := newWorld(t)
	for range 2 {
		w.write(one, "u", "x")
		w.pass("a", month)
	}
	a := w.archiver("b", month)
	a.Key = newKey(t)
	refused(w, a, "the key does not open")

	a = w.archiver("b", month)
	a.Ask = func(context.Context, *wire.Backup) (*wire.BackedUp, error) {
		return &wire.BackedUp{Cluster: "another", Datacenter: "b", Terms: new(wire.ArchiveTerms)}, nil
	}
	refused(w, a, "another cluster")

	a = w.archiver("a", month)
	a.Place = &replacing{w.place}
	refused(w, a, "If-None-Match")

	maps.DeleteFunc(w.place.objects, func(name string, _ []byte) bool { return strings.Contains(name, "head-") })
	refused(w, w.archiver("a", month), "has lost every")
}

// replacing is a place whose creates always succeed.
type replacing struct{ Place }

func (*replacing) Create(context.Context, string, []byte) error { return nil }

func TestAFolderIsAPlace(t *testing.T) {
	ctx, f := t.Context(), folder(filepath.Join(t.TempDir(), "new"))
	if err := f.Create(ctx, "a/b", []byte("first")); err != nil {
		t.Fatal(err)
	}
	if err := f.Create(ctx, "a/b", []byte("second")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second create gives %v", err)
	}
	if err := f.Remove(ctx, "a/"); err != nil {
		t.Error(err)
	}
	if part, size, err := f.Read(ctx, "a/b", 2, 100); string(part) != "rst" || size != 5 || err != nil {
		t.Errorf("a read gives %q of %d bytes, and %v", part, size, err)
	}
	if objects, err := f.List(ctx, "a/"); len(objects) != 1 || objects[0].Name != "b" || err != nil {
		t.Errorf("the listing is %v, with %v", objects, err)
	}
}

// The later run has few of the keys, as after a busy minute.
func BenchmarkComparingAListing(b *testing.B) {
	v := Archive{folder(b.TempDir()), newKey(b)}.vault(b.Context())
	s := shelf{v, "n/"}
	var runs []*wire.ArchiveRun
	for at, keys := range []int{100_000, 1000} {
		w, block := &runWriter{shelf: s, packer: newPacker(1, 1)}, new(blockWriter)
		for i := range 2 * keys {
			_ = block.add(w, &wire.ArchiveRecord{Shard: uint32(i / keys), Key: fmt.Sprintf("n/k/%08d", i%keys), At: uint64(at + 1)})
		}
		err := block.flush()
		run, _ := w.end()
		if runs = append(runs, run...); errors.Join(err, w.packer.flush()) != nil {
			b.Fatal("the run was not stored")
		}
	}
	cursors := cursorsOf(openRuns(s, runs))
	for i := 0; b.Loop(); i++ {
		if r, err := find(cursors, position{0, fmt.Sprintf("n/k/%08d", i%100_000), Latest}); r == nil {
			b.Fatal(i, err)
		}
	}
}

// distant is a place that takes a round trip for each read.
type distant struct{ *memory }

const roundTrip = 30 * time.Millisecond

func (d distant) Read(ctx context.Context, name string, offset, length int64) ([]byte, int64, error) {
	time.Sleep(roundTrip)
	return d.memory.Read(ctx, name, offset, length)
}

func (d distant) List(ctx context.Context, folder string) ([]Object, error) {
	time.Sleep(roundTrip)
	return d.memory.List(ctx, folder)
}

// It first makes a week's passes, which takes minutes.
func BenchmarkFindingAStateOfLastWeek(b *testing.B) {
	const passes, actors, changed = 7 * 24 * 60, 2000, 50
	w, r, at := newWorld(b), rand.New(rand.NewPCG(1, 1)), uint64(0)
	for pass := range passes {
		for range changed {
			w.write(fmt.Sprint("n/k/", r.IntN(actors)), "u", noise(r, 20))
		}
		w.write(one, "u", fmt.Sprint(pass))
		if w.pass("a", month); pass == 60 {
			at = w.clock.mark()
		}
		w.clock.pass(time.Minute)
	}
	for b.Loop() {
		reader, err := Open(b.Context(), Archive{distant{w.place}, w.Key})
		w.must(err)
		m, err := reader.At(at)
		w.must(err)
		state, err := m.Find(one)
		w.must(err)
		entries, err := state.series.shelf("n").entries(state.Content)
		if w.must(err); string(entries[0].Value) != "60" {
			b.Fatalf("it has %q", entries[0].Value)
		}
		b.ReportMetric(float64(len(indexIn(state.series.head, "n").Runs)), "runs")
	}
}
