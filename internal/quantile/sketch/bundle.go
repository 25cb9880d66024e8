package sketch

import (
	"encoding/binary"
	"strings"
)

// BundleLength is the number of panes in a Bundle.
const BundleLength = 16

// A Bundle is several panes in one immutable piece of memory. Small panes take less room that way, and the garbage
// collector has one object to find in place of many. All panes of the zero Bundle are empty.
type Bundle struct {
	data string // where each pane ends, and then the panes
}

const bundleHeader = 4 * BundleLength

// NewBundle copies panes into a bundle.
func NewBundle(panes *[BundleLength]Pane) Bundle {
	header := make([]byte, 0, bundleHeader)
	end := bundleHeader
	for _, p := range panes {
		end += p.Size()
		header = binary.LittleEndian.AppendUint32(header, uint32(end))
	}
	if end == bundleHeader {
		return Bundle{}
	}
	var data strings.Builder
	data.Grow(end)
	data.Write(header)
	for _, p := range panes {
		data.WriteString(p.data)
	}
	return Bundle{data.String()}
}

// At returns the ith pane, without copying it.
func (b Bundle) At(i int) Pane {
	if b.data == "" {
		return Pane{}
	}
	start := bundleHeader
	if i > 0 {
		start = b.end(i - 1)
	}
	if end := b.end(i); start < end {
		return Pane{b.data[start:end]}
	}
	return Pane{}
}

func (b Bundle) end(i int) int { return int(binary.LittleEndian.Uint32([]byte(b.data[4*i : 4*i+4]))) }

// Overhead is the memory that the bundle takes besides that of its panes.
func (b Bundle) Overhead() int { return min(len(b.data), bundleHeader) }
