package actorsql

import (
	"fmt"
	"regexp"
)

// mayDropTable matches all SQL that does, even with a comment between the two words, and some that does not.
var mayDropTable = regexp.MustCompile(`(?i)\bdrop\W*(table|--|/\*)`)

// migrate turns foreign keys off for a migration that drops a table. To rebuild one would otherwise delete the rows that refer to it.
// It spares the others, since the check afterwards reads every row that has a foreign key.
func (c *conn) migrate(f *file, migrations []string) error {
	unchecked := false
	for int(f.migrations) < len(migrations) {
		f.migrations++
		if err := c.runMigration(migrations[f.migrations-1]); err != nil {
			return fmt.Errorf("migration %d: %w", f.migrations, err)
		}
		c.wrote, f.migrated, unchecked = true, true, unchecked || c.dropped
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

// runMigration first tries one that may drop a table without foreign keys. If SQLite then drops none, that run is undone.
func (c *conn) runMigration(sql string) error {
	var firstErr error
	if c.dropped = false; mayDropTable.MatchString(sql) {
		if err := c.sqlite.Exec("pragma foreign_keys=off"); err != nil {
			return err
		}
		end := "rollback"
		switch _, firstErr = c.begin(sql, nil); {
		case c.dropped && firstErr != nil:
			return firstErr
		case c.dropped:
			end = commitWrites
		case c.sqlite.GetAutocommit(): // its error has undone it already
			end = ""
		}
		if err := c.sqlite.Exec(end + "; pragma foreign_keys=on"); err != nil || c.dropped {
			return err
		}
	}
	if err := c.sqlite.Exec("pragma defer_foreign_keys=on"); err != nil {
		return err
	}
	_, err := c.transact(sql, nil)
	if c.dropped && firstErr != nil { // the first run failed before it got that far
		return firstErr
	}
	return err
}
