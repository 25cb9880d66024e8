package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// maxRequestReadings keeps a body of tiny bad readings from causing a far larger reply.
const maxRequestReadings = 1 << 18

var (
	errTooMany    = fmt.Errorf("readings: more than %d in one request: send smaller batches", maxRequestReadings)
	errNoReadings = errors.New("readings: missing")
	errCompressed = errors.New("it is compressed: send plain JSON, or the binary stream, which takes a quarter of the bytes")
)

// A submission is a decoded request: the readings that can be offered, and why the others are invalid.
type submission struct {
	readings []reading.Reading
	invalid  []invalidReading
}

type invalidReading struct {
	index  int
	detail string
}

// The fields of a reading.
const (
	vehicleField = iota
	timeField
	lonField
	latField
	speedField
	headingField // this field and the later fields are optional
	classField
	tagField
	fieldCount
)

var fieldNames = [fieldCount]string{"vehicle", "time_ms", "lon", "lat", "speed_mps", "heading_deg", "class", "tag"}

// A decoder walks JSON token by token. That is what lets a reading of the wrong shape be
// stepped over, where decoding into a struct would fail the whole batch.
type decoder struct {
	json jsontext.Decoder
	body []byte
	sent submission
	// A message may give the heading -1 for none, as phones do while they stand. Its sender often never hears of a
	// refusal, which would leave out just the vehicles that are in a jam.
	isMessage bool
}

var decoderPool = sync.Pool{New: func() any { return new(decoder) }}

// decodeRequest reads {"readings": [...]}.
func decodeRequest(body []byte) (submission, error) {
	return decode(body, make([]reading.Reading, 0, len(body)/90+1), false)
}

// decodeMessage also takes one reading by itself, as a vehicle would publish it. The readings are in buffer's memory if that is large enough.
func decodeMessage(body []byte, buffer []reading.Reading) (submission, error) {
	return decode(body, buffer, true)
}

// Decode reads a message that holds one reading or {"readings": [...]}. It returns the good readings, and an error for each of the others.
func Decode(message []byte) (readings []reading.Reading, problems []error) {
	sent, err := decodeMessage(message, nil)
	if err != nil {
		return nil, []error{err}
	}
	for _, r := range sent.invalid {
		problems = append(problems, errors.New(r.detail))
	}
	return sent.readings, problems
}

func decode(body []byte, buffer []reading.Reading, isMessage bool) (submission, error) {
	if bytes.HasPrefix(body, []byte("\x1f\x8b")) {
		return submission{}, errCompressed
	}
	d := decoderPool.Get().(*decoder)
	defer decoderPool.Put(d)
	d.body, d.isMessage, d.sent = body, isMessage, submission{readings: buffer[:0]}
	defer func() { d.body, d.sent = nil, submission{} }()
	if !d.plain() {
		if err := d.general(); err != nil {
			return submission{}, err
		}
	}
	return d.sent, nil
}

func (d *decoder) general() error {
	err := d.whole((*decoder).request)
	if err == errNoReadings && d.isMessage {
		return d.whole((*decoder).element)
	}
	return err
}

func (d *decoder) whole(top func(*decoder) error) error {
	// A repeated name or a stray byte in one reading must not fail the others.
	d.json.Reset(bytes.NewBuffer(d.body), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	d.sent = submission{readings: d.sent.readings[:0]}
	err := top(d)
	if err == nil {
		if _, err = d.json.ReadToken(); err == io.EOF {
			return nil
		}
		return errors.New("malformed JSON: there is more after the end of the first value")
	}
	if err == io.EOF {
		return errors.New("malformed JSON: the body is empty")
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("malformed JSON at byte %d, in %.100q: %w", syntax.ByteOffset, syntax.JSONPointer, syntax.Err)
	}
	return err
}

func (d *decoder) request() error {
	if err := d.open('{', `the body must be an object: {"readings": [...]}`); err != nil {
		return err
	}
	found := false
	for d.json.PeekKind() != '}' {
		name, err := d.json.ReadValue()
		switch {
		case err != nil:
		case string(unquote(name)) != "readings":
			err = d.json.SkipValue()
		case found:
			err = errors.New("readings: given twice")
		default:
			found, err = true, d.list()
		}
		if err != nil {
			return err
		}
	}
	if !found {
		return errNoReadings
	}
	_, err := d.json.ReadToken()
	return err
}

func (d *decoder) open(kind jsontext.Kind, message string) error {
	token, err := d.json.ReadToken()
	if err == nil && token.Kind() != kind {
		return errors.New(message)
	}
	return err
}

func (d *decoder) list() error {
	if err := d.open('[', "readings: must be an array"); err != nil {
		return err
	}
	for d.json.PeekKind() != ']' {
		if err := d.element(); err != nil {
			return err
		}
	}
	_, err := d.json.ReadToken()
	return err
}

// element reads one reading. Its error is for malformed JSON, not for a bad reading.
func (d *decoder) element() error {
	index := d.count()
	if index == maxRequestReadings {
		return errTooMany
	}
	if d.json.PeekKind() != '{' {
		d.sent.invalid = append(d.sent.invalid, invalidReading{index, "a reading must be an object with vehicle, time_ms, lon, lat and speed_mps"})
		return d.json.SkipValue()
	}
	var f fields
	if err := d.object(&f); err != nil {
		return err
	}
	d.add(&f)
	return nil
}

func (d *decoder) count() int { return len(d.sent.readings) + len(d.sent.invalid) }

func (d *decoder) add(f *fields) {
	if text := f[headingField]; d.isMessage && len(text) > 0 && text[0] == '-' {
		if degrees, _ := strconv.ParseFloat(string(text), 64); degrees == -1 {
			f[headingField] = nil
		}
	}
	if r, detail := f.reading(); detail != "" {
		d.sent.invalid = append(d.sent.invalid, invalidReading{d.count(), detail})
	} else {
		d.sent.readings = append(d.sent.readings, r)
	}
}

func (d *decoder) object(f *fields) error {
	if _, err := d.json.ReadToken(); err != nil {
		return err
	}
	for d.json.PeekKind() != '}' {
		name, err := d.json.ReadValue()
		if err != nil {
			return err
		}
		field := fieldOf(unquote(name))
		value, err := d.json.ReadValue()
		if err != nil {
			return err
		}
		if field >= 0 {
			// The decoder's own slice is good only until its next call.
			end := int(d.json.InputOffset())
			f[field] = d.body[end-len(value) : end]
		}
	}
	_, err := d.json.ReadToken()
	return err
}

func fieldOf(name []byte) int {
	for field, known := range &fieldNames {
		if len(name) == len(known) && name[1] == known[1] && string(name) == known {
			return field
		}
	}
	return -1
}

// unquote returns the text of a well-formed JSON string.
func unquote(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	text, _ := jsontext.AppendUnquote(nil, quoted) // it replaces a lone surrogate, and says so
	return text
}

// fields holds the JSON text of each field of a reading, or nil.
type fields [fieldCount]jsontext.Value

// reading returns the reading, or else a detail that names the first field at fault.
func (f *fields) reading() (r reading.Reading, detail string) {
	var numbers [fieldCount]float64
	for field, text := range f[:headingField] {
		switch kind := text.Kind(); {
		case text == nil:
			return r, fieldNames[field] + ": missing"
		case kind == 'n':
			return r, fieldNames[field] + ": must not be null"
		case field == vehicleField && kind != '"':
			return r, "vehicle: must be a string"
		case field == vehicleField:
			r.Vehicle = reading.VehicleID(string(unquote(text)))
		case kind != '0':
			return r, fieldNames[field] + ": must be a number"
		default:
			// A number that is too large becomes an infinity, which is out of every range.
			numbers[field], _ = strconv.ParseFloat(string(text), 64)
		}
	}
	ms, lon, lat := numbers[timeField], numbers[lonField], numbers[latField]
	if ms < 0 || ms > 1<<53 || ms != math.Trunc(ms) {
		return r, "time_ms: must be a whole number of milliseconds from 0 to 2^53"
	}
	r.Time = int64(ms)
	var ok bool
	r.Position, ok = grid.PointAt(lon, lat)
	if !ok && math.Abs(lon) > 180 {
		return r, "lon: must be from -180 to 180"
	} else if !ok {
		return r, "lat: must be from -90 to 90"
	}
	r.Speed, ok = reading.SpeedOf(numbers[speedField])
	if !ok {
		return r, "speed_mps: must be from 0 to 163.80"
	}
	r.Attributes, detail = f.attributes()
	if detail == "" && f[tagField] != nil {
		r.Tag, detail = tagOf(f[tagField])
	}
	return r, detail
}

// tagOf reads a tag, which is a string or a whole number, as a route's often is. Any other number is refused, since it could be
// spelt in several ways.
func tagOf(text jsontext.Value) (_ reading.Tag, detail string) {
	switch kind := text.Kind(); {
	case kind == 'n':
		return reading.NoTag, ""
	case kind == '"':
		text = unquote(text)
	case kind != '0' || bytes.ContainsAny(text, ".eE"):
		return reading.NoTag, "tag: must be a string or a whole number"
	}
	tag, err := reading.ParseTag([]byte(text))
	if err != nil {
		return tag, "tag: must be " + reading.TagRule
	}
	return tag, ""
}

// attributes returns the optional fields, of which a null one is absent, or else a detail that names the one at fault.
func (f *fields) attributes() (_ reading.Attributes, detail string) {
	heading, class := reading.NoHeading, reading.Other
	var ok bool
	if text := f[headingField]; text != nil && text.Kind() != 'n' {
		degrees, err := strconv.ParseFloat(string(text), 64)
		heading, ok = reading.HeadingOf(degrees)
		if !ok || err != nil {
			return 0, "heading_deg: must be a number from 0 to 360, or null if there is none"
		}
	}
	if text := f[classField]; text != nil && text.Kind() != 'n' {
		if text.Kind() != '"' {
			return 0, "class: must be a string"
		}
		class, ok = reading.ParseClass(string(unquote(text)))
		if !ok {
			return 0, "class: must be car, truck, bus, tram, motorcycle, bicycle or other"
		}
	}
	return reading.AttributesOf(heading, class), ""
}
