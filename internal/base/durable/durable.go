// Package durable writes small files, such as configurations and keys, so that they survive a loss of power.
package durable

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// WriteFile replaces a file. Readers, and a crash at any moment, see the old content or the new.
// Without the first sync a loss of power could keep the rename and lose the content, which leaves the file empty.
// Each call has its own temporary file, so several processes may write the same path.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	f, err := os.OpenFile(path+"."+rand.Text(), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	err = errors.Join(err, f.Sync(), f.Close())
	if err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
