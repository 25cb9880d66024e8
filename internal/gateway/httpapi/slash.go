package httpapi

import (
	"context"
	"net/http"
	"strings"
)

// A cluster may have a query with the id "/", from a version that allowed it. A ServeMux takes a segment that is only an escaped slash
// for the end of a path, so such a request is routed under another id, and gets its own back afterwards.

type slashKey struct{}

// routeSlash sends requests for that query through the router again, and all others to next.
func routeSlash(router, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		rest, found := strings.CutPrefix(strings.Replace(r.URL.EscapedPath(), "%2f", "%2F", 1), "/v1/queries/%2F")
		if !found || rest != "" && rest[0] != '/' {
			next.ServeHTTP(w, r)
			return
		}
		r = r.Clone(context.WithValue(r.Context(), slashKey{}, true))
		r.URL.Path, r.URL.RawPath = "/v1/queries/slash"+rest, ""
		router.ServeHTTP(w, r)
	})
}

// A slashMux gives those requests their id back.
type slashMux struct{ *http.ServeMux }

func (m slashMux) HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request)) {
	m.ServeMux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if r.Context().Value(slashKey{}) != nil {
			r.SetPathValue("id", "/")
		}
		handler(w, r)
	})
}
