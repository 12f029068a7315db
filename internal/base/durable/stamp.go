package durable

import (
	"errors"
	"io/fs"
	"os"
	"strconv"
)

// Stamp writes a file that holds the time at which the file system made it. No copy of the file has that time, so IsCopy can tell
// one. Where the file system keeps no such time, every file has 0, and nothing is taken for a copy.
func Stamp(path string) error {
	draft := path + ".new"
	f, err := os.Create(draft)
	if err != nil {
		return err
	}
	_, err = f.WriteString(strconv.FormatInt(birthTime(draft), 10))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(draft, path)
}

// IsCopy reports whether a file is a copy of one that Stamp wrote. One that is missing is not.
func IsCopy(path string) (bool, error) {
	stamped, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return string(stamped) != strconv.FormatInt(birthTime(path), 10), err
}
