package flags

import (
	"testing"
	"time"
	_ "time/tzdata"
)

func TestADayBeginsWhenItsDateDoesThoughTheClocksSkipMidnight(t *testing.T) {
	santiago, err := time.LoadLocation("America/Santiago")
	if err != nil {
		t.Fatal(err)
	}
	now := time.Date(2024, 9, 15, 12, 0, 0, 0, santiago)
	for text, want := range map[string]string{
		"2024-09-08":           "2024-09-08T01:00:00-03:00",
		"2024-09-08 00:30":     "2024-09-08T01:00:00-03:00",
		"7d":                   "2024-09-08T01:00:00-03:00",
		"8d":                   "2024-09-07T00:00:00-04:00",
		"07:30":                "2024-09-15T07:30:00-03:00",
		"2024-09-08T03:30:00Z": "2024-09-07T23:30:00-04:00",
	} {
		if got := (LocalTime{text}).at(now).Format(time.RFC3339); got != want {
			t.Errorf("%s is %s, want %s", text, got, want)
		}
	}
}
