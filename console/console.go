// Package console is Berth's web console: a page that knows only the HTTP API of docs/openapi.yaml.
//
// It is plain ES modules, embedded as they are written, so nothing is built first and nothing is fetched from elsewhere.
// Every node serves it. So does `berth dev`, which answers dev.json itself, and so turns on the fault controls.
package console

import (
	"embed"
	"io/fs"
	"net/http"
	"unicode/utf8"
)

//go:embed web
var web embed.FS

// policy holds even if the page has a bug: no text can become markup, and no other page can frame the buttons.
const policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Handler serves the page's files. They name each other relatively, so it may be mounted anywhere. It admits anyone.
func Handler() http.Handler {
	root, err := fs.Sub(web, "web")
	if err != nil {
		panic(err) // the name is valid
	}
	files := http.FileServerFS(root)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		if !utf8.ValidString(r.URL.Path) { // which the file server would take for a failure of its own
			http.NotFound(w, r)
			return
		}
		files.ServeHTTP(w, r)
	})
}
