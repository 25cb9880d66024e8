package streets

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Vehicles is a set of the kinds of vehicle that have their own rights of way.
type Vehicles uint8

const (
	Cars Vehicles = 1 << iota
	Trucks
	Buses
)

var vehicleNames = []string{"car", "truck", "bus"}

// A Closure is a part of a street that some vehicles may not drive, in one direction or both.
// It is no reason to cut the street, so that a new bus gate or bollard costs no segment its id.
type Closure struct {
	Along, Back Vehicles
	FromM, ToM  float64 // along the line
}

// Bars reports whether some vehicles may not drive between two distances along the line. They may go up to the closure.
func (c Closure) Bars(vehicles Vehicles, back bool, fromM, toM float64) bool {
	const slackM = 0.5 // The distances are rounded.
	barred := c.Along
	if back {
		barred = c.Back
	}
	return barred&vehicles != 0 && fromM < c.ToM-slackM && toM > c.FromM+slackM
}

// FormatClosures returns a street's property "closed". It is text, since not every GIS keeps lists.
func FormatClosures(closures []Closure) string {
	var entries []string
	for _, c := range closures {
		add := func(vehicles Vehicles, direction string) {
			var names []string
			for i, name := range vehicleNames {
				if vehicles&(1<<i) != 0 {
					names = append(names, name)
				}
			}
			if names != nil {
				entries = append(entries, fmt.Sprintf("%s %s %.1f-%.1f", strings.Join(names, ","), direction, c.FromM, c.ToM))
			}
		}
		add(c.Along&c.Back, "both")
		add(c.Along&^c.Back, "along")
		add(c.Back&^c.Along, "back")
	}
	return strings.Join(entries, "; ")
}

// ParseClosures reads what FormatClosures writes. Its errors are worded to follow the street's name.
func ParseClosures(text string) (closures []Closure, _ error) {
	const most = 200 // A search looks at all of them at each junction.
	for entry := range strings.SplitSeq(text, ";") {
		words := strings.Fields(entry)
		if len(words) == 0 {
			continue
		}
		c, ok := parseClosure(words)
		if !ok {
			return nil, fmt.Errorf(`is closed to %.60q, which is not like "car,truck back 0-120", of at least 1 m`, entry)
		} else if len(closures) == most {
			return nil, fmt.Errorf("is closed in over %d places", most)
		}
		closures = append(closures, c)
	}
	return closures, nil
}

func parseClosure(words []string) (c Closure, ok bool) {
	if len(words) != 3 || !slices.Contains([]string{"along", "back", "both"}, words[1]) {
		return c, false
	}
	for name := range strings.SplitSeq(words[0], ",") {
		i := slices.Index(vehicleNames, name)
		if i < 0 {
			return c, false
		}
		if words[1] != "back" {
			c.Along |= 1 << i
		}
		if words[1] != "along" {
			c.Back |= 1 << i
		}
	}
	from, to, _ := strings.Cut(words[2], "-")
	var fromErr, toErr error
	c.FromM, fromErr = strconv.ParseFloat(from, 64)
	c.ToM, toErr = strconv.ParseFloat(to, 64)
	return c, fromErr == nil && toErr == nil && c.ToM-c.FromM >= LeastClosedM-0.15
}

// LeastClosedM is the length of the shortest closure.
const LeastClosedM = 1
