package payload

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Twins are names that differ only in case. encoding/json puts both "t" and "T" into a struct's field "t", so a member
// that only another program knows would overwrite one that this program does.

// Decode is [json.Unmarshal], but ignores a member that a struct lacks if the object has its twin too.
func Decode(encoded []byte, into any) error {
	if t := reflect.TypeOf(into); t != nil && traitsOf(t).spellings.mayHaveTwin(encoded) {
		encoded = withoutTwins(t, encoded)
	}
	return json.Unmarshal(encoded, into)
}

func withoutTwins(t reflect.Type, encoded json.RawMessage) json.RawMessage {
	strip := func(encoded json.RawMessage) json.RawMessage {
		return mapParts(t, encoded, withoutTwins, func(object map[string]json.RawMessage) {
			for name := range object {
				if FindField(t, name, object) == nil && FindField(t, name, nil) != nil {
					delete(object, name)
				}
			}
		})
	}
	stripped := strip(encoded)
	if bytes.Equal(stripped, encoded) {
		return encoded
	}
	// A type's own encoding may have twins of which its fields show nothing.
	if own, ok := reflect.TypeAssert[json.Unmarshaler](reflect.New(t)); ok && own.UnmarshalJSON(bytes.Clone(encoded)) == nil {
		if again, err := json.Marshal(own); err != nil || !bytes.Equal(strip(again), again) {
			return encoded
		}
	}
	return stripped
}

// WithTwins adds each field that was omitted for being empty, and whose twin was not.
// A program that has only the omitted one would otherwise take the twin for it.
func WithTwins(t reflect.Type, encoded json.RawMessage) json.RawMessage {
	if !traitsOf(t).hasTwins {
		return encoded
	}
	return mapParts(t, encoded, WithTwins, func(object map[string]json.RawMessage) { addTwins(t, object) })
}

func addTwins(t reflect.Type, object map[string]json.RawMessage) {
	for _, field := range traitsOf(t).sent {
		if object[field.Name] != nil {
			continue
		}
		for name := range object {
			if strings.EqualFold(field.Name, name) {
				object[field.Name], _ = json.Marshal(reflect.New(field.Type).Interface()) // or else null
				break
			}
		}
	}
}

func hasTwins(t reflect.Type) bool {
	sent, _ := fieldsOf(t)
	return slices.ContainsFunc(sent, func(f Field) bool { return sent[indexFolded(sent, f.Name)].Name != f.Name })
}

// mapParts replaces each part of an encoding that its type has a place for, after edit has seen a struct's members.
// It returns the same bytes if nothing has changed, or they do not fit the type.
func mapParts(t reflect.Type, encoded json.RawMessage, replace func(reflect.Type, json.RawMessage) json.RawMessage, edit func(map[string]json.RawMessage)) json.RawMessage {
	var (
		parts    any
		elements []json.RawMessage
		object   map[string]json.RawMessage
		changed  bool
	)
	visit := func(t reflect.Type, part json.RawMessage) json.RawMessage {
		replaced := replace(t, part)
		changed = changed || !bytes.Equal(part, replaced)
		return replaced
	}
	switch kind := t.Kind(); {
	case kind == reflect.Pointer:
		return replace(t.Elem(), encoded)
	case (kind == reflect.Slice || kind == reflect.Array) && json.Unmarshal(encoded, &elements) == nil:
		for i, element := range elements {
			elements[i] = visit(t.Elem(), element)
		}
		parts = elements
	case kind == reflect.Map && json.Unmarshal(encoded, &object) == nil:
		for key, value := range object {
			object[key] = visit(t.Elem(), value)
		}
		parts = object
	case kind == reflect.Struct && json.Unmarshal(encoded, &object) == nil:
		members := len(object)
		edit(object)
		parts, changed = object, len(object) != members
		for name, value := range object {
			if field := FindField(t, name, object); field != nil {
				object[name] = visit(field.Type, value)
			}
		}
	}
	if changed {
		encoded, _ = json.Marshal(parts) // each is JSON already
	}
	return encoded
}

// spellings has the names of all the fields in a type, by their folded form. It is empty where those differ.
type spellings map[string]string

func (s spellings) add(fields []Field) {
	for _, field := range fields {
		folded := string(appendFolded(nil, []byte(field.Name)))
		if other, found := s[folded]; found && other != field.Name {
			s[folded] = ""
		} else {
			s[folded] = field.Name
		}
	}
}

// mayHaveTwin spares most encodings a closer look: each of their names is a field's own, or like none.
func (s spellings) mayHaveTwin(encoded []byte) bool {
	var room [64]byte
	for i := 0; i < len(encoded) && len(s) > 0; i++ {
		if encoded[i] != '"' {
			continue
		}
		start, escapes := i+1, false
		for i++; i < len(encoded) && encoded[i] != '"'; i++ {
			if encoded[i] == '\\' {
				i, escapes = i+1, true
			}
		}
		if isName := i+1 < len(encoded) && (encoded[i+1] == ':' || encoded[i+1] <= ' '); !isName {
			continue
		}
		name := encoded[start:i]
		if own, found := s[string(appendFolded(room[:0], name))]; escapes || found && own != string(name) {
			return true
		}
	}
	return false
}

func appendFolded(to, name []byte) []byte {
	for _, r := range string(name) {
		to = utf8.AppendRune(to, unicode.ToUpper(unicode.ToLower(r)))
	}
	return to
}
