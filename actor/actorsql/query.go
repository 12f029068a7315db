package actorsql

import (
	"database/sql"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"

	"berth.dev/berth/actor"
)

// Query is [DB.Exec], but returns each row as a T. A struct takes each column in the field that is tagged `sql:"name"`, or
// else in that of the same name, whatever its case and underscores. Any other T takes the only column.
//
// It fails if a column has no field or two equally good ones, or a value does not fit. NULL fits a pointer, a []byte, an any or a [sql.Scanner].
// The statements have then changed nothing.
func Query[T any](ctx *actor.Context, db *DB, sql string, args ...any) (rows []T, _ error) {
	_, err := db.exec(ctx, sql, args, func(result Result) (err error) {
		rows, err = convertRows[T](result)
		return err
	})
	if err != nil {
		return nil, err
	}
	return rows, nil
}

func convertRows[T any](result Result) ([]T, error) {
	fields, err := fieldsFor(reflect.TypeFor[T](), result.Columns)
	if err != nil {
		return nil, err
	}
	rows := make([]T, len(result.Rows))
	for r, values := range result.Rows {
		for i, value := range values {
			to := reflect.ValueOf(&rows[r]).Elem()
			if fields != nil {
				to, err = to.FieldByIndexErr(fields[i])
			}
			if err == nil {
				err = assign(to, value)
			}
			if err != nil {
				return nil, fmt.Errorf("the column %s: %w", result.Columns[i], err)
			}
		}
	}
	return rows, nil
}

// fieldsFor returns the index of each column's field, or nil if the row itself takes the column.
func fieldsFor(row reflect.Type, columns []string) (indexes [][]int, _ error) {
	if row.Kind() != reflect.Struct || reflect.PointerTo(row).Implements(reflect.TypeFor[sql.Scanner]()) {
		if len(columns) != 1 {
			return nil, fmt.Errorf("a %v takes one column, and there are %d", row, len(columns))
		}
		return nil, nil
	}
	fields := slices.DeleteFunc(reflect.VisibleFields(row), func(f reflect.StructField) bool { return !f.IsExported() })
	for _, column := range columns {
		i := bestField(fields, column)
		if i < 0 {
			return nil, fmt.Errorf("the column %s has no field of its own in %v, or has several", column, row)
		}
		indexes = append(indexes, fields[i].Index)
		fields = slices.Delete(fields, i, i+1)
	}
	return indexes, nil
}

// bestField returns the index of the field that names a column most closely, or -1 unless there is just one.
func bestField(fields []reflect.StructField, column string) int {
	const nameWeight = 1 << 10 // more than any depth of embedding
	best, least := -1, math.MaxInt
	for i, f := range fields {
		distance := len(f.Index)
		switch tag, tagged := f.Tag.Lookup("sql"); {
		case tagged && tag == column:
		case !tagged && f.Name == column:
			distance += nameWeight
		case !tagged && strings.EqualFold(strings.ReplaceAll(f.Name, "_", ""), strings.ReplaceAll(column, "_", "")):
			distance += 2 * nameWeight
		default:
			continue
		}
		if distance < least {
			best, least = i, distance
		} else if distance == least {
			best = -1
		}
	}
	return best
}

func assign(to reflect.Value, value any) error {
	if scanner, ok := reflect.TypeAssert[sql.Scanner](to.Addr()); ok {
		return scanner.Scan(value)
	}
	from, kind := reflect.ValueOf(value), to.Kind()
	integer, isInteger := value.(int64)
	holdsBytes := kind == reflect.Slice && to.Type().Elem().Kind() == reflect.Uint8 // text also converts to a []rune
	switch {
	case value == nil && (kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Interface):
	case value == nil:
		return fmt.Errorf("NULL does not fit a %v: use a pointer", to.Type())
	case kind == reflect.Pointer:
		to.Set(reflect.New(to.Type().Elem()))
		return assign(to.Elem(), value)
	case isInteger && kind == reflect.Bool && (integer == 0 || integer == 1):
		to.SetBool(integer == 1)
	case isInteger && to.CanInt() && !to.OverflowInt(integer):
		to.SetInt(integer)
	case isInteger && to.CanUint() && integer >= 0 && !to.OverflowUint(uint64(integer)):
		to.SetUint(uint64(integer))
	case to.CanFloat() && from.CanConvert(to.Type()) && from.Convert(to.Type()).Convert(from.Type()).Equal(from),
		(kind == from.Kind() || kind == reflect.Interface || holdsBytes) && from.CanConvert(to.Type()):
		to.Set(from.Convert(to.Type()))
	default:
		return fmt.Errorf("its %T does not fit a %v", value, to.Type())
	}
	return nil
}
