// Package web is the page that every gateway serves: a live map, charts, history, alerts and the state of the cluster.
//
// The page is a client like any other. It uses the public API alone, with its user's token, so
// these files hold no secret and are served to anybody. Nothing runs for it while no browser asks.
//
// There is no build step. page/ holds plain ES modules, of which main.js is the place to start, and
// page/third_party holds Leaflet and uPlot as they come from npm: see refresh-libraries.
package web

import (
	"embed"
	"encoding/json"
	"net/http"

	"github.com/gridline/gridline/internal/platform/access"
)

//go:embed page
var files embed.FS

// Settings are what the operator tells the page.
type Settings struct {
	BaseMap       string `json:"base_map" env:"GRIDLINE_BASE_MAP" placeholder:"URL" help:"Map tiles to show under the web page's speeds, such as https://tiles.example.org/{z}/{x}/{y}.png. By default none."`
	BaseMapCredit string `json:"base_map_credit" env:"GRIDLINE_BASE_MAP_CREDIT" placeholder:"TEXT" help:"Whom the page credits for those tiles."`

	Demo   bool `json:"demo" kong:"-"`    // whether the gateway has a demo's controls
	SignIn bool `json:"sign_in" kong:"-"` // whether it has a provider
}

// policy lets the page run only its own scripts, and lets no other site frame it. It may connect anywhere, because it
// learns of the other gateways as it runs. Images may come from anywhere, because a user may choose a base map.
const policy = "default-src 'self'; connect-src *; img-src * data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Mount serves the page at / and its parts under /page/. It opens the API to a page that another gateway served.
func Mount(mux *access.Router, settings Settings) {
	mux.CrossOrigin = "/v1/"
	serve := func(pattern string, handler http.HandlerFunc) {
		mux.HandleFunc(pattern, access.Public, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", policy)
			w.Header().Set("X-Content-Type-Options", "nosniff")
			w.Header().Set("Cache-Control", "no-cache")
			handler(w, r)
		}, access.AnyParameter) // mail programs and chat sites add their own to a link
	}
	serve("GET /{$}", func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, files, "page/index.html") })
	serve("GET /page/", http.FileServerFS(files).ServeHTTP)
	serve("GET /page/settings.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(settings)
	})
}
