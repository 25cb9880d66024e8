package change

import (
	"math"
	"time"
)

// Hours are the selected time of a period, in order.
type Hours []Hour

// An Hour is one hour on the clocks, or a part of one.
type Hour struct {
	Start  time.Time // in the user's zone
	Length time.Duration
}

// HoursOf returns the hours between two times that are selected.
func HoursOf(from, to time.Time, selected func(time.Time) bool) (hours Hours) {
	for from.Before(to) {
		length := min(time.Duration(3600-60*from.Minute()-from.Second())*time.Second, to.Sub(from))
		if selected(from) {
			hours = append(hours, Hour{from, length})
		}
		from = from.Add(length)
	}
	return hours
}

// mostApart is the share of a period's time that may have no counterpart in the other period. It is large enough for any two months to be compared.
const mostApart = 0.1

// Unlike says why two periods cannot be compared. It is "" if they have the same mix of hours, and of weekdays, Saturdays and Sundays.
func (h Hours) Unlike(other Hours) string {
	switch {
	case len(h) == 0 || len(other) == 0:
		return OtherHours
	case max(h.end().Sub(other[0].Start), other.end().Sub(h[0].Start)) <= 15*time.Minute: // even if an hour strikes between them
		return ""
	case h.apart(other, time.Time.Hour) > mostApart:
		return OtherHours
	case h.apart(other, func(t time.Time) int { return 24*kindOfDay(t) + t.Hour() }) > mostApart:
		return OtherDays
	}
	return ""
}

func (h Hours) end() time.Time { return h[len(h)-1].Start.Add(h[len(h)-1].Length) }

// apart is the share of the time that would have to be of another kind for both periods to have the same mix.
func (h Hours) apart(other Hours, kind func(time.Time) int) (share float64) {
	var excess [3 * 24]float64
	for i, hours := range []Hours{h, other} {
		whole := 0.0
		for _, hour := range hours {
			whole += hour.Length.Seconds()
		}
		for _, hour := range hours {
			excess[kind(hour.Start)] += float64(1-2*i) * hour.Length.Seconds() / whole
		}
	}
	for _, e := range excess {
		share += math.Abs(e) / 2
	}
	return rounded(share)
}

// ByDays reports whether both periods have enough days to show how much days differ. Otherwise their parts are quarter hours.
func ByDays(before, after Hours) bool { return min(before.days(), after.days()) >= 4 }

func (h Hours) days() (n int) {
	for i := range h {
		if i == 0 || h[i].Start.YearDay() != h[i-1].Start.YearDay() {
			n++
		}
	}
	return n
}

func kindOfDay(t time.Time) int {
	return [7]int{time.Saturday: 1, time.Sunday: 2}[t.Weekday()]
}

func quarterOfDay(t time.Time) int { return 4*t.Hour() + t.Minute()/15 }
