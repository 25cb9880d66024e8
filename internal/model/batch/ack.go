package batch

import (
	"fmt"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// In the Protocol an ack's row is the status of the next reading, or else repeatFlag plus how many more have the status before it.
	// Readings after the last row are saved and punctual.
	statusSize = 2
	repeatFlag = 1 << 15

	// In earlier versions a row is a run of readings that share a status: its first index, its length and a code.
	runSize = 5
	// delayedCode is the code of a delayed reading in the ThirdProtocol.
	delayedCode = 16
)

// An AckForm is how a version states statuses.
type AckForm uint8

// The forms of an ack.
const (
	WithAges    AckForm = iota // the Protocol
	WithDelayed                // the ThirdProtocol
	Plain                      // earlier ones
)

// Append appends a batch's ack.
func (f AckForm) Append(b []byte, number uint32, statuses []reading.Status) []byte {
	start, rowSize := len(b), f.rowSize()
	b = le.AppendUint32(le.AppendUint32(b, number), 0)
	for i := 0; i < len(statuses); {
		first, code := i, f.code(statuses[i])
		for i < len(statuses) && f.code(statuses[i]) == code {
			i++
		}
		switch {
		case code == reading.Saved && (f != WithAges || i == len(statuses)):
		case f != WithAges:
			b = append(le.AppendUint16(le.AppendUint16(b, uint16(first)), uint16(i-first)), byte(code))
		case i-first == 1:
			b = le.AppendUint16(b, uint16(code))
		default:
			b = le.AppendUint16(le.AppendUint16(b, uint16(code)), uint16(repeatFlag+i-first-1))
		}
	}
	le.PutUint32(b[start+4:], uint32((len(b)-start-headerSize)/rowSize))
	return b
}

func (f AckForm) rowSize() int {
	if f == WithAges {
		return statusSize
	}
	return runSize
}

func (f AckForm) code(status reading.Status) reading.Status {
	switch {
	case f == WithAges || status.Age() == 0:
		return status
	case f == WithDelayed:
		return delayedCode
	}
	return reading.Saved
}

// Next returns the ack at the start of b. It reports false if b holds only part of one.
func (f AckForm) Next(b []byte) (Message, bool, error) { return next(b, f.rowSize()) }

// Statuses decodes the ack on a batch of n readings, in buffer's memory if that is large enough. It does not take the code of a delayed reading in the ThirdProtocol.
func (m Message) Statuses(buffer []reading.Status, n int) ([]reading.Status, error) {
	statuses := slices.Grow(buffer[:0], n)[:n]
	clear(statuses)
	done := 0
	for row := range slices.Chunk(m.rows, m.rowSize) {
		first, length, status := done, 1, reading.Status(le.Uint16(row))
		if m.rowSize == runSize {
			first, length, status = int(le.Uint16(row)), int(le.Uint16(row[2:])), reading.Status(row[4])
		} else if status >= repeatFlag && done > 0 {
			length, status = int(status-repeatFlag), statuses[done-1]
		}
		if first < done || first+length > n || status.Plain() > reading.Shed || status >= repeatFlag {
			return nil, fmt.Errorf("ack %d does not fit its batch of %d readings", m.Number, n)
		}
		for done = first; done < first+length; done++ {
			statuses[done] = status
		}
	}
	return statuses, nil
}
