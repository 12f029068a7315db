package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"berth.dev/berth/internal/durable"
	"berth.dev/berth/internal/wire"
)

// rosterFile, in a node's disk folder, has the nodes as it last knew them. Its Config may be years older.
const rosterFile = "roster.json"

// introducedFile, in an added node's disk folder, has its name once the other datacenters know of it.
const introducedFile = "introduced"

// Introduced reports whether SaveIntroduced is remembered. A node that has forgotten only introduces itself again.
func (c *Config) Introduced() bool {
	name, _ := os.ReadFile(filepath.Join(c.Data, introducedFile))
	return string(name) == c.Name
}

// SaveIntroduced notes that the other datacenters know of this node.
func (c *Config) SaveIntroduced() error {
	return os.WriteFile(filepath.Join(c.Data, introducedFile), []byte(c.Name), 0o600)
}

// LoadRoster reads what SaveRoster wrote, or else returns an empty one.
func LoadRoster(data string) (*wire.Roster, error) {
	r := new(wire.Roster)
	return r, LoadFile(filepath.Join(data, rosterFile), r)
}

// SaveRoster keeps the roster in a node's disk folder.
func (c *Cluster) SaveRoster(data string) error {
	return SaveFile(filepath.Join(data, rosterFile), c.Roster())
}

// LoadFile reads what SaveFile wrote into m. It leaves m empty if there is no such file.
func LoadFile(path string, m proto.Message) error {
	text, err := os.ReadFile(path)
	if err == nil {
		err = protojson.Unmarshal(text, m)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s, which may be deleted, since the node can learn the same again: %w", path, err)
	}
	return nil
}

// SaveFile keeps a message beside a node's store. A crash leaves the old one or the new.
func SaveFile(path string, m proto.Message) error {
	return durable.WriteFile(path, []byte(protojson.Format(m)), 0o644)
}
