package httpapi

import (
	"regexp"
	"slices"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
)

// TestTheAPIIsAsDocumented, in e2e, holds the responses against the same file.
func TestTheRoutesAreThoseDocumented(t *testing.T) {
	doc, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi.yaml")
	if err != nil {
		t.Fatal(err)
	}
	parameter := regexp.MustCompile(`\{[^}]+\}`)
	var documented, served []string
	for path, item := range doc.Paths.Map() {
		for method := range item.Operations() {
			documented = append(documented, method+" "+parameter.ReplaceAllString(path, "{}"))
		}
	}
	for _, pattern := range Routes() {
		if served = append(served, parameter.ReplaceAllString(pattern, "{}")); !slices.Contains(documented, served[len(served)-1]) {
			t.Errorf("docs/openapi.yaml lacks %s", pattern)
		}
	}
	for _, pattern := range documented {
		if !slices.Contains(served, pattern) {
			t.Errorf("docs/openapi.yaml has %s, which is no route", pattern)
		}
	}
}
