package payload

import (
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"runtime/debug"
	"strings"
	"sync"
	"unicode/utf8"
)

// traits say which values of a type need a closer look. Most types have none, and their values are never walked.
type traits struct {
	hasAny  bool // it has an interface, which may be given a float64
	mayDrop bool // it has a field that JSON leaves out, or an interface, which may hold one

	// encoding/json calls a method of a pointer only for a value that has an address, so it sends a big.Int in a map as {}.
	encodesItself, pointerEncodes bool
	// Of a struct:
	sent, dropped []int
}

var known sync.Map // by reflect.Type

func traitsOf(t reflect.Type) *traits {
	if found, ok := known.Load(t); ok {
		return found.(*traits)
	}
	own := &traits{encodesItself: encodesItself(t), pointerEncodes: encodesItself(reflect.PointerTo(t))}
	own.sent, own.dropped = fieldsOf(t)
	own.hasAny = reaches(t, true, map[reflect.Type]bool{}, func(t reflect.Type) bool { return t.Kind() == reflect.Interface })
	own.mayDrop = reaches(t, false, map[reflect.Type]bool{}, func(t reflect.Type) bool {
		_, dropped := fieldsOf(t)
		return t.Kind() == reflect.Interface || len(dropped) > 0
	})
	known.Store(t, own)
	return own
}

// reaches reports whether a type, or any that JSON finds in it, is a wanted one.
func reaches(t reflect.Type, intoEncodings bool, seen map[reflect.Type]bool, wanted func(reflect.Type) bool) bool {
	if seen[t] || !intoEncodings && encodesItself(t) {
		return false
	}
	if seen[t] = true; wanted(t) {
		return true
	}
	if kind := t.Kind(); kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Array || kind == reflect.Map {
		return reaches(t.Elem(), intoEncodings, seen, wanted)
	}
	sent, _ := fieldsOf(t)
	for _, i := range sent {
		if reaches(t.Field(i).Type, intoEncodings, seen, wanted) {
			return true
		}
	}
	return false
}

func encodesItself(t reflect.Type) bool {
	return t.Kind() != reflect.Interface && (t.Implements(reflect.TypeFor[json.Marshaler]()) || t.Implements(reflect.TypeFor[encoding.TextMarshaler]()))
}

// fieldsOf returns the fields of a struct that JSON sends, and those that it drops though nobody has asked it to.
// Another module's unexported fields count only if they are all that its type has, as an error's are. The program cannot tag them.
func fieldsOf(t reflect.Type) (sent, dropped []int) {
	if t.Kind() != reflect.Struct {
		return nil, nil
	}
	var foreign []int
	for i := range t.NumField() {
		field := t.Field(i)
		embedded := field.Type
		if embedded.Kind() == reflect.Pointer {
			embedded = embedded.Elem()
		}
		switch {
		case field.Tag.Get("json") == "-" || field.Name == "_" || field.Type.Size() == 0:
		case field.IsExported() || field.Anonymous && embedded.Kind() == reflect.Struct:
			sent = append(sent, i)
		case IsOwnPackage(field.PkgPath) && !isGenerated(t):
			dropped = append(dropped, i)
		default:
			foreign = append(foreign, i)
		}
	}
	if len(sent) == 0 && !isGenerated(t) {
		dropped = append(dropped, foreign...)
	}
	return sent, dropped
}

// isGenerated reports whether a struct is a message of Protocol Buffers. Its unexported fields fill as it is used, and cannot be tagged.
func isGenerated(t reflect.Type) bool {
	_, found := reflect.PointerTo(t).MethodByName("ProtoReflect")
	return found
}

var mainModule = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Path
	}
	return ""
})

// IsOwnPackage reports whether a package is of the program's own module, so that the program can change its types.
func IsOwnPackage(path string) bool {
	path = strings.TrimSuffix(path, "_test")
	return path == "main" || strings.HasPrefix(path+"/", mainModule()+"/")
}

// walker looks for a flaw in each part of a value that JSON knows of.
type walker struct {
	// check returns what is wrong with one part, and whether to look inside it.
	check func(reflect.Value) (flaw string, enter bool)
	seen  map[reference]bool // only from maxTreeDepth on, since a type's own decoder may have made a cycle
}

type reference struct {
	to     reflect.Type
	at     uintptr
	length int
}

const maxTreeDepth = 32

// find returns a path followed by a flaw, or nothing. The path costs nothing until then.
func (w *walker) find(v reflect.Value, depth int) string {
	if !v.IsValid() {
		return ""
	}
	if flaw, enter := w.check(v); !enter || depth >= maxTreeDepth && w.repeats(v) {
		return flaw
	}
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		return w.find(v.Elem(), depth+1)
	case reflect.Slice, reflect.Array:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() > reflect.Complex128; i++ { // the kinds up to that are numbers
			if flaw := w.find(v.Index(i), depth+1); flaw != "" {
				return fmt.Sprintf("[%d]%s", i, flaw)
			}
		}
	case reflect.Map:
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		for entries := v.MapRange(); entries.Next(); {
			key.SetIterKey(entries)
			if flaw, _ := w.check(key); flaw != "" {
				return " has a key that" + flaw
			}
			if value.Kind() == reflect.Interface {
				value.SetIterValue(entries) // which spares a copy
			} else {
				value = entries.Value() // which has no address, as for JSON
			}
			if flaw := w.find(value, depth+1); flaw != "" {
				return "[…]" + flaw // a key may be private
			}
		}
	case reflect.Struct:
		for _, i := range traitsOf(v.Type()).sent {
			if flaw := w.find(v.Field(i), depth+1); flaw != "" {
				return "." + v.Type().Field(i).Name + flaw
			}
		}
	}
	return ""
}

func (w *walker) repeats(v reflect.Value) bool {
	at := reference{to: v.Type()}
	switch v.Kind() {
	case reflect.Slice:
		at.at, at.length = v.Pointer(), v.Len()
	case reflect.Pointer, reflect.Map:
		at.at = v.Pointer()
	default:
		return false
	}
	if w.seen == nil {
		w.seen = map[reference]bool{}
	}
	repeated := w.seen[at]
	w.seen[at] = true
	return repeated
}

// findLoss says where and how encoding a value loses a part of it. What a type's own encoding sends is that type's affair.
func findLoss(v reflect.Value) string {
	w := walker{check: func(v reflect.Value) (flaw string, enter bool) {
		switch kind := v.Kind(); {
		case kind <= reflect.Complex128:
			return "", false
		case kind == reflect.Interface || kind == reflect.Pointer:
			return "", true
		case kind == reflect.String && utf8.ValidString(v.String()):
			return "", false
		}
		own := traitsOf(v.Type())
		if own.encodesItself || own.pointerEncodes && v.CanAddr() {
			return "", false
		}
		if v.Kind() == reflect.String {
			return " is a string that is not UTF-8, which JSON would alter: send it as a []byte", false
		}
		for _, i := range own.dropped {
			if own.pointerEncodes {
				return fmt.Sprintf(" is a %s, whose encoding JSON uses only through a pointer: send a *%[1]s", v.Type()), false
			}
			if !v.Field(i).IsZero() {
				return fmt.Sprintf(" is a %s, whose field %s is not exported, so JSON would leave it out: "+
					"export it, tag it `json:\"-\"`, or send another type", v.Type(), v.Type().Field(i).Name), false
			}
		}
		return "", true
	}}
	return w.find(v, 0)
}

// findRounded returns the path of an interface that holds one of these numbers.
func findRounded(v reflect.Value, rounded map[float64]bool) (path string, found bool) {
	const mark = "\x00"
	w := walker{check: func(v reflect.Value) (flaw string, enter bool) {
		if v.Kind() == reflect.Interface && v.Elem().Kind() == reflect.Float64 && rounded[v.Elem().Float()] {
			return mark, false
		}
		return "", true
	}}
	return strings.CutSuffix(w.find(v, 0), mark)
}
