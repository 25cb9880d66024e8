package change

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
)

var monday = time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)

func all(time.Time) bool { return true }

// verdictOn judges the means of two lists of parts, which begin on Mondays.
func verdictOn(daily bool, band float64, before, after []float64) string {
	step := map[bool]time.Duration{true: 24 * time.Hour, false: 15 * time.Minute}[daily]
	var figures [2]api.Value
	var parts [2][]Part
	for side, values := range [][]float64{before, after} {
		mean, _ := meanAndSquares(values)
		figures[side] = api.Value{SpeedMPS: mean, LowMPS: mean - band, HighMPS: mean + band}
		for i, v := range values {
			parts[side] = append(parts[side], Part{monday.Add(time.Duration(i) * step), v})
		}
	}
	if verdict := OfFigures(figures[0], figures[1]); verdict != Chance {
		return verdict
	}
	return OfParts(figures[0].SpeedMPS, figures[1].SpeedMPS, daily, parts[0], parts[1])
}

func TestTheCasesThatThePageSharesGetTheirVerdicts(t *testing.T) {
	var cases struct {
		Periods []struct {
			Name, Verdict string
			Before, After [2]time.Time
		}
		Figures []struct {
			Name, Verdict string
			Daily         bool
			Band          float64
			Before, After []float64
		}
	}
	text, _ := os.ReadFile("testdata/cases.json")
	if err := json.Unmarshal(text, &cases); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases.Periods {
		if got := HoursOf(c.Before[0], c.Before[1], all).Unlike(HoursOf(c.After[0], c.After[1], all)); got != c.Verdict {
			t.Errorf("%s: got %q, want %q", c.Name, got, c.Verdict)
		}
	}
	for _, c := range cases.Figures {
		if got := verdictOn(c.Daily, c.Band, c.Before, c.After); got != c.Verdict {
			t.Errorf("%s: got %q, want %q", c.Name, got, c.Verdict)
		}
	}
}

func TestMomentsApartAreAlikeEvenAcrossMidnight(t *testing.T) {
	before, after := HoursOf(monday.Add(-time.Minute), monday, all), HoursOf(monday, monday.Add(time.Minute), all)
	if got := before.Unlike(after); got != "" {
		t.Error(got)
	}
}

func TestScatterIsSeldomCalledAChangeAndALargeChangeIsFound(t *testing.T) {
	const streets = 20_000
	random := rand.New(rand.NewPCG(1, 2))
	week := func(level float64) (days []float64) {
		for range 7 {
			days = append(days, level+0.4*random.NormFloat64())
		}
		return days
	}
	invented, missed := 0, 0
	for range streets {
		if got := verdictOn(true, 0, week(12), week(12)); got == Slower || got == Faster {
			invented++
		}
		if verdictOn(true, 0, week(12), week(9.5)) != Slower {
			missed++
		}
	}
	if invented > streets/4000 || missed > streets/100 {
		t.Errorf("of %d streets, %d got a change that they did not have, and %d were missed", streets, invented, missed)
	}
}
