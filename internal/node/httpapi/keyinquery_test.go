package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestAKeyInTheQueryArrivesAsItWasSent(t *testing.T) {
	for _, key := range []string{"plain", "Mixed", "/a//b/", "..", "a b+c&berth-key=d;e#f?", "%2F", "é"} {
		for _, route := range []string{"/reschedule", "/call/add?", "/call/add?create=false"} {
			b := &backend{reply: new(wire.Reply)}
			w := b.do(t, "POST /v1"+ActorTarget("default", "counter", key, route), "")
			if w.Code != http.StatusOK || b.got.Key != "default/counter/"+key || b.got.NoCreate != strings.HasSuffix(route, "false") {
				t.Errorf("%s of %q gets %d, and asks for %v", route, key, w.Code, b.got)
			}
		}
	}
}

func TestWhatWouldBeMisreadIsRefused(t *testing.T) {
	const twin = "DELETE /v1/namespaces/default/actor/counter"
	for _, c := range []struct{ line, header, says string }{
		{twin, "Accept: */*", "a proxy has dropped it"},
		{twin + "?berth-key=a&berth-key=b", "Accept: */*", "once"},
		{twin + "?berth-key=%zz", "Accept: */*", "malformed"},
		{"DELETE " + actors + "k?berth-key=other", "Accept: */*", "takes no parameter"},
		{"POST " + actors + "k/call/add", "Content-Encoding: gzip", "Content-Encoding"},
		{"POST " + actors + "k/call/add", "Content-Range: bytes 0-1/4", "Content-Range"},
		{"DELETE " + actors + "k", `If-Match: "a"`, "If-Match"},
		{"PUT " + actors + "k", "If-None-Match: *", "If-None-Match"},
	} {
		b := &backend{reply: new(wire.Reply)}
		if p := problemIn(t, b.do(t, c.line, "{}", c.header)); b.got != nil || p.Code != wire.CodeBadRequest || !strings.Contains(p.Detail, c.says) {
			t.Errorf("%s with %s gets %+v", c.line, c.header, p)
		}
	}
	b := &backend{reply: new(wire.Reply)}
	if w := b.do(t, "POST "+actors+"k/call/add", "{}", "Content-Encoding: Identity"); w.Code != http.StatusOK {
		t.Errorf("a body that is not packed gets %s", w.Body)
	}
}
