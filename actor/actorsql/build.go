package actorsql

// Builds of SQLite round mathematical functions differently, and only TypeScript's matches a blob with LIKE or GLOB.
// So an index that one has filled can miss rows in another. Its twin is sdk/typescript/src/sqlite/build.ts.

import (
	"cmp"
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

const (
	buildPrefix     = "bld"
	typeScriptBuild = buildPrefix + "w"
)

// ownBuild starts each stamp that this host draws. SQLite uses Go's math, which varies with the processor.
var ownBuild = buildPrefix + cmp.Or(map[string]string{"amd64": "x", "arm64": "a"}[runtime.GOARCH], "g")

// fromOtherBuild is false for the stamp of an earlier release, which names no build.
func (s stamp) fromOtherBuild() bool {
	return string(s[:len(buildPrefix)]) == buildPrefix && string(s[:len(ownBuild)]) != ownBuild
}

// These match how EXPLAIN shows a call of a function.
var (
	rounds    = regexp.MustCompile(`^(a?(sin|cos|tan)h?|atan2|exp|ln|log(2|10)?|pow(er)?)\(\d\)$`)
	matches   = regexp.MustCompile(`^(like|glob)\(\d\)$`)
	makesBlob = regexp.MustCompile(`^(unhex|base64|zeroblob|jsonb\w*|ieee754_to_blob)\(-?\d\)$`)
)

const (
	// The list of suspect indexes is a table, so that it changes in one transaction with them, and outlasts the stamp.
	// One that is marked if_blobs is wrong only if it has read a blob.
	createList = `create table if not exists berth_suspect_indexes(name primary key, if_blobs) without rowid`
	findList   = `select 1 from sqlite_schema where name = 'berth_suspect_indexes'`
	readList   = `select name, tbl_name, if_blobs from berth_suspect_indexes join sqlite_schema using (name) where type = 'index'`

	// blobSearch returns a query for a blob in each column that the index ?1 of the table ?2 names, or in all of them if it names a computed one.
	// No statement has the time to read a large table, so in a database of over 16 MiB the query reads 1,000 rows from each end.
	blobSearch = `with
		columns as (
			select c.name, hidden = 2 as computed, instr(lower(substr(sql, instr(sql, '('))), lower(c.name)) or c.name glob '*["''` + "`" + `]*' as named
			from sqlite_schema s, pragma_table_xinfo(?2) c where s.name = ?1 and s.type = 'index'),
		test as (
			select group_concat(format('typeof("%w") = ''blob''', name), ' or ') as test from columns
			where not computed and (named or exists (select 1 from columns where computed and named))),
		ends(sorting) as (values ('') union all select 'order by _rowid_ desc' from pragma_table_list(?2), pragma_page_count where not wr and page_count > 4096)
		select format('select 1 from (select %s as found from main."%w" not indexed %s limit %d) where found limit 1',
			test, ?2, sorting, iif(page_count > 4096, 1000, -1))
		from test, ends, pragma_page_count where test is not null`
)

// suspects rebuilds the indexes that another build may have filled wrongly. It does each just before a statement uses its table,
// so that one which cannot be rebuilt fails no statement about another table, and can be dropped.
type suspects struct {
	db      *sqlite3.Conn
	listed  bool   // the database has a list of them
	locking string // says which one is being rebuilt

	// What the statement that was last prepared does.
	uses, drops []string
	checksAll   bool
}

// query keeps its first error in err, after which it does nothing.
func (s *suspects) query(err *error, sql string, args ...any) [][]any {
	if *err != nil {
		return nil
	}
	var result Result
	result, *err = runScript(s.db, sql, args, new(bool), nil)
	return result.Rows
}

// open is called once for each connection. It reports whether it has written.
func (s *suspects) open(db *sqlite3.Conn, last stamp) (wrote bool, err error) {
	s.db = db
	if last.fromOtherBuild() {
		for _, index := range s.query(&err, `select name, format('explain reindex main."%w"', name) from sqlite_schema where type = 'index'`) {
			program := s.query(&err, index[1].(string))
			patterns := string(last[:len(typeScriptBuild)]) == typeScriptBuild && calls(program, matches)
			if certain := calls(program, rounds) || patterns && computesBlob(program); certain || patterns {
				s.query(&err, createList+"; replace into berth_suspect_indexes values (?, ?)", index[0], !certain)
				wrote = true
			}
		}
	}
	s.listed = len(s.query(&err, findList)) > 0
	return wrote, err
}

func calls(program [][]any, function *regexp.Regexp) bool {
	return slices.ContainsFunc(program, func(instruction []any) bool {
		operand, _ := instruction[5].(string)
		return function.MatchString(operand)
	})
}

func computesBlob(program [][]any) bool {
	const blobAffinity = int64('A')
	return calls(program, makesBlob) || slices.ContainsFunc(program, func(instruction []any) bool {
		return instruction[1] == "Blob" || instruction[1] == "Cast" && instruction[3] == blobAffinity
	})
}

// observe is told each action of a statement, as that is prepared. Those include the actions of its views, triggers and foreign keys.
func (s *suspects) observe(action sqlite3.AuthorizerActionCode, subject string) {
	if !s.listed {
		return
	}
	switch action {
	case sqlite3.AUTH_READ, sqlite3.AUTH_INSERT, sqlite3.AUTH_UPDATE, sqlite3.AUTH_DELETE:
		s.uses = append(s.uses, subject)
	case sqlite3.AUTH_DROP_TABLE:
		s.drops = append(s.drops, subject)
	case sqlite3.AUTH_PRAGMA:
		s.checksAll = s.checksAll || strings.EqualFold(subject, "integrity_check")
	default:
	}
	s.checksAll = s.checksAll || action == sqlite3.AUTH_READ && strings.EqualFold(subject, "pragma_integrity_check")
}

// clear makes the indexes right that the statement which was just prepared may use.
func (s *suspects) clear() (err error) {
	if !s.listed {
		return nil
	}
	uses, drops, all := s.uses, s.drops, s.checksAll
	defer func() { s.uses, s.drops, s.checksAll = nil, nil, false }()
	for _, index := range s.list(&err) {
		name, table, ifBlobs := index[0].(string), index[1].(string), index[2] == int64(1)
		is := func(other string) bool { return strings.EqualFold(other, table) }
		if !all && (!slices.ContainsFunc(uses, is) || slices.ContainsFunc(drops, is)) {
			continue
		}
		s.locking = fmt.Sprintf("the table %s cannot be used until its index %s, which another build of SQLite has filled, is rebuilt or dropped", table, name)
		if !ifBlobs || s.readsBlob(&err, name, table) {
			s.query(&err, `reindex main."`+strings.ReplaceAll(name, `"`, `""`)+`"`)
		}
		if s.query(&err, "delete from berth_suspect_indexes where name = ?", name); err != nil {
			return err
		}
		s.locking = ""
	}
	return err
}

// explain says so if an error came of clear, and not of the program's own statement.
func (s *suspects) explain(err error) error {
	why := s.locking
	if s.locking = ""; why == "" || err == nil {
		return err
	}
	return fmt.Errorf("%s: %w", why, err)
}

func (s *suspects) list(err *error) [][]any {
	if len(s.query(err, findList)) == 0 {
		return nil
	}
	return s.query(err, readList)
}

func (s *suspects) readsBlob(err *error, index, table string) bool {
	return slices.ContainsFunc(s.query(err, blobSearch, index, table), func(search []any) bool { return len(s.query(err, search[0].(string))) > 0 })
}

// tidy drops the list once no index is left on it. It reports whether it has written.
func (s *suspects) tidy() (wrote bool, err error) {
	if !s.listed || len(s.list(&err)) > 0 {
		return false, err
	}
	s.listed = false
	s.query(&err, "drop table if exists berth_suspect_indexes")
	return true, err
}
