package access

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/model/mistake"
)

// AnyParameter, among a route's parameters, leaves its URLs unchecked.
const AnyParameter = "*"

// Repeatable, after the name of a route's parameter, lets a URL have it more than once.
const Repeatable = "..."

// checkParameters refuses a URL with a part that would be ignored. A misspelt "query",
// or a script's unset variable, would otherwise subscribe to every query.
func checkParameters(u *url.URL, known []string) *Refusal {
	if u.RawQuery == "" || slices.Contains(known, AnyParameter) {
		return nil
	}
	given, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return refuse(http.StatusUnprocessableEntity, "the URL's parameters cannot be read: %v", err)
	}
	names := make([]string, len(known))
	for i, name := range known {
		names[i] = strings.TrimSuffix(name, Repeatable)
	}
	for _, name := range slices.Sorted(maps.Keys(given)) {
		if !slices.Contains(names, name) {
			return refuse(http.StatusUnprocessableEntity, "%.100s: unknown parameter; %s", name, mistake.Name(name, names))
		}
		if slices.Contains(given[name], "") {
			return refuse(http.StatusUnprocessableEntity, "%s: it has no value", name)
		}
		if len(slices.Compact(given[name])) > 1 && !slices.Contains(known, name+Repeatable) {
			return refuse(http.StatusUnprocessableEntity, "%s: it is given twice, and takes one value", name)
		}
	}
	return nil
}

// withParameterCheck lets a request reach h only if its URL has no parameters but the known ones.
func withParameterCheck(known []string, h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refusal := checkParameters(r.URL, known); refusal != nil {
			refusal.Write(w)
			return
		}
		h.ServeHTTP(w, r)
	})
}
