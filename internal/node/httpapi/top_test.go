package httpapi

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"berth.dev/berth/internal/wire"
)

func (l *looks) Top(_ context.Context, m *wire.Top) ([]*wire.BusyActor, []string, *wire.Error) {
	l.asked = m
	return []*wire.BusyActor{{Key: "default/counter/a/b", Home: "eu", Host: "h1", Calls: 8, Refused: 2, HandlerUs: 2_000_000, WaitUs: 12_000}}, []string{"n7"}, nil
}

func TestTop(t *testing.T) {
	const top = "GET " + NamespacesPath + "/default/top"
	b := new(backend)
	w := b.do(t, top+"?by=calls&seconds=4&limit=3", "")
	const want = `{"seconds":4,"actors":[{"name":"counter","key":"a/b","home":"eu","host":"h1","calls_per_second":2,"refused_per_second":0.5,` +
		`"busy":0.5,"handler_ms":250,"wait_ms":1.5}],"missing":["n7"]}`
	if got := strings.TrimSpace(w.Body.String()); got != want || !proto.Equal(b.asked, &wire.Top{Namespace: "default", DurationMs: 4000, ByCalls: true, Limit: 3}) {
		t.Errorf("it asked %v, and answered %s", b.asked, got)
	}
	for _, query := range []string{"by=size", "seconds=0", "seconds=6", "seconds=1.5", "limit=0", "limit=101", "limit=4294967297", "limit=1&limit=2", "name=counter"} {
		b := new(backend)
		if w := b.do(t, top+"?"+query, ""); w.Code != http.StatusBadRequest || b.asked != nil {
			t.Errorf("%s: got %d, and it asked %v", query, w.Code, b.asked)
		}
	}
}
