package readfile

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
)

// A cell is one value of a file, in the type in which the file has it.
type cell struct {
	kind   kind
	text   string
	number float64 // of every kind but text; for a time, in Unix milliseconds
	bits   uint64  // of an integer
}

type kind uint8

const (
	null kind = iota
	text
	integer
	single // a float of 32 bits
	double
	instant
	local // a time without a zone, as if it were in UTC
)

func (c cell) String() string {
	switch c.kind {
	case null, text:
		return c.text
	case integer:
		if c.number < 0 {
			return strconv.FormatInt(int64(c.bits), 10)
		}
		return strconv.FormatUint(c.bits, 10)
	case single:
		return strconv.FormatFloat(c.number, 'f', -1, 32)
	case instant:
		return time.UnixMilli(int64(c.number)).UTC().Format(time.RFC3339Nano)
	case local:
		return time.UnixMilli(int64(c.number)).UTC().Format("2006-01-02 15:04:05.999")
	}
	return strconv.FormatFloat(c.number, 'f', -1, 64)
}

// isNull reports whether a text is one that R, pandas, a database or a spreadsheet writes for a missing value.
func isNull(written string) bool {
	switch written {
	case "", "-", "NA", "N/A", "n/a", "#N/A", "<NA>", "NaN", "nan", "NaT", "NULL", "null", "None", `\N`, "__HIVE_DEFAULT_PARTITION__":
		return true
	}
	return false
}

// numberIn takes a comma for the decimal sign. No position, speed or heading is large enough to have one between its thousands.
func numberIn(written string) (float64, bool) {
	if strings.IndexByte(written, ',') >= 0 {
		written = strings.Replace(written, ",", ".", 1)
	}
	n, err := strconv.ParseFloat(written, 64)
	return n, err == nil && !math.IsNaN(n)
}

// float returns the cell's number, which is NaN if it is missing. It reports false if the cell holds something else.
func (c *cell) float() (float64, bool) {
	switch c.kind {
	case null:
		return math.NaN(), true
	case text:
		written := strings.TrimSpace(c.text)
		if isNull(written) {
			return math.NaN(), true
		}
		return numberIn(written)
	}
	return c.number, c.kind < instant
}

// vehicle gives a whole number the same id in any type or spelling, since a column that had a null is often written as floats.
// It reports false for a float that is too large to have kept its last digits.
func (c *cell) vehicle() (id uint64, ok bool) {
	number, exactBelow := c.number, float64(1<<53)
	switch c.kind {
	case integer:
		return c.bits, true
	case single:
		exactBelow = 1 << 24
	case double:
	default:
		name := strings.TrimSpace(c.String())
		if isNull(name) {
			return NoVehicle, true
		}
		if first := name[0]; first != '-' && first-'0' > 9 {
			return reading.VehicleID(name), true
		}
		digits, fraction := name, ""
		if point := strings.IndexAny(name, ".,"); point > 0 {
			digits, fraction = name[:point], name[point+1:]
		}
		if strings.Trim(fraction, "0") == "" {
			if id, err := strconv.ParseUint(digits, 10, 64); err == nil {
				return id, true
			} else if id, err := strconv.ParseInt(digits, 10, 64); err == nil {
				return uint64(id), true
			}
		}
		// R writes 2e+07 and Java 2.0E7, but 2E7 may well be hexadecimal.
		number, ok = numberIn(name)
		if !ok || !strings.ContainsAny(name, "eE") || !strings.ContainsAny(name, ".,+") {
			return reading.VehicleID(name), true
		}
	}
	if math.IsNaN(number) {
		return NoVehicle, true
	} else if number != math.Trunc(number) {
		return reading.VehicleID(c.String()), true
	}
	return uint64(int64(number)), math.Abs(number) < exactBelow
}
