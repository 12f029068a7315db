package check

import (
	"encoding/gob"
	"fmt"
	"io"
)

// An encoded history is a gob stream: a header, then each bucket.
type (
	fileHeader struct {
		Format string
		Run    Run
		Faults []Fault
	}
	fileBucket struct {
		Ops        list[Op]
		Attempts   list[Attempt]
		Executions list[Execution]
		Actors     list[Actor]
	}
)

const fileFormat = "berth history 3"

// Encode writes the history.
func (h *History) Encode(w io.Writer) error {
	enc := gob.NewEncoder(w)
	if err := enc.Encode(fileHeader{fileFormat, h.Run, h.faults}); err != nil {
		return err
	}
	for i := range h.buckets {
		b := &h.buckets[i]
		if err := enc.Encode(fileBucket{b.ops, b.attempts, b.executions, b.actors}); err != nil {
			return err
		}
	}
	return nil
}

// Decode reads a history that Encode wrote.
func Decode(r io.Reader) (*History, error) {
	dec := gob.NewDecoder(r)
	var header fileHeader
	if err := dec.Decode(&header); err != nil {
		return nil, err
	}
	if header.Format != fileFormat {
		return nil, fmt.Errorf("its format is %q, not %q", header.Format, fileFormat)
	}
	h := &History{Run: header.Run, faults: header.Faults}
	for i := range h.buckets {
		var f fileBucket
		if err := dec.Decode(&f); err != nil {
			return nil, fmt.Errorf("part %d of %d: %w", i+1, buckets, err)
		}
		h.buckets[i] = bucket{ops: f.Ops, attempts: f.Attempts, executions: f.Executions, actors: f.Actors}
	}
	return h, nil
}
