package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"filippo.io/age"
)

const (
	// pageBytes is how much of an object is fetched at once. Neighbours are often wanted next.
	pageBytes = 256 << 10
	// A vault keeps up to twice so many pages, and as many open objects.
	cached = 256
)

// vault is a place with its key, for the length of one task. It remembers what it has read, and failures too.
type vault struct {
	ctx   context.Context
	place Place
	key   *Key

	stored  atomic.Int64 // bytes
	pages   cache[pageOf, page]
	objects cache[string, *io.SectionReader]
}

type pageOf struct {
	name   string
	number int64
}

type page struct {
	bytes []byte
	size  int64 // of the object
}

func (v *vault) create(name string, content []byte) error {
	var sealed bytes.Buffer
	sealed.Grow(len(content) + len(content)/1024 + 4096)
	w, err := age.Encrypt(&sealed, v.key.recipient)
	if err != nil {
		return err
	}
	_, err = w.Write(content)
	if err := errors.Join(err, w.Close()); err != nil {
		return err
	}
	v.stored.Add(int64(sealed.Len()))
	return v.place.Create(v.ctx, name, sealed.Bytes())
}

// read returns some of an object's content, or all of it if length is negative.
func (v *vault) read(name string, offset, length int64) ([]byte, error) {
	plain, err := v.objects.get(name, func() (*io.SectionReader, error) {
		first, err := v.page(name, 0)
		if err != nil {
			return nil, err
		}
		plain, size, err := age.DecryptReaderAt(io.NewSectionReader(sealedObject{v, name}, 0, first.size), first.size, v.key.identities...)
		return io.NewSectionReader(plain, 0, size), err
	})
	if err != nil {
		return nil, v.explain(name, err)
	}
	if length < 0 {
		length = plain.Size()
	}
	content := make([]byte, length)
	if n, err := plain.ReadAt(content, offset); n < len(content) {
		return nil, v.explain(name, err)
	}
	return content, nil
}

// unreachable is a failure of the place, which says nothing about what is in it.
type unreachable struct{ error }

func (u unreachable) Unwrap() error { return u.error }

func (v *vault) explain(name string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the archive in %v lacks its object %s", v.place, name)
	}
	if failure, ok := errors.AsType[unreachable](err); ok {
		return fmt.Errorf("the archive cannot be read: %w", failure.error)
	}
	if _, ok := errors.AsType[*age.NoIdentityMatchError](err); ok {
		return fmt.Errorf("the key does not open %s in %v: name the archive's own with --key", name, v.place)
	}
	return v.damaged(name, err)
}

func (v *vault) damaged(name string, why error) error {
	return fmt.Errorf("the object %s in %v is damaged, or is not this archive's: %w", name, v.place, why)
}

func (v *vault) page(name string, number int64) (page, error) {
	return v.pages.get(pageOf{name, number}, func() (p page, err error) {
		if p.bytes, p.size, err = v.place.Read(v.ctx, name, number*pageBytes, pageBytes); err != nil {
			return p, unreachable{err}
		}
		return p, nil
	})
}

// sealedObject reads an object as it is stored, within its size.
type sealedObject struct {
	v    *vault
	name string
}

func (o sealedObject) ReadAt(into []byte, offset int64) (n int, _ error) {
	for n < len(into) {
		at := offset + int64(n)
		p, err := o.v.page(o.name, at/pageBytes)
		if err != nil {
			return n, err
		}
		if int(at%pageBytes) >= len(p.bytes) {
			return n, io.ErrUnexpectedEOF
		}
		n += copy(into[n:], p.bytes[at%pageBytes:])
	}
	return n, nil
}

// cache keeps what has lately been used, and loads nothing twice at once.
type cache[K comparable, V any] struct {
	mu         sync.Mutex
	young, old map[K]func() (V, error)
}

func (c *cache[K, V]) get(key K, load func() (V, error)) (V, error) {
	c.mu.Lock()
	value := c.young[key]
	if value == nil {
		if value = c.old[key]; value == nil {
			value = sync.OnceValues(load)
		}
		if c.young == nil || len(c.young) == cached {
			c.young, c.old = map[K]func() (V, error){}, c.young
		}
		c.young[key] = value
	}
	c.mu.Unlock()
	return value()
}
