package backup

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
)

// sample returns a file of two bundles, and where each of its records starts.
func sample(t testing.TB) (file []byte, starts []int) {
	var out bytes.Buffer
	w, err := NewWriter(&out, &wire.BackupHeader{Cluster: "c", Datacenter: "dc", Taken: 1})
	for _, key := range []string{"one", "two"} {
		starts = append(starts, out.Len())
		err = errors.Join(err, w.Add(wire.Marshal(&wire.Bundle{Actors: []*wire.ActorState{{Key: key}}})))
	}
	starts = append(starts, out.Len())
	if err = errors.Join(err, w.End()); err != nil {
		t.Fatal(err)
	}
	return out.Bytes(), starts
}

func readAll(file []byte) (keys []string, _ error) {
	r, err := NewReader(bytes.NewReader(file))
	for err == nil {
		var b *wire.Bundle
		b, err = r.Next()
		for _, a := range b.GetActors() {
			keys = append(keys, a.Key)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return keys, err
}

func TestOnlyAWholeFileIsRead(t *testing.T) {
	file, at := sample(t)
	if keys, err := readAll(file); err != nil || !slices.Equal(keys, []string{"one", "two"}) {
		t.Fatal(keys, err)
	}
	head, one, two, end := file[:at[0]], file[at[0]:at[1]], file[at[1]:at[2]], file[at[2]:]
	spoiled := [][]byte{
		slices.Concat(head, one, end), slices.Concat(head, two, end), slices.Concat(head, two, one, end),
		slices.Concat(head, one, one, two, end), slices.Concat(file, file),
	}
	for i := range file {
		spoiled = append(spoiled, file[:i])
		for bit := range 8 {
			flipped := slices.Clone(file)
			flipped[i] ^= 1 << bit
			spoiled = append(spoiled, flipped)
		}
	}
	for _, bad := range spoiled {
		if _, err := readAll(bad); err == nil {
			t.Fatalf("taken for whole: %q", bad)
		}
	}
}

func TestARefusalSaysWhy(t *testing.T) {
	file, _ := sample(t)
	for text, want := range map[string]string{
		"PK\x03\x04":                     "not a Berth backup",
		magic + "\x00\x00\x00\x04":       "has format 4",
		string(file[:len(file)-1]):       "cut short",
		string(file[:len(file)-1]) + "?": "damaged",
	} {
		if _, err := readAll([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v, want %q", text, err, want)
		}
	}
}

func TestAnOddRecordIsRefusedBeforeItTakesMemory(t *testing.T) {
	file, at := sample(t)
	file[at[0]] ^= 1
	rest := bytes.NewReader(append(file, make([]byte, 1<<20)...))
	r, _ := NewReader(rest)
	if _, err := r.Next(); !errors.Is(err, errDamaged) || rest.Len() < 1<<20 {
		t.Errorf("after a damaged length, %d bytes were left unread: %v", rest.Len(), err)
	}

	var out bytes.Buffer
	w, _ := NewWriter(&out, &wire.BackupHeader{Cluster: "c"})
	empty := wire.Marshal(&wire.Bundle{Actors: []*wire.ActorState{{}}})
	if err := w.Add(bytes.Repeat(empty, 1<<20)); err != nil {
		t.Fatal(err)
	}
	r, _ = NewReader(&out)
	if _, err := r.nextRecord(); !errors.Is(err, errDamaged) {
		t.Errorf("a record of a million empty actors: %v", err)
	}
}
