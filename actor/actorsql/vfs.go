package actorsql

import (
	"sync"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"
)

const vfsName = "berth"

func init() { vfs.Register(vfsName, fileSystem{}) }

// opening has the handle of each connection that is being opened, under its file's name.
var opening sync.Map

// fileSystem is the only one that a connection has. It opens that connection's database once, and nothing else.
type fileSystem struct{}

func (fileSystem) Open(name string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	if h, ok := opening.LoadAndDelete(name); ok {
		return h.(*handle), flags, nil
	}
	return nil, flags, sqlite3.CANTOPEN
}

func (fileSystem) Delete(string, bool) error                   { return nil }
func (fileSystem) Access(string, vfs.AccessFlag) (bool, error) { return false, nil }
func (fileSystem) FullPathname(name string) (string, error)    { return name, nil }

// handle is what SQLite keeps open. Each Exec puts its own file behind it.
type handle struct{ *file }

func (*handle) Close() error                                    { return nil }
func (*handle) Sync(vfs.SyncFlag) error                         { return nil }
func (*handle) Lock(vfs.LockLevel) error                        { return nil }
func (*handle) Unlock(vfs.LockLevel) error                      { return nil }
func (*handle) CheckReservedLock() (bool, error)                { return false, nil }
func (*handle) SectorSize() int                                 { return pageSize }
func (*handle) DeviceCharacteristics() vfs.DeviceCharacteristic { return 0 }
