package rangecode

// A Bit learns how likely a bit is to be set.
type Bit struct {
	lean int16 // the probability that it is clear, less a half, in 65536ths
	seen uint8
}

// A Bit moves 1/(seen+2) of the way to each outcome. That is the running mean at first, which suits
// short messages, and later a moving average over about this many outcomes.
const memory = 100

var rates = func() (table [memory + 1]int32) {
	for seen := range table {
		table[seen] = 1 << 14 / int32(seen+2)
	}
	return table
}()

func (m *Bit) split(width uint64) uint64 { return width >> 16 * uint64(1<<15+int32(m.lean)) }

func (m *Bit) learn(set bool) {
	const limit = 1<<15 - 64 // no outcome is ever impossible
	target := int32(limit)
	if set {
		target = -limit
	}
	m.lean += int16((target - int32(m.lean)) * rates[m.seen] / (1 << 14))
	m.seen = min(m.seen+1, memory)
}

// A Number learns how many binary digits numbers have. The digits themselves are sent as they are.
type Number [1 << lengthBits]Bit

const (
	lengthBits = 4
	longLength = 1<<lengthBits - 1 // stands for all greater lengths too
)
