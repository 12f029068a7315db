package httpapi

import (
	"strings"
	"testing"
)

func TestDeeplyNestedJSONIsShownAsText(t *testing.T) {
	deep := strings.Repeat("[", 9999) + strings.Repeat("]", 9999)
	if ValueOf([]byte(deep)).Text != deep {
		t.Error("it would make the whole answer too deep to parse")
	}
	if ValueOf([]byte(`["\"`+deep+`"]`)).JSON == nil {
		t.Error("brackets in a string count as levels")
	}
}
