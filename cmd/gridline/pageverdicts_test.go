package main

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/harness"
)

func TestThePageGivesVerdictsOnlyOnLikePeriodsThatHaveCome(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	saturday := time.Now().UTC().Truncate(7*oneDay).AddDate(0, 0, -2)
	day := func(n int) time.Time { return saturday.AddDate(0, 0, n) }
	v.importSpeeds(day(-15), saturday.Add(11*time.Hour), func(at time.Time) int {
		if at.Truncate(oneDay).Equal(day(-15)) {
			return 57 - 36*(at.Hour()/15)
		}
		return 54 - 36*(at.Hour()/15)
	})
	v.holdHistoryAt(saturday.Add(11 * time.Hour))
	for _, c := range []struct {
		name, view  string
		first, last int
		want        string
	}{
		{"weeks from different weekdays", "change&days=mon-fri" + against(day(-14), day(-8)), -6, 0, `without today.*No change`},
		{"a Sunday and a Tuesday", "change" + against(day(-6), day(-6)), -4, -4, `Not the same days.*Sunday lies under Tuesday`},
		{"two Fridays that differ a little", "change" + against(day(-15), day(-15)), -1, -1, `−3\.0\s+May be chance`},
		{"hours that have not come", "table&start=16&end=18", 0, 0, `^Those hours have not come`},
		{"weekdays of a weekend", "change&days=mon-fri", -7, -6, `^None of the chosen days`},
		{"a ranking has today", "ranking" + against(day(-14), day(-8)), -1, 0, `^Most delay.*place\s+89%`},
		{"and needs no period before", "ranking" + against(day(-14), day(-8)), 0, 0, `^Most delay.*place\s+108%.*Today has not ended`},
		{"a table needs no chart", "change" + against(day(-147), day(-8)), -7, -1, `Data is missing.*too many points`},
		{"days that are not drawn", "change" + against(day(-14), day(-1)), -7, -1, `Only 7 of the 14 days before`},
	} {
		v.part(c.name, func(v placeTest) {
			v.showHistory(c.view+"&measure=mean", day(c.first), day(c.last))
			v.sees("#results", c.want)
		})
	}

	v.showHistory("week", saturday, saturday)
	v.sees("#results .heat", "54")
	if rows := v.download("#results .download"); len(rows) != 1+11 || rows[11][slices.Index(rows[0], "hour")] != "10" {
		t.Errorf("the file of a morning has %d rows", len(rows))
	}
	v.holdHistoryAt(saturday)
	v.showHistory("change", saturday, saturday)
	v.sees("#results", `no history for that time yet\. Its first figures are due at 00:05`)

	const wrongCases = `import("./page/history/verdict.js").then(({SPEED, CHANCE, hoursOf, unlike, ofFigures, ofParts}) => {
		const {periods, figures} = %s, monday = Date.parse("2027-03-01");
		const ofPeriods = ({before, after}) => unlike(...[before, after].map((times) => hoursOf(...times.map(Date.parse)))) ?? "";
		const ofValues = ({daily, band = 0, before, after}) => {
			const [was, is] = [before, after].map((all) => all.reduce((a, b) => a + b) / all.length);
			const verdict = ofFigures(SPEED, ...[was, is].map((value) => ({value, low: value - band, high: value + band, observed: 1, final: true})));
			const parts = [before, after].map((all) => all.map((value, i) => ({value, start: monday + i * (daily ? 86400e3 : 900e3)})));
			return verdict === CHANCE ? ofParts(SPEED, was, is, daily, ...parts) : {"no change": "the same", "too close to tell": "cannot tell"}[verdict] ?? verdict;
		};
		const growing = ofFigures(SPEED, {observed: 1, final: true}, {observed: 1, final: false, standstill: true});
		return [growing, ...[...periods.filter((c) => ofPeriods(c) !== c.verdict), ...figures.filter((c) => ofValues(c) !== c.verdict)].map(({name}) => name)];
	})`
	if got := v.run(wrongCases, must(os.ReadFile("../internal/change/testdata/cases.json"))); got != "late readings may come" {
		t.Errorf("the page and the command disagree on: %s", got)
	}
}
