package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"berth.dev/berth/internal/wire"
)

const (
	format = 1
	// These start the names of a datacenter's two series.
	mainPrefix, undoPrefix = "dc-", "undo-"
	// passes stands for a namespace, and its index has one key, which is empty too.
	passes = ""
	// atOnce bounds the requests to a place that one step makes.
	atOnce = 16
)

// ErrOvertaken says that another process has added to a series meanwhile. Nothing is damaged, and the work can be done again.
var ErrOvertaken = errors.New("another process has added to the archive meanwhile")

func newGroup() *errgroup.Group {
	group := new(errgroup.Group)
	group.SetLimit(atOnce)
	return group
}

// Archive is a place, and the key to it.
type Archive struct {
	Place Place
	Key   *Key
}

func (a Archive) vault(ctx context.Context) *vault {
	return &vault{ctx: ctx, place: a.Place, key: a.Key}
}

// series is one as of a head, which has a Seq of 0 if it has yet to be begun.
type series struct {
	*vault
	head *wire.ArchiveHead
	runs *sync.Map // by namespace
}

func seriesIn(ctx context.Context, place Place) (names []string, _ error) {
	objects, err := place.List(ctx, "")
	for _, o := range objects {
		if name, isFolder := strings.CutSuffix(o.Name, "/"); isFolder && (strings.HasPrefix(name, mainPrefix) || strings.HasPrefix(name, undoPrefix)) {
			names = append(names, name)
		}
	}
	return names, err
}

// allSeries opens those that have been begun.
func (v *vault) allSeries() ([]*series, error) {
	names, err := seriesIn(v.ctx, v.place)
	if err != nil {
		return nil, err
	}
	all, group := make([]*series, len(names)), newGroup()
	for i, name := range names {
		group.Go(func() (err error) {
			all[i], err = v.series(name)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(all, func(s *series) bool { return s.head.Seq == 0 }), nil
}

func headName(seq uint64) string { return fmt.Sprintf("head-%012d.age", seq) }

// headObject is a head in a listing.
type headObject struct {
	seq      uint64
	modified time.Time
}

// list returns a series' heads, the oldest first, and all that is in its folder.
func (v *vault) list(series string) (heads []headObject, objects []Object, err error) {
	objects, err = v.place.List(v.ctx, series+"/")
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
	for _, o := range objects {
		var seq uint64
		if _, err := fmt.Sscanf(o.Name, "head-%d.age", &seq); err == nil && o.Name == headName(seq) {
			heads = append(heads, headObject{seq, o.Modified})
		}
	}
	return heads, objects, err
}

// series opens one at its newest head. An older one is never tried in its place, since that would hide a part of history.
func (v *vault) series(name string) (*series, error) {
	heads, objects, err := v.list(name)
	if err != nil {
		return nil, err
	}
	s := &series{vault: v, head: &wire.ArchiveHead{Format: format, Series: name}, runs: new(sync.Map)}
	if len(heads) == 0 {
		return s, v.checkUnbegun(name, objects)
	}
	s.head, err = v.head(name, heads[len(heads)-1].seq)
	return s, err
}

// checkUnbegun refuses a series that has lost its heads. To begin it again would have all that is left swept away.
func (v *vault) checkUnbegun(name string, objects []Object) error {
	for _, o := range objects {
		if !isShelf(o.Name) {
			continue
		}
		packs, err := v.place.List(v.ctx, name+"/"+o.Name)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(packs, func(p Object) bool { seq, _, _ := parsePackName(p.Name); return seq > 1 }) {
			return fmt.Errorf("the archive in %v has lost every object %s/head-*.age", v.place, name)
		}
	}
	return nil
}

func (v *vault) head(series string, seq uint64) (*wire.ArchiveHead, error) {
	name, head := series+"/"+headName(seq), new(wire.ArchiveHead)
	content, err := v.read(name, 0, -1)
	switch {
	case err != nil:
		return nil, err
	case head.UnmarshalVT(content) != nil || head.Series != series || head.Seq != seq:
		return nil, v.damaged(name, errors.New("it is not the head that its name says"))
	case head.Format != format:
		return nil, fmt.Errorf("the archive in %v has format %d, and this berth reads %d: use the one that wrote it", v.place, head.Format, format)
	}
	return head, nil
}

func (s *series) isUndo() bool { return strings.HasPrefix(s.head.Series, undoPrefix) }

func (s *series) datacenter() string {
	_, name, _ := strings.Cut(s.head.Series, "-")
	return name
}

func shelfName(namespace string) string {
	if namespace == passes {
		return "passes/"
	}
	return "ns-" + namespace + "/"
}

func isShelf(name string) bool {
	return name == shelfName(passes) || strings.HasPrefix(name, "ns-") && strings.HasSuffix(name, "/")
}

func (s *series) shelf(namespace string) shelf {
	return shelf{s.vault, s.head.Series + "/" + shelfName(namespace)}
}

func searchIndexes(head *wire.ArchiveHead, namespace string) (int, bool) {
	return slices.BinarySearchFunc(head.Indexes, namespace, func(i *wire.ArchiveIndex, name string) int { return strings.Compare(i.Namespace, name) })
}

// indexIn returns nil if a head has none for the namespace.
func indexIn(head *wire.ArchiveHead, namespace string) *wire.ArchiveIndex {
	if i, found := searchIndexes(head, namespace); found {
		return head.Indexes[i]
	}
	return nil
}

func addRuns(head *wire.ArchiveHead, namespace string, runs []*wire.ArchiveRun) {
	i, found := searchIndexes(head, namespace)
	if !found {
		head.Indexes = slices.Insert(head.Indexes, i, &wire.ArchiveIndex{Namespace: namespace})
	}
	for _, r := range runs {
		head.Indexes[i].Runs, head.Time = append(head.Indexes[i].Runs, r), max(head.Time, r.To)
	}
}

// cursors returns new ones, for each run of a namespace.
func (s *series) cursors(namespace string) []*cursor {
	runs, found := s.runs.Load(namespace)
	if !found {
		runs, _ = s.runs.LoadOrStore(namespace, openRuns(s.shelf(namespace), indexIn(s.head, namespace).GetRuns()))
	}
	return cursorsOf(runs.([]*run))
}

// lastPass returns the last whole one to have ended by a time, or nil.
func (s *series) lastPass(at uint64) (*wire.ArchiveRecord, error) {
	return find(s.cursors(passes), position{at: at})
}

// draft returns what is to be the next head.
func (s *series) draft() *wire.ArchiveHead {
	next := s.head.CloneVT()
	next.Seq++
	return next
}

// commit makes a draft the series' head. All that it refers to must have been stored.
func (s *series) commit(next *wire.ArchiveHead) error {
	name, content := next.Series+"/"+headName(next.Seq), wire.Marshal(next)
	// One that has slept for long could otherwise take a number that has been used and swept away.
	heads, _, err := s.list(next.Series)
	if err == nil && len(heads) > 0 && heads[len(heads)-1].seq >= next.Seq {
		err = fs.ErrExist
	} else if err == nil {
		err = s.create(name, content)
	}
	if errors.Is(err, fs.ErrExist) {
		return ErrOvertaken
	} else if err != nil {
		return err
	}
	s.head, s.runs = next, new(sync.Map)
	return nil
}

// createUnique is for a name that nobody else can have chosen. If it exists, a request was repeated after its answer was lost.
func createUnique(v *vault, name string, content []byte) error {
	if err := v.create(name, content); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// needExclusiveCreates refuses a server that lets a create replace an object. Two passes could then both commit.
func (v *vault) needExclusiveCreates() error {
	const name = "about.txt"
	text := []byte("This is a Berth archive. `berth actor history`, `berth actor export` and `berth restore` read it, given its key.\n")
	for range 2 {
		if err := v.place.Create(v.ctx, name, text); errors.Is(err, fs.ErrExist) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("the server of %v ignores If-None-Match, without which two passes at once could damage an archive", v.place)
}
