// Package durable writes small files, such as configurations and keys, so that they survive a loss of power.
package durable

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// WriteFile replaces a file, or the one that a link leads to. Readers, and a crash at any moment, see the old content or the new.
// Without the first sync a loss of power could keep the rename and lose the content, which leaves the file empty.
// Each call has its own temporary file, so several processes may write the same path.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	path, err := FileAt(path)
	if err != nil {
		return err
	}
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

// ErrNotRegular is that of a name which is a folder's, a pipe's or a device's.
var ErrNotRegular = errors.New("not a regular file")

// FileAt returns the name that a rename must be given to replace the file at path, which need not exist.
// A rename to a symbolic link would replace the link, and leave the file old.
func FileAt(path string) (string, error) {
	switch info, err := os.Stat(path); {
	case err == nil && info.Mode().IsRegular():
		return filepath.EvalSymlinks(path)
	case err == nil:
		return "", fmt.Errorf("%q is %w", path, ErrNotRegular)
	case !errors.Is(err, fs.ErrNotExist):
		return "", err
	}
	target, notALink := os.Readlink(path)
	if notALink != nil {
		return path, nil //nolint:nilerr // the file is new
	}
	if dir, _ := filepath.Split(path); !filepath.IsAbs(target) {
		target = dir + target // Join would drop a ".." that follows a linked folder
	}
	dir, name := filepath.Split(target)
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return "", err
	}
	return FileAt(filepath.Join(dir, name))
}
