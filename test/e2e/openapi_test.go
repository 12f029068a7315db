package e2e

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/gorillamux"
)

// transportHeaders are the headers that docs/openapi.yaml leaves to HTTP and to the WebSocket handshake.
var transportHeaders = []string{
	"Date", "Content-Type", "Content-Length", "Content-Disposition", "X-Content-Type-Options", "Vary", "Cache-Control",
	"Connection", "Upgrade", "Sec-Websocket-Accept", "Sec-Websocket-Version",
}

// api makes requests, and holds each one and its response against docs/openapi.yaml. It fails the test if a response has
// a status, header, media type or field that is not documented. allSeen then says if one that is documented never came.
type api struct {
	*world
	router routers.Router
	// unseen names each part of the document that is yet to be met, by something that is that part's alone.
	unseen map[part]string
}

type part struct {
	of   any
	name string
}

func (w *world) api() *api {
	doc, err := openapi3.NewLoader().LoadFromFile("../../docs/openapi.yaml")
	w.must(err)
	w.must(doc.Validate(w.ctx))
	doc.Servers = nil // any node
	a := &api{world: w, unseen: map[part]string{}}
	a.router, err = gorillamux.NewRouter(doc)
	w.must(err)
	for _, item := range doc.Paths.Map() {
		for _, op := range item.Operations() {
			for status, response := range op.Responses.Map() {
				where := op.OperationID + " " + status
				a.unseen[part{op, status}] = where
				for header := range response.Value.Headers {
					a.unseen[part{response.Value, header}] = where + " with " + header
				}
				for media, content := range response.Value.Content {
					a.unseen[part{response.Value, media}] = where + " as " + media
					a.expectFields(where+": ", content.Schema)
				}
			}
		}
	}
	return a
}

// expectFields also closes each object. The document leaves them open, so that clients allow for fields to come.
func (a *api) expectFields(where string, ref *openapi3.SchemaRef) {
	if ref == nil {
		return
	}
	schema := ref.Value
	for name, field := range schema.Properties {
		schema.AdditionalProperties.Has = new(false)
		a.unseen[part{field, ""}] = where + name
		a.expectFields(where+name+".", field)
	}
	a.expectFields(where, schema.Items)
	a.expectFields(where, schema.AdditionalProperties.Schema)
}

func (a *api) seeFields(ref *openapi3.SchemaRef, value any) {
	if ref == nil {
		return
	}
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			a.seeFields(ref.Value.Items, item)
		}
	case map[string]any:
		for name, item := range value {
			field := ref.Value.Properties[name]
			delete(a.unseen, part{field, ""})
			a.seeFields(field, item)
			a.seeFields(ref.Value.AdditionalProperties.Schema, item)
		}
	}
}

func (a *api) allSeen() {
	a.Helper()
	for _, where := range slices.Sorted(maps.Values(a.unseen)) {
		a.Errorf("docs/openapi.yaml has %s, which no response had: add a request for it to TestTheAPIIsAsDocumented", where)
	}
}

// expect makes a request such as "GET /healthz", whose response must have the given status, and returns its body.
func (a *api) expect(status int, node, line, body string, headers ...string) []byte {
	a.Helper()
	got, text := a.try(node, line, body, headers...)
	if got != status {
		a.Fatalf("%s: %d %s; want %d", line, got, text, status)
	}
	return text
}

// try asks as the cluster's admin, unless the headers say otherwise.
func (a *api) try(node, line, body string, headers ...string) (status int, text []byte) {
	a.Helper()
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(a.ctx, method, node+path, strings.NewReader(body))
	a.must(err)
	if body != "" {
		request.Header.Set("Content-Type", "application/json")
	}
	request.Header.Set("Authorization", "Bearer "+a.cluster.Manifest().Token)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	route, parameters, err := a.router.FindRoute(request)
	a.must(err)
	asked := &openapi3filter.RequestValidationInput{
		Request: request, PathParams: parameters, Route: route, Options: &openapi3filter.Options{
			SkipSettingDefaults: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc,
		},
	}
	invalid := openapi3filter.ValidateRequest(a.ctx, asked)

	response, err := http.DefaultTransport.RoundTrip(request) // which follows no redirect
	a.must(err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		text, err = io.ReadAll(response.Body)
		a.must(err)
	}
	if invalid != nil && response.StatusCode < http.StatusBadRequest {
		a.Errorf("%s was served, though the document forbids it: %v", line, invalid)
	}
	if err := openapi3filter.ValidateResponse(a.ctx, &openapi3filter.ResponseValidationInput{
		RequestValidationInput: asked, Status: response.StatusCode, Header: response.Header, Body: io.NopCloser(bytes.NewReader(text)),
		Options: &openapi3filter.Options{IncludeResponseStatus: true},
	}); err != nil {
		a.Fatalf("%s: %v", line, err)
	}
	a.see(line, route.Operation, response, text)
	return response.StatusCode, text
}

func (a *api) see(line string, op *openapi3.Operation, response *http.Response, text []byte) {
	a.Helper()
	status := strconv.Itoa(response.StatusCode)
	if op.Responses.Value(status) == nil {
		status = "default"
	}
	documented := op.Responses.Value(status).Value
	delete(a.unseen, part{op, status})
	for header := range response.Header {
		if delete(a.unseen, part{documented, header}); documented.Headers[header] == nil && !slices.Contains(transportHeaders, header) {
			a.Errorf("%s: %s has the header %s, which is not documented", line, response.Status, header)
		}
	}
	media, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	delete(a.unseen, part{documented, media})
	delete(a.unseen, part{documented, "*/*"})
	var value any
	if content := documented.Content.Get(media); content != nil && json.Unmarshal(text, &value) == nil {
		a.seeFields(content.Schema, value)
	}
}
