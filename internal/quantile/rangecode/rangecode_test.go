package rangecode

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestAnyMixOfValuesIsDecodedAsItWasEncoded(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		values := make([]uint64, random.IntN(500))
		e := NewEncoder([]byte{255})
		var bit Bit
		var number Number
		for i := range values {
			v := random.Uint64() >> random.IntN(65)
			values[i] = v
			e.Number(&number, v)
			e.Bit(&bit, v%50 != 0)
			e.Uniform(uint32(v%math.MaxUint32), math.MaxUint32)
			e.Raw(v, 64)
		}
		b := e.Finish()
		d := NewDecoder(b[1:])
		bit = Bit{}
		number = Number{}
		for _, v := range values {
			if d.Number(&number) != v || d.Bit(&bit) != (v%50 != 0) || d.Uniform(math.MaxUint32) != uint32(v%math.MaxUint32) || d.Raw(64) != v {
				t.Fatalf("seed %d: %d was misread", seed, v)
			}
		}
		if b[0] != 255 || !d.Finished() {
			t.Fatalf("seed %d: the bytes before the values changed, or some are left over", seed)
		}
	}
}

func TestARareBitCostsAboutItsEntropy(t *testing.T) {
	const n, entropy = 80_000, 0.469
	random := rand.New(rand.NewPCG(1, 0))
	e := NewEncoder(nil)
	var bit Bit
	for range n {
		e.Bit(&bit, random.IntN(10) == 0)
	}
	if each := 8 * float64(len(e.Finish())) / n; each > 1.03*entropy {
		t.Errorf("%.3f bits each", each)
	}
}
