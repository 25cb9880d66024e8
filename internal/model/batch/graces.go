package batch

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/gridline/gridline/internal/model/schedule"
)

// GracesHeader is where a station's reply states the city's grace_ms and, if it has a late_s, the two together, as in "500, 120500".
// A sender learns from it for how long a reading is worth resending, and needs no right to read the city.
const GracesHeader = "Gridline-Graces-Ms"

// SetGraces sets the GracesHeader, unless the schedule is the zero one of a station that does not know its city yet.
func SetGraces(h http.Header, times schedule.Schedule) {
	var lengths []string
	for _, length := range times.Lengths() {
		lengths = append(lengths, strconv.FormatInt(length.Milliseconds(), 10))
	}
	if times.First() > 0 {
		h.Set(GracesHeader, strings.Join(lengths, ", "))
	}
}

// Graces returns a schedule with the times of a GracesHeader, if there is a valid one.
func Graces(h http.Header) (schedule.Schedule, bool) {
	var lengths []int
	for text := range strings.SplitSeq(h.Get(GracesHeader), ",") {
		ms, err := strconv.Atoi(strings.TrimSpace(text))
		if err != nil {
			return schedule.Schedule{}, false
		}
		lengths = append(lengths, ms)
	}
	times, err := schedule.New(lengths[0], 0, 0).With(lengths[1:], 0)
	return times, err == nil
}
