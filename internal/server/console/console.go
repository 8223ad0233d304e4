// Package console is the page that every replica serves at /, and the survey of
// the cluster that it shows.
//
// The page is plain HTML, CSS and JavaScript: it needs no build step, and loads
// nothing from elsewhere. It only reads. Names and reasons come from modules and
// from other hosts, so it sets them as text, and its policy forbids inline code.
//
// A survey asks each replica at its client port, as any member may. So it needs
// no majority, hears a halted replica's own words, and costs nothing while
// nobody looks.
package console

import (
	"embed"
	"io/fs"
	"net/http"
	"unicode/utf8"
)

//go:embed page
var files embed.FS

// Page serves the console at /, and its parts under /console/.
func Page() http.Handler {
	page, _ := fs.Sub(files, "page") // the name is valid
	mux := http.NewServeMux()
	mux.Handle("/{$}", http.FileServerFS(page))
	mux.Handle("/console/", http.StripPrefix("/console", http.FileServerFS(page)))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		if !utf8.ValidString(r.URL.Path) { // which the file server would take for its own fault
			http.NotFound(w, r)
			return
		}
		mux.ServeHTTP(w, r)
	})
}
