package actor

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
)

// drawVersions draws a type as a newer program has it, and as an older one does: with fewer fields, shorter arrays and narrower floats.
func drawVersions(r *rand.Rand, depth int) (newer, older reflect.Type) {
	if depth == 0 {
		if r.IntN(4) == 0 {
			return reflect.TypeFor[float64](), reflect.TypeFor[float32]()
		}
		return reflect.TypeFor[int](), reflect.TypeFor[int]()
	}
	shape := r.IntN(8)
	if shape > 3 {
		return drawStructVersions(r, depth)
	}
	newer, older = drawVersions(r, depth-1)
	switch key := reflect.TypeFor[string](); shape {
	case 0:
		return reflect.SliceOf(newer), reflect.SliceOf(older)
	case 1:
		return reflect.MapOf(key, reflect.PointerTo(newer)), reflect.MapOf(key, reflect.PointerTo(older))
	default:
		return reflect.ArrayOf(2+r.IntN(2), newer), reflect.ArrayOf(2, older)
	}
}

func drawStructVersions(r *rand.Rand, depth int) (newer, older reflect.Type) {
	var newFields, oldFields []reflect.StructField
	for i, name := range r.Perm(4)[:1+r.IntN(3)] {
		tag := fmt.Sprintf(`json:"%c%s"`, "aAbB"[name], []string{"", ",omitzero", ",omitempty"}[r.IntN(3)])
		newType, oldType := drawVersions(r, r.IntN(depth))
		field := reflect.StructField{Name: fmt.Sprint("F", i), Type: newType, Tag: reflect.StructTag(tag)}
		newFields = append(newFields, field)
		if field.Type = oldType; i == 0 || r.IntN(2) == 0 {
			oldFields = append(oldFields, field)
		}
	}
	return reflect.StructOf(newFields), reflect.StructOf(oldFields)
}

func fillRandomly(r *rand.Rand, v reflect.Value) {
	switch v.Kind() {
	case reflect.Int:
		v.SetInt(r.Int64N(2) * r.Int64N(1<<40))
	case reflect.Float64:
		v.SetFloat(float64(r.IntN(2)) * r.Float64())
	case reflect.Struct:
		for _, field := range v.Fields() {
			fillRandomly(r, field)
		}
	case reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		value := reflect.New(v.Type().Elem().Elem())
		fillRandomly(r, value.Elem())
		v.SetMapIndex(reflect.ValueOf("k"), value)
	default:
		if v.Kind() == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		}
		for i := range v.Len() {
			fillRandomly(r, v.Index(i))
		}
	}
}

// pairNumbers returns each number of the older program's state, with the same of the newer one's.
func pairNumbers(older, newer reflect.Value) (pairs [][2]reflect.Value) {
	switch older.Kind() {
	case reflect.Struct:
		for field, value := range older.Fields() {
			pairs = append(pairs, pairNumbers(value, newer.FieldByName(field.Name))...)
		}
	case reflect.Map:
		for key, value := range older.Seq2() {
			pairs = append(pairs, pairNumbers(value.Elem(), newer.MapIndex(key).Elem())...)
		}
	case reflect.Slice, reflect.Array:
		for i := range older.Len() {
			pairs = append(pairs, pairNumbers(older.Index(i), newer.Index(i))...)
		}
	default:
		pairs = append(pairs, [2]reflect.Value{older, newer})
	}
	return pairs
}

func TestARollbackOfARandomTypeLosesNothingOrIsRefused(t *testing.T) {
	const seeds = 5000
	refused := 0
	for seed := range uint64(seeds) {
		r := rand.New(rand.NewPCG(seed, 0))
		newType, oldType := drawVersions(r, 4)
		newer, older, found := reflect.New(newType), reflect.New(oldType), reflect.New(newType)
		fillRandomly(r, newer.Elem())
		saved, err := withTwins(newType, marshalOr(newer.Interface(), nil))
		if err == nil {
			err = decodeState(saved, older.Interface())
		}
		if err != nil {
			t.Fatalf("seed %d: a %v cannot read %s: %v", seed, oldType, saved, err)
		}
		pairs := pairNumbers(older.Elem(), newer.Elem())
		for _, pair := range pairs {
			if !pair[0].Equal(pair[1].Convert(pair[0].Type())) {
				t.Fatalf("seed %d: a %v reads %v for %v in %s", seed, oldType, pair[0], pair[1], saved)
			}
		}
		before, _ := json.Marshal(older.Interface())
		number := reflect.ValueOf(r.IntN(2) * 7)
		for _, v := range pairs[r.IntN(len(pairs))] {
			v.Set(number.Convert(v.Type()))
		}
		merged := keepUnknown(oldType, saved, before, marshalOr(older.Interface(), nil))
		if err := checkUnknown(oldType, saved, before, merged); err != nil {
			if refused++; newType == oldType {
				t.Fatalf("seed %d: a %v cannot change its own %s: %v", seed, oldType, saved, err)
			}
		} else if err := decodeState(merged, found.Interface()); err != nil || !reflect.DeepEqual(found.Interface(), newer.Interface()) {
			t.Fatalf("seed %d: a %v turned\n%s into\n%s, %v; want\n%s", seed, oldType, saved, merged, err, marshalOr(newer.Interface(), nil))
		} else if again := reflect.New(oldType); decodeState(merged, again.Interface()) != nil || !reflect.DeepEqual(again.Interface(), older.Interface()) {
			t.Fatalf("seed %d: a %v turned\n%s into\n%s, which it reads otherwise", seed, oldType, saved, merged)
		}
	}
	if refused > seeds/2 {
		t.Errorf("%d of %d changes were refused", refused, seeds)
	}
}
