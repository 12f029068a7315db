package actorsql

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
)

const (
	// maxValue bounds a string, blob or row.
	maxValue = 16 << 20
	// maxPattern bounds that of LIKE or GLOB, which recurses for each wildcard.
	maxPattern = 1000

	// An exclusive lock spares each commit a write of the first page. Durability is Berth's job.
	settings = `pragma locking_mode=exclusive; pragma journal_mode=memory; pragma synchronous=off; pragma temp_store=memory;
		pragma cache_size=-256; pragma foreign_keys=on; pragma recursive_triggers=off`
	format = "pragma page_size=4096; pragma auto_vacuum=incremental;"
	// Each write gives back some free pages, or an actor that had reached its quota could never get below it.
	commitWrites = "pragma incremental_vacuum(256); commit"
)

// conn is a connection to one actor's database, which opens on first use. After any error it must be closed.
type conn struct {
	sqlite *sqlite3.Conn
	memory memory
	handle handle
	heap   int // an index of heaps

	suspects suspects

	guarded bool   // the program's SQL is running
	refused string // why that was stopped
	dropped bool   // it has come to a statement that drops a table
	wrote   bool
}

// run leaves the writes of one Exec in f.
func (c *conn) run(ctx context.Context, f *file, migrations []string, sql string, args []any) (result Result, err error) {
	defer func() {
		if cause := recover(); cause != nil { // as the library does when it is out of memory
			err = fmt.Errorf("the statement failed: %v", cause)
			if strings.HasSuffix(err.Error(), "out of memory") {
				err = errNoMemory
			}
		}
		if c.memory.halted {
			err = sqlite3.INTERRUPT
		}
		err = cmp.Or(f.err, err)
		err = c.suspects.explain(err)
	}()
	c.handle.file, c.wrote, c.refused = f, false, ""
	opens := c.sqlite == nil
	if opens {
		if err := c.open(); err != nil {
			return result, err
		}
	}
	c.sqlite.SetInterrupt(ctx)
	defer c.memory.haltWith(ctx)()
	if opens {
		if c.wrote, err = c.suspects.open(c.sqlite, f.stamp); err != nil {
			return result, err
		}
	}
	if err := c.migrate(f, migrations); err != nil {
		return result, err
	}
	f.migratedPages, f.adds = f.grownPages(), false
	c.sqlite.SetLastInsertRowID(f.lastRowID)
	if result, err = c.transact(sql, args); err != nil {
		return result, err
	}
	tidied, err := c.suspects.tidy()
	c.wrote = c.wrote || tidied
	return result, err
}

func (c *conn) open() (err error) {
	name, setup := rand.Text(), settings
	opening.Store(name, &c.handle)
	defer opening.Delete(name)
	c.sqlite, err = sqlite3.OpenContext(sqlite3.WithMaxMemory(context.Background(), heaps[c.heap].bytes), "file:"+name+"?vfs="+vfsName)
	if err != nil {
		return err
	}
	if c.handle.pages == 0 {
		setup = "pragma journal_mode=memory;" + format + settings
	}
	c.sqlite.Limit(sqlite3.LIMIT_ATTACHED, 0)
	c.sqlite.Limit(sqlite3.LIMIT_LENGTH, maxValue)
	c.sqlite.Limit(sqlite3.LIMIT_LIKE_PATTERN_LENGTH, maxPattern)
	_, err = c.sqlite.Config(sqlite3.DBCONFIG_DEFENSIVE, true)
	// The schema is trusted before anything reads it, or a check that calls base64 would be taken for damage.
	_, trustErr := c.sqlite.Config(sqlite3.DBCONFIG_TRUSTED_SCHEMA, true)
	base64Err := c.sqlite.CreateFunction("base64", 1, sqlite3.DETERMINISTIC, sqlBase64)
	return cmp.Or(err, trustErr, base64Err, c.memory.find(c.sqlite), fts5.Register(c.sqlite), c.sqlite.SetAuthorizer(c.authorize), c.sqlite.Exec(setup))
}

func (c *conn) authorize(action sqlite3.AuthorizerActionCode, first, second, schema, _ string) sqlite3.AuthorizerReturnCode {
	c.dropped = c.dropped || action == sqlite3.AUTH_DROP_TABLE || action == sqlite3.AUTH_DROP_VTABLE
	c.suspects.observe(action, first)
	why := refusal(action, first, second, schema)
	if action == sqlite3.AUTH_PRAGMA && c.forgetsViolations(first, second) {
		why = "FOREIGN KEY constraint failed: defer_foreign_keys must stay on while one is broken"
	}
	if c.guarded && why != "" {
		c.refused = why
		return sqlite3.AUTH_DENY
	}
	return sqlite3.AUTH_OK
}

// forgetsViolations reports whether a pragma may end the deferring of foreign keys while one is broken. SQLite would then commit that.
func (c *conn) forgetsViolations(pragma, value string) bool {
	if !strings.EqualFold(pragma, "defer_foreign_keys") || slices.Contains([]string{"1", "on", "true", "yes"}, strings.ToLower(value)) {
		return false
	}
	broken, _, err := c.sqlite.Status(sqlite3.DBSTATUS_DEFERRED_FKS, false)
	return broken != 0 || err != nil
}

// transact runs the program's SQL.
func (c *conn) transact(sql string, args []any) (Result, error) {
	result, err := c.begin(sql, args)
	switch {
	case err != nil:
		return result, err
	case c.sqlite.TxnState("main") == sqlite3.TXN_WRITE:
		c.wrote = true
		return result, c.sqlite.Exec(commitWrites)
	}
	return result, c.sqlite.Exec("commit")
}

// begin is transact without the commit.
func (c *conn) begin(sql string, args []any) (Result, error) {
	if strings.ContainsRune(sql, 0) {
		return Result{}, errors.New("the SQL has a NUL character, at which SQLite would stop reading")
	}
	if err := c.sqlite.Exec("begin"); err != nil {
		return Result{}, err
	}
	c.guarded = true
	result, err := runScript(c.sqlite, sql, args, &c.handle.adds, c.suspects.clear)
	c.guarded = false
	if err != nil && c.refused != "" {
		return result, errors.New(c.refused)
	}
	return result, err
}

// detach lets go of the handler, and so of its actor's state.
func (c *conn) detach() {
	c.handle.file = &file{err: sqlite3.IOERR}
	c.sqlite.SetInterrupt(context.Background())
}

func (c *conn) close() {
	switch {
	case c == nil || c.sqlite == nil:
	case c.memory.halted:
		_ = c.memory.env.Close() // which frees the memory, and runs nothing in it
	default:
		c.detach()
		_ = c.sqlite.Close() // it fails only if a statement is open
	}
}
