package actorsql

// Builds of SQLite round mathematical functions differently, so an index that one has filled with their results misses rows in another.
// Its twin is sdk/typescript/src/sqlite/build.ts.

import (
	"cmp"
	"regexp"
	"runtime"
	"slices"
)

const buildPrefix = "bld"

// ownBuild starts each stamp that this host draws. SQLite uses Go's math, which varies with the processor.
var ownBuild = buildPrefix + cmp.Or(map[string]string{"amd64": "x", "arm64": "a"}[runtime.GOARCH], "g")

// fromOtherBuild is false for the stamp of an earlier release, which names no build.
func (s stamp) fromOtherBuild() bool {
	return string(s[:len(buildPrefix)]) == buildPrefix && string(s[:len(ownBuild)]) != ownBuild
}

// rounds matches how EXPLAIN shows a call of such a function.
var rounds = regexp.MustCompile(`^(a?(sin|cos|tan)h?|atan2|exp|ln|log(2|10)?|pow(er)?)\(\d\)$`)

// rebuildIndexes makes those anew that depend on such a function.
func (c *conn) rebuildIndexes() error {
	indexes, err := c.transact(`select format('reindex main."%w"', name) from sqlite_schema where type = 'index'`, nil)
	if err != nil {
		return err
	}
	for _, index := range indexes.Rows {
		reindex := index[0].(string)
		program, err := c.transact("explain "+reindex, nil)
		if err == nil && slices.ContainsFunc(program.Rows, callsRounding) {
			_, err = c.transact(reindex, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func callsRounding(instruction []any) bool {
	operand, _ := instruction[5].(string)
	return rounds.MatchString(operand)
}
