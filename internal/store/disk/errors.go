package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCorrupt means that the disk holds data that must not be served.
var ErrCorrupt = errors.New("the store is corrupt")

// Corruptf returns an ErrCorrupt that says what is wrong.
func Corruptf(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrCorrupt, fmt.Errorf(format, args...))
}

// UnreadableIsCorrupt marks an error that says that part of a file cannot be read, as at a bad sector.
// Every later start would meet it again, while a rebuild writes other sectors.
func UnreadableIsCorrupt(err error) error {
	if IsUnreadable(err) && !errors.Is(err, ErrCorrupt) {
		return Corruptf("%w", err)
	}
	return err
}

// IsUnreadable reports whether an error says that part of a file cannot be read.
func IsUnreadable(err error) bool {
	_, ok := unreadable(err)
	return ok
}

func unreadable(err error) (path string, ok bool) {
	failure, ok := errors.AsType[*fs.PathError](err)
	if !ok || failure.Op != "read" || !errors.Is(failure, syscall.EIO) {
		return "", false
	}
	return failure.Path, true
}

// ReadsAgain reports whether an error is that of an unreadable file, which can now be read to its end.
func ReadsAgain(fsys vfs.FS, err error) bool {
	path, ok := unreadable(err)
	if !ok {
		return false
	}
	f, err := fsys.Open(path)
	if err != nil {
		return false
	}
	defer f.Close() // it was only read
	_, err = io.Copy(io.Discard, f)
	return err == nil
}

// ReadError is the panic of a read that has failed and has no way to say so.
type ReadError struct{ Err error }

func (e ReadError) Error() string { return "cannot read the store: " + e.Err.Error() }

func (e ReadError) Unwrap() error { return e.Err }

// Recover turns a ReadError into an error, when it is deferred. Other panics go on.
func Recover(err *error) {
	switch p := recover().(type) {
	case nil:
	case ReadError:
		*err = p
	default:
		panic(p)
	}
}
