package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"berth.dev/berth/internal/ops/archive"
	"berth.dev/berth/internal/wire"
)

// Archived is one line of an actor's history.
type Archived struct {
	// At is what to give --at for it.
	At time.Time `json:"at"`
	// Kind is state, destroyed or gap.
	Kind        string `json:"kind"`
	ID          string `json:"id"`
	Home        string `json:"home"`
	Bytes       uint64 `json:"bytes"`
	HostVersion uint64 `json:"host_version"`
	Note        string `json:"note,omitempty"`
}

func archived(r archive.Record) Archived {
	a := Archived{At: archive.Time(r.At), Kind: "gap", ID: r.Id, Home: r.Home, Bytes: r.Bytes, HostVersion: r.About.GetHostVersion()}
	if r.BeforeRestore() {
		a.Note = "before a restore"
	}
	switch r.Kind {
	case wire.ArchiveRecord_STATE:
		a.Kind = "state"
	case wire.ArchiveRecord_DESTROYED:
		a.Kind = "destroyed"
	case wire.ArchiveRecord_LOST:
		a.Note = "its state was lost, or was yet to be imported"
	case wire.ArchiveRecord_EXPIRED:
		a.Note = "it had moved there, and its state of then is no longer kept"
	default:
		a.Note = r.Reason
	}
	return a
}

// History lists what some archives have of a key, the oldest first. It needs no cluster.
func (s *Session) History(ctx context.Context, a Actor, archives []archive.Archive) error {
	r, err := archive.Open(ctx, archives...)
	if err != nil {
		return err
	}
	history, err := r.History(wire.JoinKey(a.Namespace, a.Name, a.Key))
	if err != nil {
		return err
	}
	if len(history) == 0 {
		return notFound("the archive has nothing of %v in the namespace %s", a, printable(a.Namespace))
	}
	outages, err := history.Outages(time.Now())
	if err != nil {
		return err
	}
	for _, o := range outages {
		s.nameGaps(fmt.Sprintf("the archive of %s has no pass between %s and %s", o.Datacenter, o.From.Format(archive.TimeFormat), o.To.Format(archive.TimeFormat)))
	}
	var all []Archived
	t := table{{"AT", "KIND", "ID", "HOME", "BYTES", "HOST VERSION", "NOTE"}}
	for _, record := range history.InOrder() {
		line := archived(record)
		all = append(all, line)
		t.add(line.At.Format(archive.TimeFormat), line.Kind, line.ID, line.Home, line.Bytes, line.HostVersion, line.Note)
	}
	if s.JSON {
		return s.printJSON(all)
	}
	return t.print(s.Out)
}

func (s *Session) nameGaps(gaps ...string) {
	for _, gap := range gaps {
		fmt.Fprintf(s.Notes, "gap: %s\n", printable(gap))
	}
}

// ExportAt is Export of the state that some archives have as of a time, which may be archive.Latest. It needs no cluster.
func (s *Session) ExportAt(ctx context.Context, a Actor, archives []archive.Archive, at uint64) error {
	m, err := openMoment(ctx, archives, at)
	var state *archive.State
	if err == nil {
		s.nameGaps(m.Gaps(time.Now(), func(namespace string) bool { return namespace == a.Namespace })...)
		state, err = m.Find(wire.JoinKey(a.Namespace, a.Name, a.Key))
	}
	switch {
	case err != nil:
		return fmt.Errorf("nothing was exported: %w", err)
	case state == nil:
		return notFound("the archive has no %v in the namespace %s as of then", a, printable(a.Namespace))
	case state.Gap != "":
		return fmt.Errorf("nothing was exported, since the archive has a gap for %v: %s", a, printable(state.Gap))
	case !state.Exists():
		return notFound("%v had been destroyed by %s: name an earlier time with --at", a, archive.Time(state.At).Format(archive.TimeFormat))
	}
	// Nothing is written until all has been read, or a pipe would take a part for the whole.
	out, err := scratchFile()
	if err != nil {
		return err
	}
	defer out.Close()
	header := m.Header(state)
	header.Export = true
	file, err := archive.NewFile(out, header)
	if err == nil {
		file.ListsBlanks = true
		err = file.Add(state, state.Id)
	}
	if err == nil {
		err = file.End()
	}
	if err != nil {
		return fmt.Errorf("nothing was exported: %w", err)
	}
	fmt.Fprintf(s.Notes, "Its state is that of the archive, as of %s.\n", archive.Time(state.Complete).Format(archive.TimeFormat))
	if _, err = out.Seek(0, io.SeekStart); err == nil {
		_, err = io.Copy(s.Out, out)
	}
	return err
}

func openMoment(ctx context.Context, archives []archive.Archive, at uint64) (*archive.Moment, error) {
	r, err := archive.Open(ctx, archives...)
	if err != nil {
		return nil, err
	}
	return r.At(at)
}

// scratchFile returns one that lasts for as long as it is open.
func scratchFile() (*os.File, error) {
	file, err := os.CreateTemp("", "berth-*")
	if err == nil {
		_ = os.Remove(file.Name())
	}
	return file, err
}
