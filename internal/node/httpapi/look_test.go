package httpapi

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"google.golang.org/protobuf/proto"

	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

const (
	listing    = "/v1/namespaces/default/actors"
	inspection = "/v1/admin/namespaces/default/actors/counter/k"
)

// looks is the part of a backend that only looks.
type looks struct {
	asked     proto.Message
	listed    *wire.Listed
	inspected *wire.Inspected
	status    *status.Status
}

func (l *looks) List(_ context.Context, m *wire.List) *wire.Listed {
	l.asked = m
	return l.listed
}

func (*looks) ReadOutput(context.Context, string, string, string, stream.Position, func([]stream.Event), func()) ([]byte, *wire.Error) {
	return nil, nil
}

func (l *looks) Inspect(_ context.Context, m *wire.Inspect) *wire.Inspected {
	l.asked = m
	return l.inspected
}

func (l *looks) Status() *status.Status { return l.status }

// get serves a request with no token, unless it is changed.
func (b *backend) get(target string, changes ...func(*http.Request)) *httptest.ResponseRecorder {
	r, w := httptest.NewRequest(http.MethodGet, "http://127.0.0.1:7710"+target, nil), httptest.NewRecorder()
	for _, change := range changes {
		change(r)
	}
	Handler(b, http.HandlerFunc(ok)).ServeHTTP(w, r)
	return w
}

func TestACursorLeadsToTheNextPage(t *testing.T) {
	next := []byte("b/\xff")
	b := &backend{looks: looks{listed: &wire.Listed{Next: next}, inspected: &wire.Inspected{Id: id, Next: next}}}
	for target, want := range map[string]proto.Message{
		listing + "?": &wire.List{Prefix: "default/", From: next, Limit: defaultLimit},
		listing + "?name=counter&prefix=a%2F&limit=7&": &wire.List{Prefix: "default/counter/a/", From: next, Limit: 7},
		inspection + "?limit=7&":                       &wire.Inspect{Key: key, Id: id, From: next, Limit: 7},
	} {
		var page struct{ Cursor string }
		if err := json.Unmarshal(b.get(target).Body.Bytes(), &page); err != nil {
			t.Fatal(err)
		}
		if b.get(target + "cursor=" + page.Cursor); !proto.Equal(b.asked, want) {
			t.Errorf("%s: asked %v, want %v", target, b.asked, want)
		}
	}
}

func TestBadRequestsForPages(t *testing.T) {
	elsewhere := makeCursor("other/", []byte("counter/k"))
	for _, target := range []string{
		listing + "?prefix=a", listing + "?name=a%2Fb", listing + "?name=a&prefix=%ff", listing + "?name=a&name=b",
		listing + "?limit=-1", listing + "?limit=", listing + "?cursor=*", listing + "?cursor=" + elsewhere, listing + "?key=a",
		"/v1/namespaces/default%2Fcounter/actors", "/v1/admin/namespaces/default/actors/a%2Fb/k",
		inspection + "?cursor=" + elsewhere, inspection + "?name=a",
	} {
		b := new(backend)
		if p := problemIn(t, b.get(target)); p.Code != wire.CodeBadRequest || b.asked != nil {
			t.Errorf("%s: got %+v, and asked %v", target, p, b.asked)
		}
	}
}

func TestStoredBytesAreShownInTheirPlainestForm(t *testing.T) {
	b := &backend{looks: looks{inspected: &wire.Inspected{Id: id, Home: "eu-west", Entries: []*wire.Entry{
		{Value: []byte(`{"count": 12345678901234567890}`)},
		{Key: []byte("empty")},
		{Key: []byte("text"), Value: []byte("{hello")},
		{Key: []byte{0xff}, Value: []byte("\"\xff\"")},
	}}}}
	want := `{"id":"` + id + `","home":"eu-west","awake":false,"generation":0,"state":{"size":31,"json":{"count":12345678901234567890}},"sockets":0,"entries":[` +
		`{"key":"empty","value":{"size":0}},{"key":"text","value":{"size":6,"text":"{hello"}},` +
		`{"key":"\ufffd","key_base64":"/w==","value":{"size":3,"base64":"Iv8i"}}]}` + "\n"
	if got := b.get(inspection).Body.String(); got != want {
		t.Errorf("got  %swant %s", got, want)
	}
}

func TestWhoSeesAnOpenNamespacesStateWithNoToken(t *testing.T) {
	b := &backend{looks: looks{inspected: new(wire.Inspected)}}
	for who, c := range map[string]struct {
		change func(*http.Request)
		want   int
	}{
		"by name":            {func(r *http.Request) { r.Host = "localhost:7710" }, 200},
		"by IPv6":            {func(r *http.Request) { r.Host = "[::1]:7710" }, 200},
		"a web page":         {func(r *http.Request) { r.Header.Set("Origin", "https://example.com") }, 403},
		"a page of no site":  {func(r *http.Request) { r.Header.Set("Origin", "null") }, 403},
		"the console":        {func(r *http.Request) { r.Header.Set("Origin", "http://"+r.Host) }, 200},
		"another port":       {func(r *http.Request) { r.Header.Set("Origin", "http://127.0.0.1:1") }, 403},
		"a name turned here": {func(r *http.Request) { r.Host = "example.com:7710" }, 403},
	} {
		if got := b.get(inspection, c.change).Code; got != c.want {
			t.Errorf("%s: got %d, want %d", who, got, c.want)
		}
	}
}

func TestEvenTheConsoleNeedsATokenForAnOperatorsRoutes(t *testing.T) {
	for target, method := range map[string]string{
		StatusPath: http.MethodGet, "/debug/pprof/heap": http.MethodGet, DeclareLostPath: http.MethodPost, VouchPath: http.MethodPost,
	} {
		own := func(r *http.Request) { r.Method, r.Header["Origin"] = method, []string{"http://" + r.Host} }
		if got := new(backend).get(target, own).Code; got != http.StatusUnauthorized {
			t.Errorf("%s: got %d", target, got)
		}
	}
}
