package main

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/gridline/gridline/internal/lab/harness"
)

func TestACityWithFewLimitsAndAnUnnamedRoadGetsAColouredMap(t *testing.T) {
	b := openBrowser(t)
	var nodes, ways string
	for i := range 12 {
		tags := fmt.Sprintf(`<tag k="highway" v="primary"/><tag k="name" v="Road %c"/>`, 'A'+i)
		if i == 0 {
			tags += `<tag k="maxspeed" v="50"/>`
		} else if i == 11 {
			tags = `<tag k="highway" v="residential"/>`
		}
		nodes += fmt.Sprintf(`<node id="%d" lon="5.100" lat="%.3f"/><node id="%d" lon="5.106" lat="%.3[2]f"/>`, 2*i+1, 52+0.001*float64(i), 2*i+2)
		ways += fmt.Sprintf(`<way id="%d"><nd ref="%d"/><nd ref="%d"/>%s</way>`, i+1, 2*i+1, 2*i+2, tags)
	}
	r := upFromExtract(t, "<osm>"+nodes+ways+"</osm>")

	b.do(chromedp.Navigate(r.API[0] + "/#token=" + r.Token))
	b.sees("#query-list", "add-streets")
	b.paints(".leaflet-names-pane", "#33404d")
	harness.Launch(t, "query add-streets --refresh 1s --dir "+r.Dir).MustSucceed(t)
	harness.Launch(t, "load --rate 200 --dir "+r.Dir)
	b.sees("#query-list", `Road B \w+\s+[\d.]+ km/h`)
	b.paints(".leaflet-places-pane", blue)
}
