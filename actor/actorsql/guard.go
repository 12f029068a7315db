package actorsql

import (
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

var allowedPragmas = strings.Fields(`data_version defer_foreign_keys foreign_key_check foreign_key_list freelist_count
	incremental_vacuum index_info index_list index_xinfo integrity_check optimize page_count page_size quick_check
	table_info table_list table_xinfo user_version`)

// refusal says why a program's SQL may not do something, if it may not. It must not reach outside its database, and must keep
// nothing in its connection, which can be replaced between any two statements. Its twin is sdk/typescript/src/sqlite/guard.ts.
func refusal(action sqlite3.AuthorizerActionCode, first, second, schema string) string {
	switch action {
	case sqlite3.AUTH_TRANSACTION, sqlite3.AUTH_SAVEPOINT:
		return "transactions and savepoints are not allowed: each handler is one transaction already"
	case sqlite3.AUTH_ATTACH, sqlite3.AUTH_DETACH:
		return "ATTACH and DETACH are not allowed: an actor has one database"
	case sqlite3.AUTH_INSERT:
		if schema == "temp" {
			return "temporary tables, views and triggers are not allowed"
		}
	case sqlite3.AUTH_PRAGMA:
		if name := strings.ToLower(first); !slices.Contains(allowedPragmas, name) {
			return "the pragma " + name + " is not allowed"
		}
		if schema == "temp" {
			return "pragmas on the temporary database are not allowed"
		}
	case sqlite3.AUTH_CREATE_VTABLE:
		if module := strings.ToLower(second); module != "fts5" && module != "fts5vocab" {
			return "virtual tables other than fts5 and fts5vocab are not allowed"
		}
	case sqlite3.AUTH_FUNCTION:
		if second == "changes" || second == "total_changes" {
			return second + "() is not allowed: each statement's result has its changes"
		}
	default:
	}
	return ""
}
