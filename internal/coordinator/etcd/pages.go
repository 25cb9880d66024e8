package etcd

import (
	"encoding/binary"
	"errors"
	"io"
)

// bbolt trusts every page number and length in its file. One flipped bit can make it loop until memory runs out, and its own
// consistency check has the same weakness. So the pages are validated here first.

const (
	headerBytes = 16 // the headers of a page, an element and a bucket all have this size
	branchPage  = 1
	leafPage    = 2
	bucketFlag  = 1 // marks a leaf element whose value is a nested bucket
	maxDepth    = 32
)

var errPages = errors.New("its pages do not make a tree")

// pages is a bbolt file, in the byte order of this machine.
type pages struct {
	file    io.ReaderAt
	size    uint64 // of one page
	visited []bool
}

var order = binary.NativeEndian

// check walks the tree under a page. Each page must be in the file, and reached once.
func (p *pages) check(id uint64, level int) error {
	if id >= uint64(len(p.visited)) || p.visited[id] {
		return errPages
	}
	p.visited[id] = true
	var header [headerBytes]byte
	if _, err := p.file.ReadAt(header[:], int64(id*p.size)); err != nil {
		return err
	}
	length := 1 + uint64(order.Uint32(header[12:]))
	if order.Uint64(header[:]) != id || id+length > uint64(len(p.visited)) {
		return errPages
	}
	page := make([]byte, length*p.size)
	if _, err := p.file.ReadAt(page, int64(id*p.size)); err != nil {
		return err
	}
	return p.checkElements(page, level)
}

func (p *pages) checkElements(page []byte, level int) error {
	if len(page) < headerBytes || level > maxDepth {
		return errPages
	}
	kind := order.Uint16(page[8:])
	count := int(order.Uint16(page[10:]))
	if len(page) < headerBytes*(1+count) || kind != leafPage && (kind != branchPage || count == 0) {
		return errPages
	}
	for i := range count {
		if err := p.checkElement(kind, page[headerBytes*(1+i):], level+1); err != nil {
			return err
		}
	}
	return nil
}

// checkElement checks the element at the start of b, which runs to the end of the page. A branch element's 32-bit fields are
// the key's offset and size, followed by a 64-bit page number. A leaf element's are flags, offset, key size and value size.
func (p *pages) checkElement(kind uint16, b []byte, level int) error {
	field := func(i int) uint64 { return uint64(order.Uint32(b[4*i:])) }
	if kind == branchPage {
		if field(0)+field(1) > uint64(len(b)) {
			return errPages
		}
		return p.check(order.Uint64(b[8:]), level)
	}
	start := field(1) + field(2)
	if start+field(3) > uint64(len(b)) {
		return errPages
	}
	switch value := b[start : start+field(3)]; {
	case field(0)&bucketFlag == 0:
		return nil
	case len(value) < headerBytes:
		return errPages
	case order.Uint64(value) != 0:
		return p.check(order.Uint64(value), level)
	case len(value) < 2*headerBytes || order.Uint16(value[headerBytes+8:]) != leafPage:
		return errPages
	default: // a small bucket has its one page inline
		return p.checkElements(value[headerBytes:], level)
	}
}
