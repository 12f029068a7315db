package dev

import (
	"io"
	"io/fs"
	"net/http"
	"strings"
	"testing"
	"testing/fstest"
)

func TestTheConsoleObeysOnlyItsOwnPage(t *testing.T) {
	o := small(t)
	o.Examples = map[string]fs.FS{"board": fstest.MapFS{"index.html": {Data: []byte("a board")}}}
	c, _ := start(t, o)
	address := c.Manifest().Console
	own := func(r *http.Request) { r.Header.Set("Origin", address) }
	want := func(method, path, body string, from func(*http.Request), status int, text string) {
		t.Helper()
		request, err := http.NewRequest(method, address+path, strings.NewReader(body))
		check(t, err)
		from(request)
		response, err := loopback.Do(request)
		check(t, err)
		defer response.Body.Close()
		got, err := io.ReadAll(response.Body)
		check(t, err)
		if response.StatusCode != status || !strings.Contains(string(got), text) || strings.Contains(string(got), c.control) {
			t.Errorf("%s %s with %v: got %d %s, want %d and %q", method, path, request.Header, response.StatusCode, got, status, text)
		}
	}

	const cut = `{"do": "cut", "from": ["us-east"], "to": ["eu-west"], "one_way": true}`
	for _, path := range []string{"/dev.json", "/dev/fault", "/dev/load", "/dev/storm", "/dev/nodes/us-east-node-1/v1/admin/status"} {
		for _, foreign := range []func(*http.Request){
			func(r *http.Request) { r.Header.Set("Origin", "http://evil.example") },
			func(r *http.Request) { r.Header.Set("Origin", "http://127.0.0.1:1") },
			func(r *http.Request) { r.Header.Set("Origin", "null") },
			func(r *http.Request) { r.Host = "evil.example:" + r.URL.Port() },
		} {
			want("POST", path, cut, foreign, http.StatusForbidden, "")
		}
	}
	want("GET", "/dev/fault", cut, func(*http.Request) {}, http.StatusNotFound, "") // as an image would ask
	want("GET", "/dev.json", "", own, http.StatusOK, `"cuts":[],"examples":["board"]`)
	want("GET", "/examples/board/", "", own, http.StatusOK, "a board")
	want("POST", "/dev/fault", cut, own, http.StatusOK, `"cuts":[["us-east","eu-west"]]`)
	want("POST", "/dev/fault", `{"do": "wipe", "name": "us-east-node-1"}`, own, http.StatusBadRequest, "berth fault")
	const lose = `{"do": "lose", "name": "eu-west"}`
	as := func(token string) func(*http.Request) {
		return func(r *http.Request) { r.Header.Set("Authorization", "Bearer "+token) }
	}
	for _, stranger := range []func(*http.Request){own, as(""), as("swordfish")} {
		want("POST", "/dev/fault", lose, stranger, http.StatusBadRequest, "cluster.json")
		want("POST", "/dev/fault", `{"do": "replace", "name": "eu-west"}`, stranger, http.StatusBadRequest, "cluster.json")
	}
	want("POST", "/dev/fault", lose, as(c.Manifest().Token), http.StatusOK, `"lost"`)
	want("POST", "/dev/fault", `{"do": "kill", "name": "us-east-node-1"}`, own, http.StatusOK, `"down"`)
	want("GET", "/dev/nodes/us-east-node-1/v1/admin/status", "", own, http.StatusBadGateway, "does not answer")
}
