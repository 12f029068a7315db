package actorsql

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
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
		pragma cache_size=-256; pragma foreign_keys=on; pragma recursive_triggers=off; pragma trusted_schema=on`
	format = "pragma page_size=4096; pragma auto_vacuum=incremental;"
	// Each write gives back some free pages, or an actor that had reached its quota could never get below it.
	commitWrites = "pragma incremental_vacuum(256); commit"
)

// conn is a connection to one actor's database, which opens on first use. After any error it must be closed.
type conn struct {
	sqlite *sqlite3.Conn
	handle handle
	heap   int // an index of heaps

	guarded bool   // the program's SQL is running
	refused string // why that was stopped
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
	return cmp.Or(err, fts5.Register(c.sqlite), c.sqlite.SetAuthorizer(c.authorize), c.sqlite.Exec(setup))
}

func (c *conn) authorize(action sqlite3.AuthorizerActionCode, first, second, schema, _ string) sqlite3.AuthorizerReturnCode {
	if why := refusal(action, first, second, schema); c.guarded && why != "" {
		c.refused = why
		return sqlite3.AUTH_DENY
	}
	return sqlite3.AUTH_OK
}

// mayDropTable matches all SQL that does, even with a comment between the two words.
var mayDropTable = regexp.MustCompile(`(?i)\bdrop\W*(table|--|/\*)`)

// migrate turns foreign keys off for a migration that drops a table. To rebuild one would otherwise delete the rows that refer to it.
// It spares the others, since the check afterwards reads every row that has a foreign key.
func (c *conn) migrate(f *file, migrations []string) error {
	unchecked := false
	for int(f.migrations) < len(migrations) {
		migration, setup := migrations[f.migrations], "pragma defer_foreign_keys=on"
		if mayDropTable.MatchString(migration) {
			unchecked, setup = true, "pragma foreign_keys=off"
		}
		if err := c.sqlite.Exec(setup); err != nil {
			return err
		}
		f.migrations++
		if _, err := c.transact(migration, nil); err != nil {
			return fmt.Errorf("migration %d: %w", f.migrations, err)
		}
		if err := c.sqlite.Exec("pragma foreign_keys=on"); err != nil {
			return err
		}
		c.wrote, f.migrated = true, true
	}
	if !unchecked {
		return nil
	}
	broken, err := c.transact(`select "table" from pragma_foreign_key_check limit 1`, nil)
	if err == nil && len(broken.Rows) > 0 {
		return fmt.Errorf("the migrations break a foreign key of the table %s", broken.Rows[0][0])
	}
	return err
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

func (c *conn) close() {
	if c != nil && c.sqlite != nil {
		c.detach()
		_ = c.sqlite.Close() // it fails only if a statement is open
	}
}
