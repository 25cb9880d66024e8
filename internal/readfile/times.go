package readfile

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // the machine may have no zones

	"github.com/gridline/gridline/internal/model/mistake"
	"github.com/gridline/gridline/internal/model/wallclock"
)

// longestMS is three thousand years.
const longestMS = 1e14

// inThousands matches a number of a billion or more, as a spreadsheet shows it.
var inThousands = regexp.MustCompile(`^\d{1,3}(?:([,.'\p{Zs}])\d{3}){3,}$`)

// directives translates strptime's directives to Go's layout. Go's seconds accept a fraction by themselves.
var directives = strings.NewReplacer(
	"%Y%m%d", "20060102", "%H%M%S", "150405", "%Y", "2006", "%y", "06", "%m", "1", "%d", "2", "%b", "Jan", "%B", "January", "%a", "Mon", "%A", "Monday",
	"%H", "15", "%I", "3", "%p", "PM", "%M", "04", "%S", "05", "%F", "2006-01-02", "%T", "15:04:05", ".%f", "", "%z", "", "%Z", "")

// timeLayouts returns the layouts of a time without its zone, which may follow any of them.
func timeLayouts(format string) ([]string, error) {
	if format == "" {
		return []string{
			"2006-01-02T15:04:05", "2006-01-02 15:04:05", "2006-01-02T15:04", "2006-01-02 15:04",
			"2006/1/2 15:04:05", "2006/1/2 15:04", "2006-01-02 3:04:05 PM", "20060102T150405",
		}, nil
	}
	layout := strings.TrimSpace(strings.TrimSuffix(directives.Replace(format), "Z"))
	sample := time.Date(2027, 11, 23, 19, 58, 0, 0, time.UTC)
	if back, _ := time.Parse(layout, sample.Format(layout)); !back.Equal(sample) || strings.Contains(layout, "%") {
		return nil, fmt.Errorf("--time-format %q must give the year, month, day, hour and minute, as '%%d/%%m/%%Y %%H:%%M:%%S' and '%%m/%%d/%%y %%I:%%M %%p' do", format)
	}
	return []string{layout}, nil
}

// time returns a row's time in Unix milliseconds, or what is wrong with it. A time that the clocks show twice has a second value.
func (p *parser) time(c, date cell) (ms, orMS int64, problem string) {
	if c.kind == integer && p.TimeFormat != "" {
		c = cell{kind: text, text: c.String()}
	}
	if c.kind == text {
		c = p.timeOfText(c, date)
		if c.kind == text {
			return 0, 0, c.text
		}
	}
	switch {
	case c.kind == null:
		return 0, 0, "is empty"
	case c.kind != instant && c.kind != local:
		// Half a microsecond makes up for what a float has lost.
		c.number = c.number*p.msPerUnit + 0.0005
		if p.TimeUnit == "" && math.Abs(c.number) < math.MaxInt64 && mistake.TimeUnit(int64(c.number)) != "" {
			return 0, 0, "seems not to be in milliseconds: give --time-unit s, us or ns"
		}
	}
	if !(math.Abs(c.number) < longestMS) {
		return 0, 0, "is out of range"
	}
	ms = int64(math.Floor(c.number))
	if c.kind != local {
		return ms, 0, ""
	}
	if p.Zone == nil {
		p.note(timeField, "has no zone, and is taken as UTC: see --tz")
		return ms, 0, ""
	}
	first, last, exists := wallclock.Instants(time.UnixMilli(ms), p.Zone)
	if !exists {
		return 0, 0, "is skipped by the clocks in " + p.Zone.String() + ": check --tz"
	} else if !first.Equal(last) {
		return first.UnixMilli(), last.UnixMilli(), "is in the hour that the clocks in " + p.Zone.String() + " repeat, so it could be either of two times"
	}
	return first.UnixMilli(), 0, ""
}

// timeOfText returns a cell of another kind, or one whose text is the problem.
func (p *parser) timeOfText(c, date cell) cell {
	written := strings.TrimSpace(c.text)
	if date.kind != null {
		written = strings.TrimSpace(date.String()) + " " + written
	}
	if len(written) < 8 || p.TimeFormat == "" && !strings.Contains(written, ":") {
		if mantissa, _, rounded := strings.Cut(written, "E+"); rounded && len(mantissa) <= len("1.70954") {
			return cell{kind: text, text: "has been rounded to a few digits, as a spreadsheet does"}
		}
		// In 1,500 the comma could be either kind.
		if n, ok := numberIn(written); ok && !(len(written) <= 8 && strings.Contains(written, ",")) {
			return cell{kind: double, number: n}
		} else if isNull(written) {
			return cell{}
		} else if groups := inThousands.FindStringSubmatch(written); groups != nil {
			return p.timeOfText(cell{kind: text, text: strings.ReplaceAll(written, groups[1], "")}, cell{})
		}
	}
	clock, zone := cutZone(written)
	for range p.timeLayouts {
		shown, err := time.Parse(p.timeLayouts[p.layout], clock)
		if err == nil {
			return inZone(shown, zone)
		}
		// Without colons, only the layout shows where the time ends.
		if rest, ok := errors.AsType[*time.ParseError](err); ok && rest.LayoutElem == "" && !strings.Contains(strings.TrimSuffix(clock, rest.ValueElem), ":") {
			if shown, err := time.Parse(p.timeLayouts[p.layout], strings.TrimSuffix(clock, rest.ValueElem)); err == nil {
				return inZone(shown, strings.TrimSpace(rest.ValueElem)+zone)
			}
		}
		p.layout = (p.layout + 1) % len(p.timeLayouts)
	}
	if p.TimeFormat != "" {
		return cell{kind: text, text: "does not fit --time-format"}
	}
	return cell{kind: text, text: "is neither a number nor like 2027-03-01 08:00:00: give --time-format, such as '%d/%m/%Y %H:%M:%S'"}
}

// cutZone cuts off whatever follows the time of day, such as Z, +01, -0600, UTC or Europe/Paris.
func cutZone(written string) (clock, zone string) {
	end := strings.IndexByte(written, ':')
	if end < 0 {
		return written, ""
	}
	for end < len(written) && ('0' <= written[end] && written[end] <= ':' || written[end] == '.' || written[end] == ',') {
		end++
	}
	if rest := strings.TrimLeft(written[end:], " "); strings.HasPrefix(rest, "AM") || strings.HasPrefix(rest, "PM") {
		end = len(written) - len(rest) + 2
	}
	return written[:end], strings.TrimLeft(written[end:], " ")
}

var zonesByName sync.Map

// inZone returns the instant at which a zone's clocks show a time, or else a cell whose text is the problem.
func inZone(shown time.Time, zone string) cell {
	if zone == "" {
		return cell{kind: local, number: float64(shown.UnixMilli())}
	}
	zone = strings.TrimPrefix(strings.TrimPrefix(zone, "UTC"), "GMT")
	if zone == "" || zone[0] == 'Z' && (len(zone) == 1 || zone[1] == '[') {
		return cell{kind: instant, number: float64(shown.UnixMilli())}
	}
	if minutes, ok := offsetIn(zone); ok {
		return cell{kind: instant, number: float64(shown.UnixMilli() - 60_000*minutes)}
	}
	// An abbreviation such as CST or IST stands for several zones.
	location, known := zonesByName.Load(zone)
	if !known && strings.Contains(zone, "/") {
		if loaded, err := time.LoadLocation(zone); err == nil {
			location, _ = zonesByName.LoadOrStore(strings.Clone(zone), loaded)
		}
	}
	if location == nil {
		return cell{kind: text, text: "has a zone that is not UTC, an offset or a name such as Europe/Paris"}
	}
	if first, last, exists := wallclock.Instants(shown, location.(*time.Location)); exists && first.Equal(last) {
		return cell{kind: instant, number: float64(first.UnixMilli())}
	}
	return cell{kind: text, text: "is skipped or repeated by the clocks of its zone"}
}

// offsetIn reads +01, +0100 or +01:00, which a zone's name may follow.
func offsetIn(zone string) (minutes int64, ok bool) {
	if end := strings.IndexAny(zone, " ["); end > 0 {
		zone = zone[:end]
	}
	if zone[0] != '+' && zone[0] != '-' {
		return 0, false
	}
	hh, mm := zone[1:min(3, len(zone))], strings.TrimPrefix(zone[min(3, len(zone)):], ":")
	hours, ok := twoDigits(hh)
	if mm != "" && ok {
		minutes, ok = twoDigits(mm)
	}
	ok = ok && hours < 24 && minutes < 60
	if zone[0] == '-' {
		return -60*hours - minutes, ok
	}
	return 60*hours + minutes, ok
}

func twoDigits(s string) (int64, bool) {
	if len(s) != 2 || s[0]-'0' > 9 || s[1]-'0' > 9 {
		return 0, false
	}
	return int64(s[0]-'0')*10 + int64(s[1]-'0'), true
}
