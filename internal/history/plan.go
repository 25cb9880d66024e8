package history

import "github.com/gridline/gridline/internal/model/reading"

// A source is a day or a month that a request reads.
type source struct {
	timeRange
	sums []sumFile // nil if its bins must be read
}

// plan returns what is to be read for a period: of each day that has a selected bin, the coarsest sums that give the same answers as its bins.
func (h *History) plan(c *catalog, p *Period) (sources []source) {
	usable := func(u unit, days timeRange, length reading.Second) []sumFile {
		files := c.current(u, days)
		if files == nil || h.Moved.overlaps(days.from, days.to) || h.Masked.overlaps(days.from, max(days.to+p.times.Late(), reading.SecondOf(lastArrivalOf(files))+p.bin)) {
			return nil
		}
		for from := days.from; from < days.to; from += length {
			if step := p.stepOfAll(timeRange{from, from + length}); step == severalSteps || step != noStep && lastArrivalOf(files) >= p.arrivedBefore(step).Millis() {
				return nil
			}
		}
		return files
	}
	var end reading.Second
	for _, midnight := range c.midnights() {
		if midnight < end || !p.reads(dayAt(midnight)) || p.stepOfAll(dayAt(midnight)) == noStep {
			continue
		}
		s := source{timeRange: monthOf(midnight)}
		if s.from >= end {
			s.sums = usable(ofMonth, s.timeRange, s.to-s.from)
		}
		if s.sums == nil {
			s = source{dayAt(midnight), usable(ofDay, dayAt(midnight), day)}
		}
		if s.sums == nil {
			s.sums = usable(ofHour, s.timeRange, hour)
		}
		sources, end = append(sources, s), s.to
	}
	return sources
}

// What stepOfAll returns in place of a step.
const noStep, severalSteps = -1, -2

// stepOfAll returns the step that has all the bins of some whole hours.
func (p *Period) stepOfAll(hours timeRange) int {
	stepOf := func(start reading.Second) int {
		if step, selected := p.StepOf(start); selected && p.from <= start && start < p.to {
			return step
		}
		return noStep
	}
	step := stepOf(hours.from)
	for start := hours.from; start < hours.to; start += quarter {
		// A period may lie wholly within a quarter hour.
		if stepOf(start) != step || stepOf(start+quarter-p.bin) != step || start < p.from && p.from < start+quarter && stepOf(p.from) != step {
			return severalSteps
		}
	}
	return step
}
