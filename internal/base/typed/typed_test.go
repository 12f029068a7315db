package typed

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

type settings struct {
	Name  string
	Ports []int
}

func TestAFileReadsAlikeHoweverItWasSaved(t *testing.T) {
	for name, saved := range map[string]string{
		"UTF-8": `{"name":"é"}`, "with a mark": "\xef\xbb\xbf{\"name\":\"é\"}\r\n",
		"UTF-16": "\xff\xfe{\x00\"\x00n\x00a\x00m\x00e\x00\"\x00:\x00\"\x00\xe9\x00\"\x00}\x00",
	} {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		var got settings
		text, err := ReadFile(path)
		if err == nil {
			err = DecodeJSON(text, &got)
		}
		if err != nil || got.Name != "é" {
			t.Errorf("%s gives %+v, %v", name, got, err)
		}
	}
}

func TestAMistakeIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"{\"ports\": [1],\n\"ports\": []}": `line 2: "ports" is given twice`,
		"{\n\"ports\": [1],\n}":            "line 3: invalid character '}'",
		"{\"name\": \"\xe9\"}":             "line 1: invalid UTF-8",
		`{"ports": [1], "Ports": []}`:      `line 1: "Ports" is given twice`,
		`{"port": 1}`:                      `unknown field "port"`,
		`{"ports": "1"}`:                   "Ports cannot be a JSON string",
		"{}\n{}":                           "goes on after",
		`{"name":`:                         "ends too soon",
		"":                                 "ends too soon",
		"[]":                               "want an object",
	} {
		if err := DecodeJSON([]byte(text), new(settings)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v; want %s", text, err, want)
		}
	}
}

func TestTheKeysOfAMapMayDifferOnlyInCase(t *testing.T) {
	var got map[string]int
	if err := DecodeJSON([]byte(`{"a": 1, "A": 2}`), &got); err != nil || len(got) != 2 {
		t.Errorf("got %v, %v", got, err)
	}
}
