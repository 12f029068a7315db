package limiter

import (
	"fmt"
	"math"
	"testing"
)

func TestEachNamespaceGetsItsPartOfALimit(t *testing.T) {
	const limit = 1024
	var s Shares
	for n := 1; n <= 200; n++ {
		namespace, own := fmt.Sprint(n), 0
		for ; s.Admits(namespace, limit); own++ {
			s.Add(namespace, 1)
		}
		if want := (limit + n - 1) / n; own != want {
			t.Fatalf("namespace %d gets %d, want %d", n, own, want)
		}
		if most := limit*(1+math.Log(float64(n))) + float64(n); float64(s.Total()) > most {
			t.Fatalf("%d namespaces hold %d", n, s.Total())
		}
	}
}

func TestANamespaceThatHoldsNothingTakesNoPart(t *testing.T) {
	var s Shares
	s.Add("first", 10)
	s.Add("gone", 1)
	s.Add("gone", -1)
	s.Add("second", 4)
	if !s.Admits("second", 10) || s.Admits("first", 10) {
		t.Fatal("two holders do not get half each")
	}
}
