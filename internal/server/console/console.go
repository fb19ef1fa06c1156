// Package console serves the operator's web page from the binary. The page renders GET /status.
package console

import (
	"embed"
	"net/http"
)

//go:embed assets
var embedded embed.FS

// contentSecurityPolicy lets the page load nothing but its own files and data.
const contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Register serves the page at / of mux, and its files below /assets/.
func Register(mux *http.ServeMux) {
	serveFile := func(w http.ResponseWriter, request *http.Request, name string) {
		w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		http.ServeFileFS(w, request, embedded, "assets/"+name)
	}
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, request *http.Request) { serveFile(w, request, "console.html") })
	mux.HandleFunc("GET /assets/{name}", func(w http.ResponseWriter, request *http.Request) {
		serveFile(w, request, request.PathValue("name"))
	})
}
