package archive

import (
	"bufio"
	"cmp"
	"io"
	"sync"

	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/wire"
)

// File writes archived states as a backup, which is how they get back into a cluster. Several goroutines may add to it.
type File struct {
	// ListsBlanks has an actor that had saved nothing listed as a backup lists it, which only an import heeds. Otherwise it has
	// an empty state, with which another can be overwritten.
	ListsBlanks bool

	mu       sync.Mutex
	buffered *bufio.Writer
	w        *backup.Writer
}

// NewFile begins one.
func NewFile(out io.Writer, header *wire.BackupHeader) (f *File, err error) {
	f = &File{buffered: bufio.NewWriterSize(out, wire.PageBytes)}
	f.w, err = backup.NewWriter(f.buffered, header)
	return f, err
}

// Header returns that of a file for a state.
func (r *Reader) Header(s *State) *wire.BackupHeader {
	return &wire.BackupHeader{Cluster: r.Cluster, Shards: r.Shards, Datacenter: s.Home, Taken: s.Complete}
}

// Add writes a state for the actor with an ID. If that is another than the one which had it, it is fitted to that as for an import.
func (f *File) Add(s *State, id string) error {
	state := cmp.Or(s.About.CloneVT(), new(wire.ActorState))
	fit := func(entries []*wire.Entry) []*wire.Entry { return entries }
	if id != s.Id {
		state = &wire.ActorState{HostVersion: state.HostVersion, Awake: state.Awake}
		fit = func(entries []*wire.Entry) []*wire.Entry { return backup.Inherit(entries, s.Id, "") }
	}
	state.Key, state.Id = s.Key, id
	shelf := s.series.shelf(wire.NamespaceOf(s.Key))
	write := func(entries []*wire.Entry) error {
		state.Entries = fit(entries)
		bundle := &wire.Bundle{Shard: s.Shard, Actors: []*wire.ActorState{state}}
		if s.Content == nil && f.ListsBlanks {
			bundle.Actors, bundle.Blank = nil, bundle.Actors
		}
		return f.w.Add(wire.Marshal(bundle))
	}
	if !s.Large {
		var (
			entries []*wire.Entry
			err     error
		)
		if s.Content != nil {
			if entries, err = shelf.entries(s.Content); err != nil {
				return err
			}
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		return write(entries)
	}
	f.mu.Lock() // an actor's parts must follow each other
	defer f.mu.Unlock()
	var part []*wire.Entry
	size := 0
	err := shelf.eachEntry(s.Content, func(e *wire.Entry) error {
		if size > 0 && size+e.RestoreSize() > wire.PageBytes {
			state.More = true
			if err := write(part); err != nil {
				return err
			}
			state.Part, part, size = state.Part+1, nil, 0
		}
		part, size = append(part, e), size+e.RestoreSize()
		return nil
	})
	if state.More = false; err != nil {
		return err
	}
	return write(part)
}

// End says that the file is whole.
func (f *File) End() error {
	if err := f.w.End(); err != nil {
		return err
	}
	return f.buffered.Flush()
}
