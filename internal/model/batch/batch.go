// Package batch is the binary form in which readings go to a station and acks come back.
//
// Each direction is a sequence of messages, each an eight-byte header and then fixed-size rows. Nothing needs parsing,
// and a reader knows from the header how much to wait for. A batch carries a number of the sender's choice, and its ack
// carries the same one, because batches are not acknowledged in order. docs/reference/formats.md is the reference for other
// implementations.
package batch

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// Path is where a client opens a stream, with a GET that upgrades to Protocol.
	Path = "/v1/readings/stream"
	// WritersPath is where a station of a data centre says which stations save the readings of each place.
	WritersPath = "/v1/readings/writers"
	// ClusterHeader, in a request for a stream, has it refused by any other cluster. An advertised address may lead elsewhere from a sender's network.
	ClusterHeader = "Gridline-Cluster"
	// Protocol names this format and its version.
	Protocol = "gridline-readings/4"
	// ThirdProtocol names the version whose acks say that a reading was delayed, but not its age.
	ThirdProtocol = "gridline-readings/3"
	// SecondProtocol names the version whose acks say only that a delayed reading was saved.
	SecondProtocol = "gridline-readings/2"
	// FirstProtocol names the version whose readings also have no heading or class.
	FirstProtocol = "gridline-readings/1"
	// MaxReadings is the most that one batch holds.
	MaxReadings = 1 << 14

	headerSize       = 8
	firstReadingSize = 26
	readingSize      = firstReadingSize + 3

	// tagsFlag in a batch's count says that its rows are followed by a tag for each.
	tagsFlag, tagSize = 1 << 16, 8
)

var le = binary.LittleEndian

// A Message is a batch or an ack, still encoded.
type Message struct {
	Number  uint32
	rows    []byte
	tags    []byte
	rowSize int
}

// Size is the length of the message's encoding.
func (m Message) Size() int { return headerSize + len(m.rows) + len(m.tags) }

// NextBatch returns the batch at the start of b. It reports false if b holds only part of one.
func NextBatch(b []byte) (Message, bool, error) { return next(b, readingSize) }

// NextFirstBatch is NextBatch for a stream of the FirstProtocol.
func NextFirstBatch(b []byte) (Message, bool, error) { return next(b, firstReadingSize) }

func next(b []byte, rowSize int) (Message, bool, error) {
	if len(b) < headerSize {
		return Message{}, false, nil
	}
	number, rows := le.Uint32(b), le.Uint32(b[4:]) // The upper two bytes are flags that announce optional columns.
	tags := 0
	if rows&tagsFlag != 0 && rowSize == readingSize {
		rows -= tagsFlag
		tags = tagSize * int(rows)
	}
	if rows > MaxReadings {
		return Message{}, false, fmt.Errorf("batch %d has %d rows, and at most %d are allowed", number, rows, MaxReadings)
	}
	end := headerSize + int(rows)*rowSize
	if len(b) < end+tags {
		return Message{}, false, nil
	}
	return Message{number, b[headerSize:end], b[end : end+tags], rowSize}, true, nil
}

// Append appends a batch of at most MaxReadings.
func Append(b []byte, number uint32, readings []reading.Reading) []byte {
	b = le.AppendUint32(le.AppendUint32(b, number), uint32(len(readings)))
	at, size := len(b), readingSize*len(readings)
	b = slices.Grow(b, size)[:at+size]
	var anyTag reading.Tag
	for i := range readings {
		r, row := &readings[i], (*[readingSize]byte)(b[at+readingSize*i:])
		le.PutUint64(row[0:], r.Vehicle)
		le.PutUint64(row[8:], uint64(r.Time))
		le.PutUint32(row[16:], uint32(r.Position.X))
		le.PutUint32(row[20:], uint32(r.Position.Y))
		le.PutUint16(row[24:], uint16(r.Speed))
		le.PutUint16(row[26:], uint16(r.Attributes.Heading()-1)) // NoHeading becomes 65535
		row[28] = byte(r.Attributes.Class())
		anyTag |= r.Tag
	}
	if anyTag != reading.NoTag {
		le.PutUint32(b[at-4:], uint32(len(readings))|tagsFlag)
		for i := range readings {
			b = le.AppendUint64(b, uint64(readings[i].Tag))
		}
	}
	return b
}

// Readings decodes a batch, in buffer's memory if that is large enough.
func (m Message) Readings(buffer []reading.Reading) []reading.Reading {
	return m.AppendReadings(buffer[:0])
}

// AppendReadings decodes a batch, after some other readings.
func (m Message) AppendReadings(all []reading.Reading) []reading.Reading {
	before, n := len(all), len(m.rows)/m.rowSize
	all = slices.Grow(all, n)[:before+n]
	readings := all[before:]
	for i := range readings {
		r, row := &readings[i], (*[firstReadingSize]byte)(m.rows[m.rowSize*i:])
		r.Vehicle = le.Uint64(row[0:])
		r.Time = int64(le.Uint64(row[8:]))
		r.Position = grid.Point{X: int32(le.Uint32(row[16:])), Y: int32(le.Uint32(row[20:]))}
		r.Speed = reading.Speed(le.Uint16(row[24:]))
		r.Attributes, r.Tag = 0, reading.NoTag
		if m.rowSize == readingSize {
			rest := m.rows[readingSize*i+firstReadingSize:]
			r.Attributes = attributesOf(le.Uint16(rest), reading.Class(rest[2]))
		}
	}
	for i := range len(m.tags) / tagSize {
		readings[i].Tag = reading.Tag(le.Uint64(m.tags[tagSize*i:]))
	}
	return all
}

// attributesOf returns attributes that are not valid if either field is out of range.
func attributesOf(degrees uint16, class reading.Class) reading.Attributes {
	heading := reading.Heading(degrees + 1)
	switch {
	case heading > 361 || class > reading.Bicycle:
		return math.MaxUint16
	case heading == 361:
		heading = 1
	}
	return reading.AttributesOf(heading, class)
}
