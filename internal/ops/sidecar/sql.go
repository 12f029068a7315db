package sidecar

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/ncruces/go-sqlite3"
)

// A value of SQL is one part. Its first byte says which type the rest has, and NULL is empty.
const (
	sqlInteger, sqlFloat, sqlText, sqlBlob = 'i', 'f', 't', 'b'

	sqlNumberSize = 1 + 8
)

// execute takes the statements and their arguments as parts, and returns the values of all rows in turn.
func (t *turn) execute(r *request) (value any, parts [][]byte, _ error) {
	var args []any
	for i := 1; i < len(r.parts); i++ {
		arg, err := decodeSQL(r.parts[i])
		if err != nil {
			return nil, nil, err
		}
		args = append(args, arg)
	}
	result, err := t.database.Exec(t.ctx, string(r.part(0)), args...)
	for _, row := range result.Rows {
		for _, value := range row {
			parts = append(parts, encodeSQL(value))
		}
	}
	return object{"columns": result.Columns, "changes": result.Changes, "last_row_id": result.LastInsertRowID}, parts, t.sqlProblem(err)
}

func (t *turn) sqlProblem(err error) error {
	switch {
	case err == nil:
		return nil
	case t.ctx.Err() != nil:
		return errOver
	case errors.Is(err, sqlite3.CONSTRAINT):
		return &problem{Code: "sql_constraint", Detail: err.Error()}
	}
	return &problem{Code: "sql", Detail: err.Error()}
}

func decodeSQL(part []byte) (any, error) {
	switch {
	case len(part) == 0:
		return nil, nil
	case part[0] == sqlInteger && len(part) == sqlNumberSize:
		return int64(binary.BigEndian.Uint64(part[1:])), nil
	case part[0] == sqlFloat && len(part) == sqlNumberSize:
		return math.Float64frombits(binary.BigEndian.Uint64(part[1:])), nil
	case part[0] == sqlText:
		return string(part[1:]), nil
	case part[0] == sqlBlob:
		return part[1:], nil
	}
	return nil, errGarbled
}

func encodeSQL(value any) []byte {
	switch value := value.(type) {
	case int64:
		return binary.BigEndian.AppendUint64([]byte{sqlInteger}, uint64(value))
	case float64:
		return binary.BigEndian.AppendUint64([]byte{sqlFloat}, math.Float64bits(value))
	case string:
		return append([]byte{sqlText}, value...)
	case []byte:
		return append([]byte{sqlBlob}, value...)
	}
	return nil
}
