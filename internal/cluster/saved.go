package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"berth.dev/berth/internal/base/durable"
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

// ownerFile, in a node's disk folder, names the cluster that the files beside the store are from. They outlast a store that is
// deleted, and a node believes them and tells its peers.
const ownerFile = "owner.json"

// NeedOwnData returns an error if the node's disk folder has files of another cluster.
func (c *Config) NeedOwnData() error {
	owner := new(wrapperspb.StringValue)
	if err := LoadFile(filepath.Join(c.Data, ownerFile), owner); err != nil || owner.Value == "" || owner.Value == c.Cluster.ID {
		return nil //nolint:nilerr // a damaged one says nothing, and MarkOwnData replaces it
	}
	return fmt.Errorf("%s belongs to cluster %q, not %q: give this node an empty folder", c.Data, owner.Value, c.Cluster.ID)
}

// MarkOwnData must follow NeedOwnData and the opening of the store, and come before any other file is saved.
func (c *Config) MarkOwnData() error {
	path, owner := filepath.Join(c.Data, ownerFile), new(wrapperspb.StringValue)
	if LoadFile(path, owner) == nil && owner.Value == c.Cluster.ID {
		return nil
	}
	return SaveFile(path, wrapperspb.String(c.Cluster.ID))
}

// NeedUnusedData returns an error if a node has left its roster in the disk folder, or any of some other files.
func (c *Config) NeedUnusedData(others ...string) error {
	for _, name := range append(others, rosterFile, ownerFile) {
		if _, err := os.Stat(filepath.Join(c.Data, name)); err == nil {
			return fmt.Errorf("%s already holds a store, or what is left of one (%s): a new cluster needs an empty folder", c.Data, name)
		}
	}
	return nil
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

// ErrDamaged is wrapped by an error from LoadFile if the file is not as SaveFile wrote it.
var ErrDamaged = errors.New("the file is damaged")

// LoadFile reads what SaveFile wrote into m. It leaves m empty if there is no such file.
func LoadFile(path string, m proto.Message) error {
	content, err := readChecked(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = protojson.Unmarshal(content, m)
	}
	if err != nil {
		return fmt.Errorf("%s, which may be deleted if this is its datacenter's only node: %w", path, err)
	}
	return nil
}

// SaveFile keeps a message beside a node's store. A crash leaves the old one or the new.
func SaveFile(path string, m proto.Message) error {
	return durable.WriteFile(path, withChecksum(bytes.TrimSpace([]byte(protojson.Format(m)))), 0o644)
}

// RemoveDamaged deletes the roster in a disk folder if it is damaged, and likewise any others that SaveFile keeps there.
func RemoveDamaged(data string, others ...string) error {
	var errs []error
	for _, name := range append(others, rosterFile) {
		path := filepath.Join(data, name)
		if _, err := readChecked(path); errors.Is(err, ErrDamaged) {
			errs = append(errs, os.Remove(path))
		}
	}
	return errors.Join(errs...)
}

// withChecksum keeps a node from telling its peers, which believe it, something that a flipped bit has made up.
func withChecksum(content []byte) []byte {
	return fmt.Appendf(nil, "{\"checksum\": %d, \"content\": %s}\n", crc32.ChecksumIEEE(content), content)
}

func readChecked(path string) (content []byte, _ error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if err != nil {
		return nil, err
	}
	var file struct {
		Checksum uint32          `json:"checksum"`
		Content  json.RawMessage `json:"content"`
	}
	if json.Unmarshal(text, &file) != nil || len(file.Content) == 0 || file.Checksum != crc32.ChecksumIEEE(file.Content) {
		return nil, ErrDamaged
	}
	return file.Content, nil
}
