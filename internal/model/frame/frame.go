package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Frame is the readings that one group saved in one second.
type Frame struct {
	Group     city.StationID
	Second    reading.Second
	Shares    []Share    // the second's own readings, in order of cell
	Delayed   []Share    // readings of earlier seconds that arrived in this second, in order of cell. No such share is empty.
	Transfers []Transfer // in order of cell
	// Whole lists home cells of which the frame has all slots. Such a cell has no share if it has no readings.
	Whole Spans
	// Shards lists the shards of which the group is the home in this second, in the form of city.ListShards.
	Shards []city.ShardID
	// StandsIn marks a frame that no station sent: a merger has made it to stand for slots that it knows to be empty. Such a frame says
	// nothing of the shards that it does not list, and is never encoded.
	StandsIn bool
	Observation
	Graces
}

// Homes returns, in order, the shards of which the group is the home in the frame's second. No other group's frame has their delayed readings.
func (f *Frame) Homes() []city.ShardID { return city.ShardsOr(f.Shards, f.Group) }

// IsHomeOf reports whether a shard is one of the Homes.
func (f *Frame) IsHomeOf(shard city.ShardID) bool {
	_, listed := slices.BinarySearch(f.Shards, shard)
	return listed || f.Shards == nil && shard == f.Group
}

// An Observation is what a group has measured of the traffic that its frame does not show.
type Observation struct {
	// Unobserved says that a reading which came on time may not have been saved: the
	// group was down, or did not own the slots yet. What was saved is all here.
	Unobserved bool
	// Shed is the fraction of the group's readings that were turned away for lack of room, apart from those that Refused counts by cell.
	// In a later frame it is what that grace adds to the fraction of all the second's readings.
	Shed reading.Share
	// HomeSilent says that the group's own station was out of touch, so that its senders may have reached nobody.
	HomeSilent bool
	Feeders    Feeders
	Refused    []Refusal // in order of cell and class
	// ShedDelayed is what the delayed readings that were shed in this second add to Shed of their own seconds, in order of age.
	// It ends with the shares that say what an outage or a silence may have kept from coming, which are for all Younger ages too.
	ShedDelayed []AgedShare
}

// Missed returns the part of the traffic, from 0 to 1, that the frame may not show.
func (o *Observation) Missed() float64 {
	if o.Unobserved {
		return 1
	}
	return o.Shed.Fraction()
}

// A Transfer says that another group owns some slots of one of this group's own cells.
type Transfer struct {
	Cell  grid.Cell
	Slots reading.Slots
	To    city.StationID
}

// The encoding is a header, the optional parts that its flags name, a row for each share, a row for each transfer, and then each share's columns.
// The shares of delayed readings follow the others, and are known by their ages.
const (
	version    = 2
	headerSize = 24
	rowSize    = 16
)

// The flags are the byte after the version, which is followed by Shed.
const (
	unobservedFlag = 1 << iota
	homeSilentFlag
	refusedFlag     // the head ends with the number of refusals, and a row for each
	gracesFlag      // the header is followed by the Graces
	feedersFlag     // and then by the Feeders
	shedDelayedFlag // and then by ShedDelayed
	shardsFlag      // and then by two lists of ids, each after its length: the Shards, and the FeedIDs
	wholeFlag       // and then by Whole
)

var le = binary.LittleEndian

// Encode returns the frame's bytes.
func (f *Frame) Encode() []byte {
	size := headerSize + agedShareSize*(1+len(f.ShedDelayed)) + rowSize*(len(f.Shares)+len(f.Delayed)+len(f.Transfers)+len(f.Refused)+1+min(len(f.Later), 2)) + feedersHeaderSize + 4*(len(f.Feeders.Silent)+len(f.Feeders.Watched))
	for s := range f.AllShares {
		size += s.Size()
	}
	b := make([]byte, 0, size+trailerSize+4*(3+len(f.Shards)+2*len(f.Feeders.Feeds))+6*len(f.Whole))
	flags := uint16(f.Shed) << 8
	if f.Unobserved {
		flags |= unobservedFlag
	}
	if f.HomeSilent {
		flags |= homeSilentFlag
	}
	if len(f.Refused) > 0 {
		flags |= refusedFlag
	}
	if !f.Graces.none() {
		flags |= gracesFlag
	}
	if !f.Feeders.None() {
		flags |= feedersFlag
	}
	if len(f.ShedDelayed) > 0 {
		flags |= shedDelayedFlag
	}
	if f.Shards != nil {
		flags |= shardsFlag
	}
	if len(f.Whole) > 0 {
		flags |= wholeFlag
	}
	b = le.AppendUint32(le.AppendUint16(le.AppendUint16(b, version), flags), uint32(f.Group))
	b = le.AppendUint64(b, uint64(f.Second))
	b = le.AppendUint32(le.AppendUint32(b, uint32(len(f.Shares)+len(f.Delayed))), uint32(len(f.Transfers)))
	if !f.Graces.none() {
		b = f.Graces.append(b)
	}
	if !f.Feeders.None() {
		b = f.Feeders.append(b)
	}
	if len(f.ShedDelayed) > 0 {
		b = appendAgedShares(b, f.ShedDelayed)
	}
	if f.Shards != nil {
		b = appendIDs(appendIDs(b, f.Shards), f.Feeders.FeedIDs())
	}
	if len(f.Whole) > 0 {
		b = f.Whole.append(b)
	}
	if len(f.Refused) > 0 {
		b = le.AppendUint32(b, uint32(len(f.Refused)))
	}
	for _, r := range f.Refused {
		b = r.appendRow(b)
	}
	for s := range f.AllShares {
		b = appendRow(b, s.Cell, uint32(s.shape()), s.Slots)
	}
	for _, t := range f.Transfers {
		b = appendRow(b, t.Cell, uint32(t.To), t.Slots)
	}
	for s := range f.AllShares {
		b = s.appendColumns(b)
	}
	return b
}

// Decode reads a frame whose columns alias b. It checks the structure, that each share's speeds are in order, and that speeds, attributes,
// tags and ages are in range. The caller, who knows the grid, must check that the cells exist.
func Decode(b []byte) (Frame, error) { return DecodeIn(new([]Share), b) }

// DecodeIn is Decode, and keeps the shares in a buffer, which it replaces if that is too small.
func DecodeIn(shares *[]Share, b []byte) (Frame, error) {
	f, _, err := openWithTrailer(b, (*shareBuffer)(shares))
	for s := range f.AllShares {
		if !ascending(s.Speeds) {
			return Frame{}, fmt.Errorf("frame has speeds out of order or range in cell %d", s.Cell)
		}
		for _, a := range s.Attributes {
			if !a.ValidSaved() {
				return Frame{}, fmt.Errorf("frame has a heading or class out of range in cell %d", s.Cell)
			}
		}
		if len(s.Tags) > 0 && !slices.Max(s.Tags).Valid() {
			return Frame{}, fmt.Errorf("frame has a tag out of range in cell %d", s.Cell)
		}
		if slices.ContainsFunc(s.Ages, badAge) {
			return Frame{}, fmt.Errorf("frame has an age out of range in cell %d", s.Cell)
		}
	}
	return f, err
}

// Reopen is Decode for bytes that were checked before. It skips the check of the readings.
func Reopen(b []byte) Frame {
	f, _ := open(b)
	return f
}

// Borrow is Reopen for a frame that is looked at only for a moment. Its lists of shares are valid until release is called.
func Borrow(b []byte) (f Frame, release func()) {
	buffer := newShareBuffer()
	f, _, _ = openWithTrailer(b, buffer)
	return f, buffer.release
}

// A head is the start of an encoded frame, which a compressed one has too: the header, and the optional parts.
type head struct {
	bytes             []byte
	flags             byte
	shares, transfers int
	graces, feeders   []byte
	shedDelayed       []byte
	shards, feeds     []byte
	lists             int // where Whole and the refusals begin in bytes
	whole             []byte
	refusalRows       []byte // the end of bytes
}

// split returns the head of a frame, and the bytes after it.
func split(b []byte) (h head, rest []byte, err error) {
	if len(b) < headerSize {
		return h, nil, errTruncated
	}
	if v := le.Uint16(b); v != version {
		return h, nil, fmt.Errorf("frame has format %d, and this program reads %d", v, version)
	}
	h.flags = b[2]
	h.shares, h.transfers, rest = int(le.Uint32(b[16:])), int(le.Uint32(b[20:])), b[headerSize:]
	if h.flags&gracesFlag != 0 {
		size := gracesSize(rest)
		if len(rest) < size {
			return h, nil, errTruncated
		}
		h.graces, rest = rest[:size], rest[size:]
	}
	if h.flags&feedersFlag != 0 {
		size := feedersSize(rest)
		if len(rest) < size || size == feedersHeaderSize {
			return h, nil, errTruncated
		}
		h.feeders, rest = rest[:size], rest[size:]
	}
	if h.flags&shedDelayedFlag != 0 {
		size := agedSharesSize(rest)
		if len(rest) < size || size == agedShareSize {
			return h, nil, errTruncated
		}
		h.shedDelayed, rest = rest[agedShareSize:size], rest[size:]
	}
	if h.flags&shardsFlag != 0 {
		for _, list := range [...]*[]byte{&h.shards, &h.feeds} {
			if len(rest) < 4 || len(rest)/4-1 < int(le.Uint32(rest)) {
				return h, nil, errTruncated
			}
			*list = rest[4:][:4*int(le.Uint32(rest))]
			rest = rest[4+len(*list):]
		}
	}
	h.lists = len(b) - len(rest)
	if h.flags&wholeFlag != 0 {
		if len(rest) < 4 || le.Uint32(rest) == 0 || len(rest)-4 < int(le.Uint32(rest)) {
			return h, nil, errTruncated
		}
		h.whole = rest[4:][:int(le.Uint32(rest))]
		rest = rest[4+len(h.whole):]
	}
	if h.flags&refusedFlag != 0 {
		if len(rest) < 4 || le.Uint32(rest) == 0 || (len(rest)-4)/rowSize < int(le.Uint32(rest)) {
			return h, nil, errTruncated
		}
		h.refusalRows = rest[4:][:rowSize*int(le.Uint32(rest))]
		rest = rest[4+len(h.refusalRows):]
	}
	h.bytes = b[:len(b)-len(rest)]
	return h, rest, nil
}

func open(b []byte) (Frame, error) {
	f, _, err := openWithTrailer(b, new(shareBuffer))
	return f, err
}

// A shareBuffer has the shares of a frame that is looked at only for a moment.
type shareBuffer []Share

var shareBuffers = sync.Pool{New: func() any { return new(shareBuffer) }}

func newShareBuffer() *shareBuffer { return shareBuffers.Get().(*shareBuffer) }

func (b *shareBuffer) release() {
	clear(*b)
	shareBuffers.Put(b)
}

var everyCell = Spans{{Last: math.MaxUint32}}

func openWithTrailer(b []byte, buffer *shareBuffer) (_ Frame, trailer []byte, _ error) {
	return openSome(b, buffer, everyCell)
}

// openSome decodes a frame's structure, and returns the frame and its trailer. It keeps only the shares of the given cells, in buffer. The
// columns alias b, and their values are not checked.
func openSome(b []byte, buffer *shareBuffer, cells Spans) (_ Frame, trailer []byte, _ error) {
	h, rows, err := split(b)
	if err != nil {
		return Frame{}, nil, err
	}
	f := Frame{Group: city.StationID(le.Uint32(b[4:])), Second: reading.Second(le.Uint64(b[8:]))}
	f.Observation = Observation{Unobserved: h.flags&unobservedFlag != 0, Shed: reading.Share(b[3]), HomeSilent: h.flags&homeSilentFlag != 0}
	if h.flags&gracesFlag != 0 {
		if f.Graces, err = readGraces(h.graces); err != nil {
			return Frame{}, nil, err
		}
	}
	if h.flags&feedersFlag != 0 {
		f.Feeders = readFeeders(h.feeders)
	}
	if f.ShedDelayed, err = readAgedShares(h.shedDelayed); err != nil {
		return Frame{}, nil, err
	}
	if h.flags&shardsFlag != 0 {
		f.Shards = readIDs(h.shards)
		f.Feeders.SetFeedIDs(readIDs(h.feeds))
	}
	if f.Whole, err = readSpans(h.whole); err != nil {
		return Frame{}, nil, err
	}
	if f.Refused, err = readRefusals(h.refusalRows); err != nil {
		return Frame{}, nil, err
	}
	shares, transfers := h.shares, h.transfers
	if len(rows)/rowSize < shares+transfers {
		return Frame{}, nil, errTruncated
	}
	columns := rows[rowSize*(shares+transfers):]
	if room := min(shares, 2*cells.Len()); *buffer == nil || cap(*buffer) < room {
		*buffer = make(shareBuffer, room+cap(*buffer)/8) // A buffer that is used again gets room for a fuller frame.
	}
	*buffer = (*buffer)[:0]
	punctual, wanted, delayed := 0, cells, false
	for i := range shares {
		cell, word, slots := readRow(rows[rowSize*i:])
		sh := shape(word)
		size := sh.size()
		switch {
		case len(columns) < size || sh != 0 && sh.readings() == 0:
			return Frame{}, nil, errTruncated
		case delayed && sh&hasAges == 0:
			return Frame{}, nil, errors.New("frame has punctual readings after delayed ones")
		case !delayed && sh&hasAges != 0:
			wanted, delayed = cells, true
		}
		if wanted.advanceTo(cell) {
			*buffer = append(*buffer, Share{Cell: cell, Slots: slots})
			(*buffer)[len(*buffer)-1].aliasColumns(columns, sh)
		}
		columns = columns[size:]
		if !delayed {
			punctual = len(*buffer)
		}
	}
	f.Shares = *buffer
	if punctual < len(f.Shares) {
		f.Shares, f.Delayed = f.Shares[:punctual:punctual], f.Shares[punctual:]
	}
	for i := range transfers {
		cell, to, slots := readRow(rows[rowSize*(shares+i):])
		f.Transfers = append(f.Transfers, Transfer{cell, slots, city.StationID(to)})
	}
	if !f.mayEndWith(columns) {
		return Frame{}, nil, errors.New("frame has bytes after its end")
	}
	return f, columns, f.checkQuiet()
}

var errTruncated = errors.New("frame is cut short")

func appendRow(b []byte, cell grid.Cell, n uint32, slots reading.Slots) []byte {
	return le.AppendUint64(le.AppendUint32(le.AppendUint32(b, uint32(cell)), n), uint64(slots))
}

func appendIDs(b []byte, ids []city.StationID) []byte {
	b = le.AppendUint32(b, uint32(len(ids)))
	for _, id := range ids {
		b = le.AppendUint32(b, uint32(id))
	}
	return b
}

// readIDs never returns nil.
func readIDs(b []byte) []city.StationID {
	ids := make([]city.StationID, len(b)/4)
	for i := range ids {
		ids[i] = city.StationID(le.Uint32(b[4*i:]))
	}
	return ids
}

func readRow(b []byte) (grid.Cell, uint32, reading.Slots) {
	return grid.Cell(le.Uint32(b)), le.Uint32(b[4:]), reading.Slots(le.Uint64(b[8:]))
}

// ascending reports whether speeds are sorted and in range. It compares four at a time with their successors. A speed
// in range has its top bit clear. If that bit is set in the successor, it survives the subtraction only where the order
// is right.
func ascending(speeds []reading.Speed) bool {
	const tops = 0x8000_8000_8000_8000
	ordered := uint64(tops)
	for b := bytesOf(speeds); len(b) >= 10; b, speeds = b[8:], speeds[4:] {
		these, next := le.Uint64(b), le.Uint64(b[2:])
		ordered &= ((next | tops) - these) &^ these
	}
	if ordered != tops {
		return false
	}
	var last reading.Speed
	for _, s := range speeds {
		if s < last {
			return false
		}
		last = s
	}
	return last <= reading.MaxSpeed
}
