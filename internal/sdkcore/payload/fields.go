package payload

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
)

// Field is one of a struct's own, or of a struct that it embeds.
type Field struct {
	Name string // in JSON; empty if JSON leaves it out
	Type reflect.Type

	index      []int
	path       string // in Go
	unexported bool
}

// FindField returns the field of a struct that takes a member of an object, or nil.
// A name in another case will do, as for encoding/json, but not if the object also has the field's own.
func FindField(t reflect.Type, name string, object map[string]json.RawMessage) *Field {
	sent := traitsOf(t).sent
	if i := slices.IndexFunc(sent, func(f Field) bool { return f.Name == name }); i >= 0 {
		return &sent[i]
	}
	if i := indexFolded(sent, name); i >= 0 && object[sent[i].Name] == nil {
		return &sent[i]
	}
	return nil
}

func indexFolded(fields []Field, name string) int {
	return slices.IndexFunc(fields, func(f Field) bool { return strings.EqualFold(f.Name, name) })
}

// fieldsOf returns the fields of a struct that JSON sends, and those that it drops though nobody has asked it to.
//
// Which of several fields gets a name is the encoder's to say. So it is given a struct of the same shape, whose fields hold their numbers.
func fieldsOf(t reflect.Type) (sent, dropped []Field) {
	if t.Kind() != reflect.Struct {
		return nil, nil
	}
	if found, ok := probed.Load(t); ok {
		both := found.([2][]Field)
		return both[0], both[1]
	}
	var p prober
	for name, number := range numbersIn(p.standIn(t, Field{}, nil)) {
		p.fields[number].Name = name
	}
	for _, field := range p.fields {
		if field.Name == "" {
			dropped = append(dropped, field)
		} else {
			sent = append(sent, field)
		}
	}
	probed.Store(t, [2][]Field{sent, dropped})
	return sent, dropped
}

var probed sync.Map // by reflect.Type

func numbersIn(standIn reflect.Value) (byName map[string]int) {
	encoded, _ := json.Marshal(standIn.Interface()) // it holds only integers
	_ = json.Unmarshal(encoded, &byName)
	return byName
}

type prober struct{ fields []Field }

// standIn lists a struct's fields, and returns its stand-in. Outer has the structs that embed it.
// Another module's unexported fields count only if they are all that its type has, as an error's are. The program cannot tag them.
func (p *prober) standIn(t reflect.Type, at Field, outer []reflect.Type) reflect.Value {
	// The encoder treats a type that is embedded twice in a way of its own, so two types must not get one stand-in.
	shape := []reflect.StructField{{Name: "Berth_type", Type: reflect.TypeFor[int](), Tag: reflect.StructTag(fmt.Sprintf(`json:"-" of:"%p"`, t))}}
	values, outer := []reflect.Value{reflect.ValueOf(0)}, append(outer, t)
	var foreign []Field
	for f := range t.Fields() {
		field := Field{Type: f.Type, index: slices.Concat(at.index, f.Index), path: strings.TrimPrefix(at.path+"."+f.Name, ".")}
		inner, value := f.Type, reflect.ValueOf(len(p.fields))
		if inner.Kind() == reflect.Pointer {
			inner = inner.Elem()
		}
		name, _, _ := strings.Cut(f.Tag.Get("json"), ",")
		embeds := f.Anonymous && inner.Kind() == reflect.Struct
		switch field.unexported = !f.IsExported() && !embeds; {
		case f.Tag.Get("json") == "-" || f.Name == "_" || field.unexported && (f.Type.Size() == 0 || isGenerated(t)):
			continue
		case field.unexported && IsOwnPackage(f.PkgPath):
			p.fields = append(p.fields, field)
			continue
		case field.unexported:
			foreign = append(foreign, field)
			continue
		case !embeds || isName(name):
			p.fields = append(p.fields, field)
		case slices.Contains(outer, inner):
			p.fields = append(p.fields, field) // the outer struct hides all of its fields
			continue
		default:
			value = p.standIn(inner, field, outer)
		}
		if !f.IsExported() {
			f.Name = "Berth_" + f.Name
		}
		shape = append(shape, reflect.StructField{Name: f.Name, Type: value.Type(), Tag: tagOf(name), Anonymous: value.Kind() == reflect.Struct})
		values = append(values, value)
	}
	if len(shape) == 1 {
		p.fields = append(p.fields, foreign...)
	}
	standIn := reflect.New(reflect.StructOf(shape)).Elem()
	for i, value := range values {
		standIn.Field(i).Set(value)
	}
	return standIn
}

func tagOf(name string) reflect.StructTag { return reflect.StructTag(fmt.Sprintf("json:%q", name+",")) }

// isName reports whether the encoder heeds a name in a tag.
func isName(name string) bool {
	tagged := reflect.StructOf([]reflect.StructField{{Name: "A", Type: reflect.TypeFor[int](), Tag: tagOf(name)}})
	_, heeded := numbersIn(reflect.Zero(tagged))[name]
	return heeded
}

// in returns the field's value, which is not valid if it is behind an embedded pointer that is nil.
func (f Field) in(v reflect.Value) reflect.Value {
	value, _ := v.FieldByIndexErr(f.index)
	return value
}

// isGenerated reports whether a struct is a message of Protocol Buffers. Its unexported fields fill as it is used, and cannot be tagged.
func isGenerated(t reflect.Type) bool {
	_, found := reflect.PointerTo(t).MethodByName("ProtoReflect")
	return found
}

// embeddedEncoder returns the index of a field from which a struct with other fields may have its encoding, or -1.
func embeddedEncoder(t reflect.Type) int {
	for i := 0; t.Kind() == reflect.Struct && t.NumField() > 1 && i < t.NumField(); i++ {
		if f := t.Field(i); f.Anonymous && (encodesItself(f.Type) || encodesItself(reflect.PointerTo(f.Type))) {
			return i
		}
	}
	return -1
}
