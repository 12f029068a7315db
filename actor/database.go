package actor

import (
	"errors"

	"berth.dev/berth/internal/base/loop"
	"berth.dev/berth/internal/sdkcore/dbfile"
)

func init() { dbfile.KeysOf = func(ctx any) dbfile.Keys { return databaseKeys{ctx.(*Context)} } }

var errCannotSave = errors.New("the handler has returned, was given up on, or has written too much")

// databaseKeys returns errors where a handler's own read would panic or hang, since SQLite is on the stack.
type databaseKeys struct{ *Context }

func (k databaseKeys) Read(key string) ([]byte, error) {
	for {
		value, arrived, err := k.tryRead(key)
		if arrived == nil {
			return value, err
		}
		loop.Waiting()
		<-arrived
	}
}

func (k databaseKeys) tryRead(key string) (value []byte, arrived chan struct{}, _ error) {
	k.shard.mu.Lock()
	defer k.shard.mu.Unlock()
	if !k.call.MaySave() {
		return nil, nil, errCannotSave
	}
	value, _, miss := k.call.Read(key)
	if miss == nil {
		return value, nil, nil
	}
	arrived, possible := k.fetch(miss)
	if !possible {
		return nil, nil, errCannotSave
	}
	return nil, arrived, nil
}

// Write holds the lock throughout. A handler that returned while another goroutine wrote could otherwise save half of a statement's pages.
func (k databaseKeys) Write(values map[string][]byte, effect dbfile.Effect) error {
	k.shard.mu.Lock()
	defer k.shard.mu.Unlock()
	for key, value := range values {
		switch {
		case !k.call.MaySave():
			return errCannotSave
		case value == nil:
			k.call.Delete(key)
		default:
			k.call.Put(key, value)
		}
	}
	k.call.NoteStatements(effect.Excused, effect.Adds)
	k.writes.Add(1)
	if !k.call.MaySave() {
		return errCannotSave
	}
	return nil
}
