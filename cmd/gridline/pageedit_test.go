package main

import (
	"math"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
)

func TestAPlaceIsEditedAndKeepsItsHistoryAndAlerts(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	place := func() api.Registered {
		q, err := v.cluster.Gateways.Query(t.Context(), "place")
		check(t, err)
		return q
	}
	before := place()
	for _, name := range []string{"place-slow", "place-slow-2"} {
		v.click("#add-alert")
		v.fill("#alert-dialog [name=speed]", "10")
		v.click("#alert-dialog .primary")
		v.sees("#alert-list", name)
	}

	v.click("#edit-query")
	v.fill("#edit-dialog [name=name]", "  ")
	v.click("#edit-dialog .primary")
	v.sees("#edit-dialog .problem", "Give it a name")
	v.fill("#edit-dialog [name=name]", "<b>School</b> Road")
	v.click("#edit-dialog .primary")
	v.sees("#chosen-name", "^<b>School</b> Road$")
	v.sees("#alert-list", "at <b>School</b> Road")
	if q := place(); q.LimitMPS != before.LimitMPS {
		t.Errorf("a new name moved the limit from %v to %v", before.LimitMPS, q.LimitMPS)
	}

	v.click("#edit-query")
	v.fill("#edit-dialog [name=limit]", "18")
	v.fill("#edit-dialog [name=window]", "60")
	v.click("#edit-dialog .primary")
	v.sees("#chosen-terms", "limit 18 km/h.*last 1 min")
	if q := place(); q.FirstGeneration != before.FirstGeneration || math.Abs(q.LimitMPS-5) > 0.01 || q.WindowS != 60 || q.RefreshS != before.RefreshS {
		t.Errorf("the place went from %+v to %+v", before, q)
	}

	v.run("window.confirm = (words) => { window.asked = words; return false }")
	v.click("#remove-query")
	if asked := v.run(`/history will leave.*2 alerts will have no data/.test(window.asked)`); asked != "true" {
		t.Errorf("removing it asks %q", v.run("window.asked"))
	}

	back := before.Query
	back.Direction = "against"
	_, err := v.cluster.Gateways.PutQuery(t.Context(), "back", back)
	check(t, err)
	v.run(`location.hash = "query=back"`)
	v.sees("#chosen-terms", "westbound")

	other, err := v.cluster.Gateways.CreateToken(t.Context(), "other", api.Grant{Rights: []string{api.RightRead, api.RightManage}})
	check(t, err)
	v.run(`sessionStorage.setItem("token", %q)`, other.Secret)
	v.click("#edit-query")
	v.fill("#edit-dialog [name=limit]", "18")
	v.click("#edit-dialog .primary")
	v.sees("#edit-dialog .problem", "^Somebody else made this")
}

func TestADrawingIsRefusedInPlainWordsOutlastsSettingsAndStartsAfresh(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	v.drawFarRoad()
	v.fill("#query-form [name=limit]", "30")
	v.fill("#query-form [name=classes]", "bus")
	v.click("#open-settings")
	v.sees("#settings-dialog", "Time zone")
	v.do(chromedp.KeyEvent(kb.Escape))
	for _, c := range [][2]string{{"  ", "^Give it a name"}, {"far", "^This is outside the city"}} {
		v.fill("#query-form [name=name]", c[0])
		v.click("#query-form .primary")
		v.sees("#query-form .problem", c[1])
	}
	v.click("#query-form [name=cancel]")
	v.click("#draw-road")
	if kept := v.run(`["limit", "classes"].map((name) => document.forms["query-form"].elements[name].value).join("")`); kept != "" {
		t.Errorf("a new drawing begins with %q", kept)
	}
}

func TestAnEditThatWasCancelledOrMeantForAnEarlierPlaceChangesNothing(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	gateways := v.cluster.Gateways
	save := func() {
		v.fill("#edit-dialog [name=name]", "Renamed")
		v.click("#edit-dialog .primary")
	}
	// Changes wait, as they do while no coordinator leads.
	v.run(`(() => {
		const direct = window.fetch, led = new Promise((resolve) => (window.lead = resolve));
		window.fetch = (url, how) => how?.method === "PATCH" || /v1.revision/.test(url) ? (window.held = led.then(() => direct(url, how))) : direct(url, how);
	})()`)
	v.click("#edit-query")
	save()
	v.run(`new Promise((closed) => { const d = document.getElementById("edit-dialog"); d.addEventListener("close", () => closed("")); d.close() })`)
	v.run(`(window.lead(), window.held.then(() => "", () => ""))`)
	before, err := gateways.Query(t.Context(), "place")
	check(t, err)
	if before.Name == "Renamed" {
		t.Fatal("the cancelled edit was made")
	}

	v.click("#edit-query")
	before.Epsilon = 0.3
	_, err = gateways.EditQueries(t.Context(), api.Edit{Put: []api.QueryWithID{{ID: "place", Query: before.Query}}, GenerationOf: map[string]uint64{"place": before.Generation}})
	check(t, err)
	save()
	v.sees("#edit-dialog .problem", "changed meanwhile")
}

func TestANewPlaceDoesNotTakeOverARemovedOnesAlert(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	_, err := v.cluster.Gateways.PutRule(t.Context(), "jam", api.Rule{Query: "place", Mean: true, BelowMPS: new(3.0)})
	check(t, err)
	check(t, v.cluster.Gateways.DeleteQuery(t.Context(), "place"))
	v.drawFarRoad()
	v.fill("#query-form [name=name]", "place")
	v.click("#query-form .primary")
	v.sees("#query-form .problem", "“jam” is still set")
}

func (v placeTest) drawFarRoad() {
	v.click("#draw-road")
	for _, lon := range []string{"100.101", "100.104"} {
		v.run(`(location.hash = "map=10,%s,17", new Promise((done) => setTimeout(done, 300)))`, lon)
		v.do(chromedp.KeyEvent(kb.Enter))
	}
}

func TestGoingBackToAnotherUnitLeavesNoDialogWithASpeedInTheOldOne(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	for _, button := range []string{"#edit-query", "#add-alert"} {
		v.run(`location.hash = "query=place&unit=mph"`)
		v.sees("#chosen-terms", "mph")
		v.click(button)
		v.sees("dialog[open]", "mph")
		v.run(`history.back()`)
		v.sees("#chosen-terms", "km/h")
		if v.run(`document.querySelectorAll("dialog[open]").length`) != "0" {
			t.Fatalf("the dialog of %s would save mph as km/h", button)
		}
	}
}
