package history

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/wallclock"
)

// MaxSteps is the most answers that a request may ask of one query.
const MaxSteps = 10_000

// A Period is a choice of bins, divided into steps.
type Period struct {
	from, to, step, bin reading.Second
	days                [7]bool // from Monday
	hours               [24]bool
	leftOut             [hour / quarter]bool // of the quarters of each hour
	zone                *time.Location
	hoursInCycle        int // 24 or 168 if the steps are the hours of a day or of a week
	partial             bool
	selected            []int // how many bins each step has

	times     schedule.Schedule
	open      reading.Second // the oldest second that is not sealed
	writtenMS int64          // the rows that had arrived by then should be in the store

	deleted reading.Second // unless 0, the query is deleted, and the rows that arrived before this were due by then

	earlier map[int]reading.Second // if set, only these steps are read, each with this value as its arrivedBefore
}

// A FieldError says what is wrong with one field of a request.
type FieldError struct{ Field, Problem string }

func (e *FieldError) Error() string { return e.Field + ": " + e.Problem }

func invalid(field, format string, args ...any) error {
	return &FieldError{field, fmt.Sprintf(format, args...)}
}

// NewPeriod checks the times of a request, for a city with bins of binS seconds.
func NewPeriod(r *api.HistoryRequest, binS int) (p *Period, err error) {
	p = &Period{from: reading.SecondOf(r.FromMS), to: reading.SecondOf(r.ToMS), step: reading.Second(r.StepS), bin: reading.Second(binS), partial: r.Partial}
	if r.StepS == 0 {
		p.step = p.to - p.from
	}
	switch span := p.to - p.from; {
	case r.FromMS%p.bin.Millis() != 0:
		return nil, invalid("from_ms", "%d is not a multiple of the bin, which is %d s", r.FromMS, binS)
	case r.ToMS%p.bin.Millis() != 0:
		return nil, invalid("to_ms", "%d is not a multiple of the bin, which is %d s", r.ToMS, binS)
	case span <= 0:
		return nil, invalid("to_ms", "it must be after from_ms")
	case p.step <= 0 || p.step%p.bin != 0 || span%p.step != 0:
		return nil, invalid("step_s", "%d must be a multiple of the bin, which is %d s, and divide the span of %d s", r.StepS, binS, span)
	case span/p.step > MaxSteps:
		return nil, invalid("step_s", "that makes %d steps, and the most is %d", span/p.step, MaxSteps)
	case r.GroupBy != "" && r.StepS != 0:
		return nil, invalid("group_by", "give group_by or step_s, not both")
	}
	if p.zone, err = wallclock.Zone(r.TZ); err != nil {
		return nil, invalid("tz", "%v", err)
	}
	if !parseRanges(r.Days, p.days[:], parseDays) {
		return nil, invalid("days", "%q is not a list of mon, tue, wed, thu, fri, sat and sun, or of ranges such as mon-fri", r.Days)
	}
	if !parseRanges(r.Hours, p.hours[:], parseHours) {
		return nil, invalid("hours", "%q is not a range of whole hours from 0 to 24, such as 7-10 or 20-6", r.Hours)
	}
	p.hoursInCycle = map[string]int{api.ByHour: 24, api.ByWeekdayHour: 7 * 24}[r.GroupBy]
	p.countBins()
	return p, nil
}

// parseRanges marks what a list of ranges names, or everything if the list is empty. A range wraps around.
func parseRanges(list string, marks []bool, parse func(string) (first, last int, ok bool)) bool {
	if list == "" {
		for i := range marks {
			marks[i] = true
		}
		return true
	}
	for part := range strings.SplitSeq(list, ",") {
		first, last, ok := parse(part)
		if !ok {
			return false
		}
		for marks[last] = true; first != last; first = (first + 1) % len(marks) {
			marks[first] = true
		}
	}
	return true
}

func parseDays(text string) (first, last int, ok bool) {
	names := []string{"mon", "tue", "wed", "thu", "fri", "sat", "sun"}
	from, to, isRange := strings.Cut(strings.ToLower(text), "-")
	if !isRange {
		to = from
	}
	first, last = slices.Index(names, from), slices.Index(names, to)
	return first, last, first >= 0 && last >= 0
}

func parseHours(text string) (first, last int, ok bool) {
	from, to, _ := strings.Cut(text, "-")
	start, err1 := strconv.ParseUint(from, 10, 8)
	end, err2 := strconv.ParseUint(to, 10, 8)
	return int(start), int(end+23) % 24, err1 == nil && err2 == nil && start < 24 && end <= 24 && start != end
}

// quarter is a quarter hour. Every zone's hours begin on one.
const quarter = 900

// OnlyQuarter selects just one quarter of each selected hour, counting from 0.
func (p *Period) OnlyQuarter(nth int) {
	for i := range p.leftOut {
		p.leftOut[i] = i != nth
	}
	p.countBins()
}

func (p *Period) countBins() {
	p.selected = make([]int, max(p.hoursInCycle, int((p.to-p.from)/p.step)))
	for start := p.from; start < p.to; {
		end := min(start/quarter*quarter+quarter, start+p.step-(start-p.from)%p.step)
		if step, ok := p.StepOf(start); ok {
			p.selected[step] += int((end - start) / p.bin)
		}
		start = end
	}
}

// StepOf returns the step to which a bin of the span belongs, if the bin is selected.
func (p *Period) StepOf(start reading.Second) (step int, selected bool) {
	_, offset := time.Unix(int64(start), 0).In(p.zone).Zone()
	const thursday = 3 * day // of the epoch
	hourOfWeek := int((start + reading.Second(offset) + thursday) / hour % (7 * 24))
	selected = p.days[hourOfWeek/24] && p.hours[hourOfWeek%24] && !p.leftOut[(start+reading.Second(offset)+thursday)%hour/quarter]
	if p.hoursInCycle > 0 {
		return hourOfWeek % p.hoursInCycle, selected
	}
	return int((start - p.from) / p.step), selected
}

// WriteTime is how long after its end a bin is in the store.
const WriteTime = 30 * time.Second

// CutOff has the answers count all additions that should be in the store at a time.
func (p *Period) CutOff(times schedule.Schedule, millis int64) {
	p.times, p.open, p.writtenMS = times, times.Open(millis), millis-WriteTime.Milliseconds()
}

// Deleted says that the query was deleted at some time. It must follow CutOff. The query's last bins go on getting their late readings.
// But earlier releases wrote none after a deletion, so a step that lacks them is answered as of the cut-off that it has.
func (p *Period) Deleted(millis int64) {
	if p.times.Late() > 0 {
		p.deleted = max(p.bin, p.times.Open(millis-WriteTime.Milliseconds())/p.bin*p.bin)
	}
}

// arrivedBefore returns the end of the last bin of arrival that a step counts. A step that has not ended is cut
// off at what should be written, or its newest bins would await additions that have yet to arrive.
func (p *Period) arrivedBefore(step int) reading.Second {
	if p.earlier != nil {
		return p.earlier[step]
	}
	start, end := p.Span(step)
	if end > p.open && p.times.Late() > 0 {
		end = start + p.bin
	}
	return p.times.RecentEnd(end, p.writtenMS) / p.bin * p.bin
}

// additionsBeforeMS returns the time before which an addition must have arrived for a step to count it. A city without late_s makes no
// additions, but may have those of an earlier cluster whose history it continues. Its own cut-offs would never reach them, so it
// counts them all, and an answer states the cut-off of the last.
func (p *Period) additionsBeforeMS(step int) int64 {
	if p.times.Late() == 0 && p.earlier == nil {
		return math.MaxInt64
	}
	return p.arrivedBefore(step).Millis()
}

// Steps is the number of answers for each query.
func (p *Period) Steps() int { return len(p.selected) }

// Selects reports whether a step has any selected bin.
func (p *Period) Selects(step int) bool { return p.selected[step] > 0 }

// Span returns the start and the end of a step. If steps are hours of the day or the week, each step spans the whole period.
func (p *Period) Span(step int) (start, end reading.Second) {
	if p.hoursInCycle > 0 {
		return p.from, p.to
	}
	start = p.from + reading.Second(step)*p.step
	return start, start + p.step
}

// Seconds returns how many seconds a step's selected bins have.
func (p *Period) Seconds(step int) reading.Second { return reading.Second(p.selected[step]) * p.bin }
