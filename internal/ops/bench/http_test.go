package bench

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"berth.dev/berth/internal/sdkcore/attempt"
	"berth.dev/berth/internal/wire"
)

func TestHTTPCallerLeavesASlowNode(t *testing.T) {
	var slowCalls atomic.Int64
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost { // and not a health check
			slowCalls.Add(1)
		}
		w.Header().Set("Berth-Node-Slow", "true")
	}))
	defer slow.Close()
	healthy := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer healthy.Close()

	c := newHTTPCaller([]string{slow.URL, healthy.URL}, nil)
	defer c.close()
	for turn := range uint64(10) {
		reply := c.do(t.Context(), attempt.Intent{Op: wire.Op_CALL, Key: "k", Method: "read"}, turn)
		if reply.Error != nil {
			t.Fatal(reply.Error)
		}
	}
	if got := slowCalls.Load(); got != 1 {
		t.Errorf("the slow node got %d of 10 calls, want 1", got)
	}
}
