package actorsql

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"reflect"
	"strings"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
)

const (
	// maxMemory bounds a connection. A statement that rewrites 64 MiB needs as much again to undo that, and may sort as well.
	maxMemory = 256 << 20
	// maxValue bounds a string, blob or row.
	maxValue = 16 << 20

	// An exclusive lock spares each commit a write of the first page. Durability is Berth's job.
	settings = `pragma locking_mode=exclusive; pragma journal_mode=memory; pragma synchronous=off; pragma temp_store=memory;
		pragma cache_size=-256; pragma foreign_keys=on; pragma recursive_triggers=off; pragma trusted_schema=on`
	format = "pragma page_size=4096; pragma auto_vacuum=incremental;"
	// Each write gives back some free pages, or an actor that had reached its quota could never get below it.
	commitWrites = "pragma incremental_vacuum(256); commit"
)

// conn is a connection to one actor's database, which opens on first use. After any error it must be closed.
type conn struct {
	sqlite *sqlite3.Conn
	handle handle

	guarded bool   // the program's SQL is running
	refused string // why that was stopped
	wrote   bool
}

// run leaves the writes of one Exec in f.
func (c *conn) run(ctx context.Context, f *file, migrations []string, sql string, args []any) (result Result, err error) {
	defer func() {
		if cause := recover(); cause != nil { // as the library does when it is out of memory
			err = fmt.Errorf("the statement failed: %v", cause)
		}
		err = cmp.Or(f.err, err)
	}()
	c.handle.file, c.wrote, c.refused = f, false, ""
	if c.sqlite == nil {
		if err := c.open(); err != nil {
			return result, err
		}
	}
	c.sqlite.SetInterrupt(ctx)
	if err := c.migrate(f, migrations); err != nil {
		return result, err
	}
	c.sqlite.SetLastInsertRowID(f.lastRowID)
	return c.transact(sql, args)
}

func (c *conn) open() (err error) {
	name, setup := rand.Text(), settings
	opening.Store(name, &c.handle)
	defer opening.Delete(name)
	c.sqlite, err = sqlite3.OpenContext(sqlite3.WithMaxMemory(context.Background(), maxMemory), "file:"+name+"?vfs="+vfsName)
	if err != nil {
		return err
	}
	if c.handle.pages == 0 {
		setup = "pragma journal_mode=memory;" + format + settings
	}
	c.sqlite.Limit(sqlite3.LIMIT_ATTACHED, 0)
	c.sqlite.Limit(sqlite3.LIMIT_LENGTH, maxValue)
	_, err = c.sqlite.Config(sqlite3.DBCONFIG_DEFENSIVE, true)
	return cmp.Or(err, fts5.Register(c.sqlite), c.sqlite.SetAuthorizer(c.authorize), c.sqlite.Exec(setup))
}

func (c *conn) authorize(action sqlite3.AuthorizerActionCode, first, second, schema, _ string) sqlite3.AuthorizerReturnCode {
	if why := refusal(action, first, second, schema); c.guarded && why != "" {
		c.refused = why
		return sqlite3.AUTH_DENY
	}
	return sqlite3.AUTH_OK
}

// migrate checks foreign keys only at the end. To drop a table that is being rebuilt would otherwise delete the rows that refer to it.
func (c *conn) migrate(f *file, migrations []string) error {
	if int(f.migrations) >= len(migrations) {
		return nil
	}
	if err := c.sqlite.Exec("pragma foreign_keys=off"); err != nil {
		return err
	}
	for _, migration := range migrations[f.migrations:] {
		f.migrations++
		if _, err := c.transact(migration, nil); err != nil {
			return fmt.Errorf("migration %d: %w", f.migrations, err)
		}
	}
	broken, err := runScript(c.sqlite, `select "table" from pragma_foreign_key_check limit 1`, nil)
	if err != nil {
		return err
	}
	if len(broken.Rows) > 0 {
		return fmt.Errorf("the migrations break a foreign key of the table %s", broken.Rows[0][0])
	}
	c.wrote, f.migrated = true, true
	return c.sqlite.Exec("pragma foreign_keys=on")
}

// transact runs the program's SQL.
func (c *conn) transact(sql string, args []any) (Result, error) {
	if strings.ContainsRune(sql, 0) {
		return Result{}, errors.New("the SQL has a NUL character, at which SQLite would stop reading")
	}
	if err := c.sqlite.Exec("begin"); err != nil {
		return Result{}, err
	}
	c.guarded = true
	result, err := runScript(c.sqlite, sql, args)
	c.guarded = false
	switch {
	case err != nil && c.refused != "":
		return result, errors.New(c.refused)
	case err != nil:
		return result, err
	case c.sqlite.TxnState("main") == sqlite3.TXN_WRITE:
		c.wrote = true
		return result, c.sqlite.Exec(commitWrites)
	}
	return result, c.sqlite.Exec("commit")
}

// detach lets go of the handler, and so of its actor's state.
func (c *conn) detach() {
	c.handle.file = &file{err: sqlite3.IOERR}
	c.sqlite.SetInterrupt(context.Background())
}

// memory returns the size of the connection's own heap, which is outside Go's and never shrinks. The library has no method for it.
func (c *conn) memory() int { return reflect.ValueOf(c.sqlite).Elem().FieldByIndex(heapField).Len() }

var heapField = func() []int {
	wrapper, _ := reflect.TypeFor[sqlite3.Conn]().FieldByName("wrp")
	heap, _ := wrapper.Type.Elem().FieldByName("Buf")
	return append(wrapper.Index, heap.Index...)
}()

func (c *conn) close() {
	if c != nil && c.sqlite != nil {
		c.detach()
		_ = c.sqlite.Close() // it fails only if a statement is open
	}
}
