package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"berth.dev/berth/internal/wire"
)

func TestNoFlippedBitChangesWhatASavedFileSays(t *testing.T) {
	for _, saved := range []*wire.Origins{{}, {Shards: map[uint32]*wire.Origin{1: {Life: 3, Replaces: 2}}}} {
		dir := t.TempDir()
		path := filepath.Join(dir, "origins.json")
		if err := SaveFile(path, saved); err != nil {
			t.Fatal(err)
		}
		whole, _ := os.ReadFile(path)
		read := new(wire.Origins)
		if err := errors.Join(RemoveDamaged(dir, "origins.json"), LoadFile(path, read)); err != nil || !proto.Equal(read, saved) {
			t.Fatalf("%s reads as %v, %v", whole, read, err)
		}
		for bit := range 8 * len(whole) {
			text := slices.Clone(whole)
			text[bit/8] ^= 1 << (bit % 8)
			if err := os.WriteFile(path, text, 0o600); err != nil {
				t.Fatal(err)
			}
			if err := LoadFile(path, read); !errors.Is(err, ErrDamaged) && (err != nil || !proto.Equal(read, saved)) {
				t.Fatalf("%s reads as %v, %v", text, read, err)
			}
		}
		if err := errors.Join(os.Truncate(path, 0), RemoveDamaged(dir, "origins.json"), LoadFile(path, read)); err != nil {
			t.Fatal(err)
		}
	}
}
