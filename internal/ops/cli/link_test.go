package cli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/wire"
)

func TestABackupToALinkWritesTheLinkedFile(t *testing.T) {
	s, _ := sessionAt(t, func([]byte) wire.Message {
		data := wire.Marshal(&wire.Bundle{Home: "a", Beat: 5, Actors: []*wire.ActorState{actorWith("k", &wire.Entry{Key: []byte("u")})}})
		return &wire.BackedUp{Cluster: "one", Datacenter: "a", Shards: 1, Beat: 5, Data: data}
	})
	link, file := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "file")
	if err := errors.Join(os.WriteFile(file, nil, 0o600), os.Symlink(file, link), s.Backup(t.Context(), link, 1e3, backup.Options{})); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Readlink(link); errors.Join(err, s.Verify(file)) != nil {
		t.Errorf("the link: %v; the file: %v", err, s.Verify(file))
	}
}
