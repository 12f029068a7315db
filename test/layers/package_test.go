package layers

import (
	"encoding/json"
	"os"
	"reflect"
	"strings"
	"testing"

	"berth.dev/berth/internal/base/release"
)

func TestThePythonPackageIsOfThisRelease(t *testing.T) {
	want := `__version__ = "` + strings.Replace(release.Number, "-dev", ".dev0", 1) + "\"\n"
	if got := read(t, "sdk/python/berth/_version.py"); got != want {
		t.Errorf("it has %q; want %q", got, want)
	}
}

// The package.json at the top is what npm installs from a git URL, so it must describe the same package as the SDK's own.
func TestBothPackageFilesDescribeThisRelease(t *testing.T) {
	read := func(path string) (fields map[string]any) {
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal([]byte(strings.ReplaceAll(string(text), "sdk/typescript/", "")), &fields)
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, own := range []string{"description", "private", "scripts", "devDependencies"} {
			delete(fields, own)
		}
		return fields
	}
	top, sdk := read("../../package.json"), read("../../sdk/typescript/package.json")
	if !reflect.DeepEqual(top, sdk) {
		t.Errorf("package.json has\n%v\nand sdk/typescript/package.json has\n%v", top, sdk)
	}
	if sdk["version"] != release.Number {
		t.Errorf("the SDK's version is %v, and the release is %s", sdk["version"], release.Number)
	}
}
