package main

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
)

func TestThePageRanksPlacesByNameAndAgainstTheLimit(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	v.sees("#worst-coverage", `^0 of 1 place ranked\. Left out: 1 with no readings\.$`)
	v.click("#edit-query")
	v.fill("#edit-dialog [name=name]", "<b>Ring</b> Road")
	v.fill("#edit-dialog [name=limit]", "100")
	v.click("#edit-dialog .primary")
	v.driveAtTheLimit()
	v.sees("#worst-list", `^<b>Ring</b> Road\s+50% of 100 km/h · \d+ readings$`)
	v.sees("#worst-coverage", `^1 of 1 place ranked\.$`)
	v.run(`import("./page/state.js").then(({choose}) => choose())`)
	v.sees("#nothing-chosen", "")
	v.click("#worst-list .item")
	v.sees("#chosen-name", "Ring")
	v.fill("#search", "elsewhere")
	v.sees("#worst-coverage", "^0 of 0 places")

	// A chart whose limit and alerts are at its top, over a stretch that was partly recorded.
	if covered := v.run(`Promise.all([import("./page/chart.js"), import("./page/state.js")]).then(async ([{Chart}, {now}]) => {
		const element = document.body.appendChild(document.createElement("div"));
		element.style.cssText = "position: fixed; width: 700px; height: 150px";
		const chart = new Chart(element, {quantiles: [0.5], refresh_s: 1, limit_mps: 20}, () => {});
		const boxes = new Map(), {ctx} = chart.plot;
		ctx.fillText = (words, x, y) => {
			const [size, at] = [ctx.measureText(words), ctx.getTransform().transformPoint({x, y})];
			if (/^(Partly|Limit|Alert)/.test(words)) boxes.set(words, [at.x - size.actualBoundingBoxLeft, at.y - size.actualBoundingBoxAscent, at.x + size.actualBoundingBoxRight, at.y + size.actualBoundingBoxDescent]);
		};
		const answers = Array.from({length: 60}, (_, i) => ({status: "ok", end_ms: now() - 1000 * (60 - i), observed: 0.95, doubt: i < 15 ? ["refused"] : [], values: [{speed_mps: 5, low_mps: 5, high_mps: 5}]}));
		chart.show(answers, [{quantile: 0.5, above_mps: 19.5}, {quantile: 0.5, above_mps: 19}]);
		await new Promise(requestAnimationFrame);
		const all = [...boxes.values()];
		return [all.length, all.filter((a) => all.some((b) => a !== b && a[0] < b[2] && b[0] < a[2] && a[1] < b[3] && b[1] < a[3])).length];
	})`); covered != "4,0" {
		t.Errorf("the chart's labels, and those of them that are covered: %s", covered)
	}
}

func TestTheListKeepsAStandstillUntilAChangedPlaceHasAnswered(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	home := v.cluster.Target.City.Stations[0]
	_, err := v.cluster.Gateways.ChangeQuery(t.Context(), "place", api.Change{WindowS: new(600)}) // so that no window is empty
	check(t, err)
	keepSending(t, v.cluster.Node("station-0").HTTP, v.cluster.ClientOptions().Token, func(report reportFunc) { report("car", 0, home.Lon, home.Lat, 0) })
	v.sees("#query-list", "Standstill")
	_, err = v.cluster.Gateways.ChangeQuery(t.Context(), "place", api.Change{Name: new("Old Quay"), RefreshS: new(3600)})
	check(t, err)
	v.do(chromedp.Reload())
	v.sees("#query-list", `Old Quay\s+Standstill`)
}
