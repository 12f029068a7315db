package bearer

import (
	"strings"
	"testing"
)

func TestATokenAsItIsPastedWorksOrIsExplained(t *testing.T) {
	for given, sound := range map[string]bool{"a.b.c\n": true, "\ufeff a.b.c\r\n": true, "a.b\n.c": false, "“a.b.c”": false} {
		t.Setenv("BERTH_TOKEN", given)
		token, err := Keep(nil).Token(t.Context())
		if explained := err != nil && strings.Contains(err.Error(), "character"); sound && token != "a.b.c" || !sound && !explained {
			t.Errorf("%q gives %q, %v", given, token, err)
		}
	}
}
