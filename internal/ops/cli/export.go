package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/wire"
)

// Export writes one actor's state to s.Out, as a backup that has no other. It does not wake the actor.
func (s *Session) Export(ctx context.Context, a Actor, megabytesPerSecond float64) error {
	id, err := s.idOf(ctx, a)
	if err != nil {
		return err
	}
	// A file that lacks its actor would still be whole, and could replace a good one. So nothing is written until that is known.
	file, err := scratchFile()
	if err != nil {
		return err
	}
	defer file.Close()
	only := &wire.Location{Key: wire.JoinKey(a.Namespace, a.Name, a.Key), Id: id}
	taker, err := s.take(ctx, file, megabytesPerSecond, backup.Options{Only: only})
	switch {
	case err != nil:
		return fmt.Errorf("nothing was exported: %w", err)
	case taker.Failed > 0:
		return errors.New("nothing was exported")
	case taker.Actors+taker.Blank == 0:
		return notFound("%v has just been destroyed, or has lost its home and its state", a)
	}
	if _, err = file.Seek(0, io.SeekStart); err == nil {
		_, err = io.Copy(s.Out, file)
	}
	return err
}

// idOf inspects the actor if its namespace is suspended, since nobody may look it up then.
func (s *Session) idOf(ctx context.Context, a Actor) (string, error) {
	found, _, err := s.send(ctx, Action{Actor: a}, http.MethodGet, "?consistent=true", nil)
	if p, ok := errors.AsType[*Problem](err); ok && p.Code == wire.CodeSuspended {
		var inspected httpapi.Inspection
		err = s.get(ctx, "/v1/admin"+a.target("?limit=1"), &inspected)
		return inspected.ID, err
	}
	return found.ID, err
}

// ExportFrom is Export of the newest state that some backups have for a key. It needs no cluster.
func (s *Session) ExportFrom(a Actor, paths []string) error {
	files, err := s.openAll(paths)
	defer files.close()
	if err != nil {
		return fmt.Errorf("nothing was exported: %w", err)
	}
	key := wire.JoinKey(a.Namespace, a.Name, a.Key)
	readers, _ := files.readers()
	i, err := backup.NewestFile(readers, key)
	switch {
	case err != nil:
		return fmt.Errorf("nothing was exported: %w", err)
	case i < 0:
		return notFound("no file has %v in the namespace %s", a, printable(a.Namespace))
	}
	from := files[i].contents
	fmt.Fprintf(s.Notes, "Its state is that of the backup of %s, as of %s.\n", printable(from.Datacenter), from.Taken.Format(time.RFC3339))
	out := bufio.NewWriter(s.Out)
	return errors.Join(backup.Extract(files[i], key, out), out.Flush())
}

func notFound(format string, args ...any) *Problem {
	return &Problem{Code: wire.CodeNotFound, Detail: fmt.Sprintf(format, args...), Executed: "no"}
}
