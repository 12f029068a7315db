package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// Place holds objects. Their names have slashes, as paths do.
type Place interface {
	// Create makes a whole, durable object or none. It returns fs.ErrExist if there is one of that name.
	Create(ctx context.Context, name string, content []byte) error
	// Read returns up to length bytes from an offset within an object, and the object's size. It may return fs.ErrNotExist.
	Read(ctx context.Context, name string, offset, length int64) (part []byte, size int64, _ error)
	// List returns what is directly in a folder, whose name is empty or ends in a slash. So do those of the folders in it.
	List(ctx context.Context, folder string) ([]Object, error)
	// Remove succeeds too if there is no such object. It removes a folder only if that is empty.
	Remove(ctx context.Context, name string) error
	fmt.Stringer
}

// Object is one name in a listing, without its folder.
type Object struct {
	Name     string
	Modified time.Time
}

// IsPlace reports whether a name is that of a bucket or a folder, and not of a backup's file.
func IsPlace(name string) bool {
	info, err := os.Stat(name)
	return strings.HasPrefix(name, s3Scheme) || err == nil && info.IsDir()
}

// OpenPlace takes a folder, or s3://BUCKET/PREFIX.
func OpenPlace(name string) (Place, error) {
	switch {
	case strings.HasPrefix(name, s3Scheme):
		return openBucket(name)
	case name == "" || strings.Contains(name, "://"):
		return nil, fmt.Errorf("an archive is in a folder, or at s3://BUCKET/PREFIX, and %q is neither", name)
	}
	return folder(name), nil
}

// folder is a Place in a file system that has hard links.
type folder string

// partialPrefix starts the name of a file that is being written.
const partialPrefix = "partial-"

func (f folder) String() string { return string(f) }

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

func (f folder) Create(_ context.Context, name string, content []byte) error {
	dir := filepath.Dir(f.path(name))
	if err := makeDir(dir); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, partialPrefix+"*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Link(file.Name(), f.path(name)); err != nil { // a rename would replace a rival's
		return err
	}
	return syncDir(dir)
}

// makeDir is a durable os.MkdirAll.
func makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDir(filepath.Dir(dir))
}

func syncDir(name string) error {
	dir, err := os.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (f folder) Read(_ context.Context, name string, offset, length int64) ([]byte, int64, error) {
	file, err := os.Open(f.path(name))
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, 0, err
	}
	part := make([]byte, max(0, min(length, size-offset)))
	_, err = file.ReadAt(part, offset)
	return part, size, err
}

func (f folder) List(_ context.Context, name string) (objects []Object, _ error) {
	entries, err := os.ReadDir(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		if e.IsDir() {
			objects = append(objects, Object{Name: e.Name() + "/"})
		} else if info, err := e.Info(); err == nil {
			objects = append(objects, Object{e.Name(), info.ModTime()})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return objects, err
}

func (f folder) Remove(_ context.Context, name string) error {
	if err := os.Remove(f.path(name)); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) { // the second is "not empty"
		return err
	}
	return nil
}
