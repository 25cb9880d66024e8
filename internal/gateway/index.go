package gateway

// A keyIndex finds a query's ring by its key. Keys are handed out in order, so it keeps them in blocks. The map of
// blocks then stays in the CPU's cache, and the one place that does not can be fetched ahead.
type keyIndex map[uint64]*keyBlock

type keyBlock [keysPerBlock]*windowRing

const keysPerBlock = 32

var noRing *windowRing

// place returns where a key's ring, or nil, is kept. It is for reading only.
func (x keyIndex) place(key uint64) **windowRing {
	if block := x[key/keysPerBlock]; block != nil {
		return &block[key%keysPerBlock]
	}
	return &noRing
}

// set removes the key if r is nil.
func (x keyIndex) set(key uint64, r *windowRing) {
	block := x[key/keysPerBlock]
	if block == nil {
		block = new(keyBlock)
		x[key/keysPerBlock] = block
	}
	block[key%keysPerBlock] = r
	if *block == (keyBlock{}) {
		delete(x, key/keysPerBlock)
	}
}
