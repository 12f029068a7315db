package payload

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"
)

// drawStruct draws from few names, so that fields often hide each other.
func drawStruct(r *rand.Rand, depth int) reflect.Type {
	tags := []reflect.StructTag{"", "", "", "", `json:"A"`, `json:"a"`, `json:",omitempty"`, `json:"-,"`, `json:"B,omitzero"`, `json:"'"`}
	var fields []reflect.StructField
	for _, name := range r.Perm(5)[:1+r.IntN(3)] {
		field := reflect.StructField{Name: string(rune('A' + name)), Type: reflect.TypeFor[int](), Tag: tags[r.IntN(len(tags))]}
		if depth > 0 && r.IntN(2) == 0 {
			inner, shape := drawStruct(r, depth-1), r.IntN(6)
			field.Type = []reflect.Type{inner, inner, reflect.PointerTo(inner), inner, reflect.SliceOf(inner), reflect.MapOf(reflect.TypeFor[int](), inner)}[shape]
			field.Anonymous = shape < 3
		}
		fields = append(fields, field)
	}
	return reflect.StructOf(fields)
}

func drawValue(r *rand.Rand, t reflect.Type) reflect.Value {
	v := reflect.New(t).Elem()
	if t.Kind() == reflect.Int {
		v.SetInt(r.Int64N(2) * r.Int64N(1000))
		return v
	}
	if t.Kind() == reflect.Struct {
		for i := range t.NumField() {
			v.Field(i).Set(drawValue(r, t.Field(i).Type))
		}
		return v
	}
	switch inner := drawValue(r, t.Elem()); {
	case inner.IsZero():
	case t.Kind() == reflect.Pointer:
		v.Set(inner.Addr())
	case t.Kind() == reflect.Slice:
		v.Set(reflect.Append(v, inner))
	default:
		v.Set(reflect.MakeMap(t))
		v.SetMapIndex(reflect.ValueOf(1), inner)
	}
	return v
}

func TestARandomValueIsRefusedExactlyIfJSONWouldLoseAPart(t *testing.T) {
	for seed := range uint64(1500) {
		r := rand.New(rand.NewPCG(seed, 0))
		sent := drawValue(r, drawStruct(r, 3))
		arrives := func(encoded []byte, decode func([]byte, any) error) bool {
			got := reflect.New(sent.Type())
			return decode(encoded, got.Interface()) == nil && reflect.DeepEqual(got.Elem().Interface(), sent.Interface())
		}
		plain, _ := json.Marshal(sent.Interface())
		encoded, err := Marshal(sent.Interface())
		if err == nil && !arrives(encoded, Unmarshal) || err != nil && arrives(plain, json.Unmarshal) {
			t.Fatalf("seed %d: %#v is sent as %s, %v", seed, sent, plain, err)
		}
	}
}
