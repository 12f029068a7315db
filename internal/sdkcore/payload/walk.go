package payload

import (
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"unicode/utf8"
)

// traits say which values of a type need a closer look. Most types have none, and their values are never walked.
type traits struct {
	hasAny             bool // it has an interface, which may be given a float64
	mayDrop            bool // it has a field that JSON leaves out, or an interface, which may hold one
	hasArray, hasTwins bool
	spellings          spellings

	// encoding/json calls a method of a pointer only for a value that has an address, so it sends a big.Int in a map as {}.
	encodesItself, pointerEncodes bool
	// Of a struct:
	sent, dropped []Field
	encoder       int // see embeddedEncoder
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
		return t.Kind() == reflect.Interface || len(dropped) > 0 || embeddedEncoder(t) >= 0
	})
	own.hasArray = reaches(t, true, map[reflect.Type]bool{}, func(t reflect.Type) bool { return t.Kind() == reflect.Array && !decodesItself(t) })
	own.hasTwins = reaches(t, true, map[reflect.Type]bool{}, hasTwins)
	own.encoder, own.spellings = embeddedEncoder(t), spellings{}
	reaches(t, true, map[reflect.Type]bool{}, func(t reflect.Type) bool {
		sent, _ := fieldsOf(t)
		own.spellings.add(sent)
		return false
	})
	known.Store(t, own)
	return own
}

// reaches reports whether a type, or any that JSON finds in it, is a wanted one.
func reaches(t reflect.Type, intoEncodings bool, seen map[reflect.Type]bool, wanted func(reflect.Type) bool) bool {
	if seen[t] || !intoEncodings && encodesItself(t) && embeddedEncoder(t) < 0 {
		return false
	}
	if seen[t] = true; wanted(t) {
		return true
	}
	if kind := t.Kind(); kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Array || kind == reflect.Map {
		return reaches(t.Elem(), intoEncodings, seen, wanted)
	}
	sent, _ := fieldsOf(t)
	for _, field := range sent {
		if reaches(field.Type, intoEncodings, seen, wanted) {
			return true
		}
	}
	return false
}

func encodesItself(t reflect.Type) bool {
	return t.Kind() != reflect.Interface && (t.Implements(reflect.TypeFor[json.Marshaler]()) || t.Implements(reflect.TypeFor[encoding.TextMarshaler]()))
}

func decodesItself(t reflect.Type) bool {
	pointer := reflect.PointerTo(t)
	return pointer.Implements(reflect.TypeFor[json.Unmarshaler]()) || pointer.Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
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
		for _, field := range traitsOf(v.Type()).sent {
			if flaw := w.find(field.in(v), depth+1); flaw != "" {
				return "." + field.path + flaw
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
			return besideEncoder(v, own.encoder), false
		}
		if v.Kind() == reflect.String {
			return " is a string that is not UTF-8, which JSON would alter: send it as a []byte", false
		}
		flaw = own.droppedFrom(v)
		return flaw, flaw == ""
	}}
	return w.find(v, 0)
}

func (own *traits) droppedFrom(v reflect.Value) (flaw string) {
	for _, field := range own.dropped {
		switch value := field.in(v); {
		case own.pointerEncodes:
			return fmt.Sprintf(" is a %s, whose encoding JSON uses only through a pointer: send a *%[1]s", v.Type())
		case !value.IsValid() || value.IsZero():
		case field.unexported:
			return fmt.Sprintf(" is a %s, whose field %s is not exported, so JSON would leave it out: "+
				"export it, tag it `json:\"-\"`, or send another type", v.Type(), field.path)
		default:
			return fmt.Sprintf(" is a %s, whose field %s shares its name with another, so JSON would leave it out: "+
				"give it or the struct that it is in a name of its own, or clear it", v.Type(), field.path)
		}
	}
	return ""
}

// besideEncoder looks for a value that is lost because its struct embeds a type such as time.Time, and is encoded as that alone.
func besideEncoder(v reflect.Value, encoder int) (flaw string) {
	for i := 0; encoder >= 0 && v.CanInterface() && i < v.NumField(); i++ {
		field := v.Type().Field(i)
		if i == encoder || !field.IsExported() || field.Tag.Get("json") == "-" || v.Field(i).IsZero() || !promotesEncoding(v.Type()) {
			continue
		}
		return fmt.Sprintf(" is a %s, which has the encoding of the %s that it embeds, so JSON would leave out its field %s: "+
			"make that a named field", v.Type(), v.Type().Field(encoder).Name, field.Name)
	}
	return ""
}

// promotesEncoding reports whether a struct declares no encoding itself. The compiler then writes every such method that it has.
func promotesEncoding(t reflect.Type) bool {
	for _, receiver := range []reflect.Type{t, reflect.PointerTo(t)} {
		asJSON, _ := receiver.MethodByName("MarshalJSON")
		asText, _ := receiver.MethodByName("MarshalText")
		decoder, _ := receiver.MethodByName("UnmarshalJSON") // which may set the other fields
		for _, method := range []reflect.Value{asJSON.Func, asText.Func, decoder.Func} {
			if !method.IsValid() {
				continue
			}
			if file, _ := runtime.FuncForPC(method.Pointer()).FileLine(method.Pointer()); file != "<autogenerated>" {
				return false
			}
		}
	}
	return true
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
