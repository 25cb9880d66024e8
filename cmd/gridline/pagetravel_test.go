package main

import (
	"strings"

	"github.com/chromedp/chromedp"
)

// planATrip is part of TestATrafficEngineerCanUseThePage, once the demo has its history.
func (v pageTest) planATrip() {
	v.click("#show-travel")
	v.sees("#travel-time", `^About \d+ min.*of delay.*Pohjoisesplanadi.*An estimate`)
	v.sees("#bottleneck-list", `^1\. Pohjoisesplanadi westbound.*\+\d+ min.*510 m · for \d h`)
	v.sees("#reliability-table", `All times(\s+\d+ min( \d+ s)?){2}(\s+\d\.\d\d){3}.*Weekends, 6 to 20`)
	v.sees("#map .queue, #map .route", "")
	if rows := v.download("#download-times"); len(rows) != 1+7*96 || rows[0][2] != "estimate_s" || rows[1][2] == "" {
		v.t.Errorf("a week of travel times has %d rows, from %v", len(rows), rows[:2])
	}
	v.fill("#bottleneck-days", "30")
	v.sees("#bottleneck-list", `Pohjoisesplanadi westbound.*1 time, \d+ h.* times, `)
	v.sees("#bottleneck-note", `Only \d\d% of the data.*purple`)
	v.sees("#bottleneck-list", `\d (h|min|s) lost`)
	v.sees("#map .rank.past", "")
	if address := v.run("location.hash"); !strings.Contains(address, "bottlenecks=30") {
		v.t.Errorf("the address is %s", address)
	}

	v.run(`location.hash = "search=nowhere&vehicles=bus&" + location.hash.slice(1)`)
	v.sees("#travel-time", "The choice of vehicles changes only the map")
	if v.run(`import("./page/finder.js").then(({narrowed}) => narrowed({value: {queries: [{classes: ["bus"]}]}}).length)`) != "1" {
		v.t.Error("a search that was left in the Live tab filters this map")
	}

	v.fill("#trip [name=destination]", "<b>Pier")
	v.click("#trip .primary")
	v.sees("#travel-time .problem", `no street or segment "<b>Pier"`)
	v.run(`location.hash = "view=travel&map=60.17,24.945,15"`)
	v.sees("#travel-time", "Click its start")
	v.sees("#bottleneck-list", `for \d h`) // That address has no period.
	v.do(chromedp.MouseClickXY(900, 500))
	v.sees("#travel-time", "Now click where it ends")
	v.do(chromedp.MouseClickXY(1000, 400))
	v.sees("#travel-time", `km by|m by`)
	if address := v.run("location.hash"); strings.Count(address, "through=24.9") != 2 {
		v.t.Errorf("the address is %s", address)
	}
	first := v.run("location.hash")
	v.do(chromedp.MouseClickXY(1000, 400))
	v.sees("#travel-time", "Now click where it ends")
	v.do(chromedp.MouseClickXY(900, 500))
	v.sees("#travel-time", `km by|m by`)
	if address := v.run("location.hash"); strings.Count(address, "through=") != 2 || address == first {
		v.t.Errorf("after a second route, the address is %s", address)
	}
	v.click("#show-traffic")
}
