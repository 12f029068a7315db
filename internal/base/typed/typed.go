// Package typed reads the files that people type, and that editors and shells save in their own ways.
package typed

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadFile returns a file's text as UTF-8. Windows' tools begin theirs with a byte order mark, and may use UTF-16.
func ReadFile(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err == nil {
		text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	}
	return text, err
}

// DecodeJSON refuses a field that is unknown or given twice, and words its errors for someone who is looking at the text.
func DecodeJSON(text []byte, into any) error {
	// encoding/json would take the last of two fields with one name, so that a second "faults": [] would drop every fault.
	syntax := jsontext.NewDecoder(bytes.NewReader(text))
	_, err := syntax.ReadValue()
	if err == nil {
		err = repeatedInAnotherCase(text, into)
	}
	switch mistake, located := errors.AsType[*jsontext.SyntacticError](err); {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("the JSON ends too soon")
	case errors.Is(err, jsontext.ErrDuplicateName):
		return fmt.Errorf("line %d: %q is given twice", lineAt(text, mistake.ByteOffset), mistake.JSONPointer.LastToken())
	case located:
		return fmt.Errorf("line %d: %w", lineAt(text, mistake.ByteOffset), mistake.Err)
	case err != nil:
		return err
	case len(bytes.TrimSpace(text[syntax.InputOffset():])) > 0:
		return fmt.Errorf("line %d: the text goes on after its closing brace", lineAt(text, syntax.InputOffset()))
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(into)
	switch mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); {
	case ok && mismatch.Field == "":
		return fmt.Errorf("got a JSON %s: want an object", mismatch.Value)
	case ok:
		return fmt.Errorf("%s cannot be a JSON %s", mismatch.Field, mismatch.Value)
	case err != nil:
		return errors.New(strings.TrimPrefix(err.Error(), "json: "))
	}
	return nil
}

// repeatedInAnotherCase finds two names that encoding/json would take for one field. Only a decoder can tell those from a map's keys.
func repeatedInAnotherCase(text []byte, into any) error {
	scratch := reflect.New(reflect.TypeOf(into).Elem()).Interface()
	if err := jsonv2.Unmarshal(text, scratch, jsonv2.MatchCaseInsensitiveNames(true)); errors.Is(err, jsontext.ErrDuplicateName) {
		return err
	}
	return nil // any other mistake is found later, and worded better
}

func lineAt(text []byte, offset int64) int { return 1 + bytes.Count(text[:offset], []byte("\n")) }
