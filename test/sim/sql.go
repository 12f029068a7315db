package sim

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"

	_ "berth.dev/berth/actor/actorsql" // for dbfile.NewEngine
	"berth.dev/berth/internal/sdkcore/dbfile"
	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// In a seed that has sqlSeeds as well as lazySeeds, each actor with a shelf also has a database, in the Go SDK's own SQLite.
// A call that writes adds a row, and puts the same tag under a key. Every handler must find that the two agree.
//
// A statement runs as a coroutine, which stops at each miss. So it is under way amid other events, as a goroutine's would be.
const sqlSeeds = 1 << 31

const (
	tagKey = "tag"

	// The rows' sizes make the file grow and shrink.
	addRow = `insert into log(tag, pad) values (?, zeroblob(?));
		delete from log where id <= (select max(id) from log) - 4`
	lastTag          = "select (select tag from log order by id desc limit 1), 'ok'"
	lastTagAndHealth = "select (select tag from log order by id desc limit 1), (select * from pragma_integrity_check)"
)

var (
	migrations  = []string{"create table log(id integer primary key, tag, pad)", "create unique index tags on log(tag)"}
	errTurnOver = errors.New("the handler can save nothing more")
)

// databases is nil unless the seed has sqlSeeds.
type databases struct {
	random   *rand.ChaCha8
	engines  map[*host]dbfile.Engine
	underWay map[*sqlKeys]func()    // each ends a statement whose host may have died
	owing    map[*hosting.Call]bool // the handlers that are to add a row before they return
	tags     int
}

func (w *world) planSQL() {
	w.lazy.sql = &databases{
		random: rand.NewChaCha8([32]byte{}), engines: map[*host]dbfile.Engine{}, underWay: map[*sqlKeys]func(){}, owing: map[*hosting.Call]bool{},
	}
}

// closeDatabases frees SQLite's memory, which is not Go's.
func (w *world) closeDatabases() {
	if w.lazy == nil || w.lazy.sql == nil {
		return
	}
	for _, stop := range w.lazy.sql.underWay {
		stop()
	}
	for _, engine := range w.lazy.sql.engines {
		engine.Close()
	}
}

// sqlKeys implements dbfile.Keys, as package actor does.
type sqlKeys struct {
	call *hosting.Call
	wait func(*hosting.Miss) bool
}

func (k *sqlKeys) Read(key string) ([]byte, error) {
	for k.call.MaySave() {
		value, _, miss := k.call.Read(key)
		if miss == nil {
			return value, nil
		}
		if !k.wait(miss) {
			break
		}
	}
	return nil, errTurnOver
}

func (k *sqlKeys) Write(values map[string][]byte, effect dbfile.Effect) error {
	k.call.NoteStatements(effect.Excused, effect.Adds)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		switch {
		case !k.call.MaySave():
			return errTurnOver
		case values[key] == nil:
			k.call.Delete(key)
		default:
			k.call.Put(key, values[key])
		}
	}
	return nil
}

// exec runs statements, and gives done their rows. It tells done whether the handler is still running, and nothing else may fail them.
func (h *host) exec(shard *hosting.Shard, c *hosting.Call, done func(rows [][]any, running bool), sql string, args ...any) {
	all, keys := h.w.lazy.sql, &sqlKeys{call: c}
	if all.engines[h] == nil {
		all.engines[h] = dbfile.NewEngine(all.random)
	}
	var rows [][]any
	var err error
	next, stop := iter.Pull(func(wait func(*hosting.Miss) bool) {
		keys.wait = wait
		rows, err = all.engines[h].Exec(keys, c.Request.Id, migrations, sql, args...)
	})
	all.underWay[keys] = stop
	resume := func() *hosting.Miss {
		miss, _ := next()
		return miss
	}
	h.await(shard, c, resume, func(running bool) {
		stop()
		delete(all.underWay, keys)
		if running && err != nil {
			h.w.failf("SQL failed on %s: %v", c.Request.Id, err)
		} else if errors.Is(err, errTurnOver) {
			h.note("sim: SQL was cut off amid a statement")
		}
		done(rows, running)
	})
}

// queryDatabase gives done a check, which is for a handler that is still running.
func (h *host) queryDatabase(shard *hosting.Shard, c *hosting.Call, done func(inspect func())) {
	w := h.w
	if w.lazy.sql == nil {
		done(func() {})
		return
	}
	// An actor with no tag has no database either. To ask SQLite would make one, and so turn a read into a write.
	var tag, header []byte
	h.await(shard, c, func() (miss *hosting.Miss) {
		if tag, _, miss = c.Read(tagKey); miss == nil && tag == nil {
			header, _, miss = c.Read(wire.DatabasePrefix)
		}
		return miss
	}, func(running bool) {
		if running && header != nil {
			w.failf("torn state: %s has a database, and not the key that was written with it", c.Request.Id)
		}
		if !running || tag == nil {
			done(func() {})
			return
		}
		tag = bytes.Clone(tag)
		h.exec(shard, c, func(rows [][]any, _ bool) {
			done(func() {
				if w.note("sim: SQL agreed with a key"); rows[0][0] != string(tag) || rows[0][1] != "ok" {
					w.failf("wrong read: %s has the tag %s, and its database says %v", c.Request.Id, tag, rows[0])
				}
			})
		}, pick(w, lastTag, lastTag, lastTagAndHealth))
	})
}

// addRowIfOwed comes last in a handler, even in one that then fails. Its connection's cache is then of a file that was never saved.
func (h *host) addRowIfOwed(shard *hosting.Shard, c *hosting.Call, done func()) {
	w := h.w
	if w.lazy == nil || w.lazy.sql == nil || !w.lazy.sql.owing[c] {
		done()
		return
	}
	delete(w.lazy.sql.owing, c)
	w.lazy.sql.tags++
	tag := fmt.Sprint("t", w.lazy.sql.tags)
	h.exec(shard, c, func(_ [][]any, running bool) {
		if running {
			c.Put(tagKey, []byte(tag))
		}
		done()
	}, addRow, tag, pick(w, 10, 10, 1500, 9000))
}
