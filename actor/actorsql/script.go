package actorsql

import (
	"database/sql/driver"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/ncruces/go-sqlite3"
)

// maxResult bounds a statement's rows, in bytes, with valueOverhead more for each value.
const maxResult, valueOverhead = 32 << 20, 32

// changesRows matches the start of an INSERT, UPDATE or DELETE. After any other statement, SQLite's count of changes
// is that of an earlier one, or of a write that full-text search has made to its own tables.
var changesRows = startingWith(`insert|replace|update|delete|with`)

// deletes matches the statements that can free space.
var deletes = startingWith(`delete|drop|pragma\s+incremental_vacuum|with\b.*\)\s*delete\s+from\b`)

// startingWith matches a statement by what follows any comments.
func startingWith(words string) *regexp.Regexp {
	return regexp.MustCompile(`(?is)^([\s\v;\x{feff}]|--[^\n]*\n|/\*([^*]|\*+[^*/])*\*+/)*(` + words + `)`)
}

// runScript runs each statement to its end. It sets adds if one does more than read and delete.
// It calls prepared, unless that is nil, just before it runs each.
func runScript(db *sqlite3.Conn, sql string, args []any, adds *bool, prepared func() error) (result Result, _ error) {
	given := len(args)
	result.Rows = [][]any{}
	for sql != "" {
		stmt, rest, err := prepareFirst(db, sql)
		if err != nil {
			return result, err
		}
		text := sql[:len(sql)-len(rest)]
		if sql = rest; stmt == nil {
			continue
		}
		*adds = *adds || !stmt.ReadOnly() && !deletes.MatchString(text)
		count, counts := stmt.BindCount(), !stmt.ReadOnly() && changesRows.MatchString(text)
		if count > len(args) {
			err = fmt.Errorf("the SQL has more parameters than its %d arguments", given)
		} else if prepared != nil {
			err = prepared()
		}
		if err != nil {
			_ = stmt.Close() // it has not run
			return result, err
		}
		if result.Columns, result.Rows, err = runStatement(stmt, args[:count]); err != nil {
			return result, err
		}
		if args = args[count:]; counts {
			result.Changes += db.Changes()
		}
	}
	if len(args) > 0 {
		return result, fmt.Errorf("the SQL has fewer parameters than its %d arguments", given)
	}
	result.LastInsertRowID = db.LastInsertRowID()
	return result, nil
}

// prepareFirst gives SQLite only the start of a long script, since each Prepare copies all that it is given.
// A statement is whole if SQLite has stopped before the end of that.
func prepareFirst(db *sqlite3.Conn, sql string) (_ *sqlite3.Stmt, rest string, _ error) {
	for size := 1 << 10; size < len(sql); size *= 4 {
		end := strings.LastIndexByte(sql[:size], ';') + 1
		stmt, tail, err := db.Prepare(sql[:end] + ";")
		if err == nil && tail != "" && len(tail) <= end {
			return stmt, sql[end+1-len(tail):], nil
		}
		_ = stmt.Close() // it has not run
	}
	return db.Prepare(sql)
}

func runStatement(stmt *sqlite3.Stmt, args []any) (columns []string, rows [][]any, _ error) {
	defer stmt.Close()
	for i, arg := range args {
		if err := bind(stmt, i+1, arg); err != nil {
			return nil, nil, fmt.Errorf("parameter %d: %w", i+1, err)
		}
	}
	rows = [][]any{}
	for size := 0; stmt.Step(); {
		row := make([]any, stmt.ColumnCount())
		for i := range row {
			value, bytes := column(stmt, i)
			if row[i], size = value, size+bytes+valueOverhead; size > maxResult {
				return nil, nil, fmt.Errorf("the rows take over %d bytes: ask for fewer, with LIMIT", maxResult)
			}
		}
		rows = append(rows, row)
	}
	for i := range stmt.ColumnCount() {
		columns = append(columns, stmt.ColumnName(i))
	}
	return columns, rows, stmt.Err()
}

func column(stmt *sqlite3.Stmt, i int) (value any, bytes int) {
	switch stmt.ColumnType(i) {
	case sqlite3.INTEGER:
		return stmt.ColumnInt64(i), 0
	case sqlite3.FLOAT:
		return stmt.ColumnFloat(i), 0
	case sqlite3.TEXT:
		text := stmt.ColumnText(i)
		return text, len(text)
	case sqlite3.BLOB:
		blob := stmt.ColumnBlob(i, []byte{})
		return blob, len(blob)
	default:
		return nil, 0
	}
}

func bind(stmt *sqlite3.Stmt, i int, arg any) error {
	// SQLite takes $2 for a name, and numbers names as it meets them.
	if name := stmt.BindName(i); name != "" {
		if number, err := strconv.Atoi(name[1:]); err == nil && number != i {
			return fmt.Errorf("%s would take argument %d: write ?%d", name, i, number)
		}
	}
	value, err := driver.DefaultParameterConverter.ConvertValue(arg)
	if err != nil {
		return err
	}
	switch v := value.(type) {
	case nil:
		return stmt.BindNull(i)
	case bool:
		return stmt.BindBool(i, v)
	case int64:
		return stmt.BindInt64(i, v)
	case float64:
		if math.IsNaN(v) {
			return errors.New("NaN would be stored as NULL")
		}
		return stmt.BindFloat(i, v)
	case string:
		if !utf8.ValidString(v) {
			return errors.New("text must be UTF-8: pass other bytes as a []byte")
		}
		return stmt.BindText(i, v)
	case []byte:
		if v == nil {
			return stmt.BindNull(i)
		}
		return stmt.BindBlob(i, v)
	}
	return fmt.Errorf("SQLite has no type for a %T: pass a number or text", value)
}
