package bitpack

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestAnyColumnIsReadAsItWasWrittenAndNeverFromPartOfIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		usual := rapid.Uint32Max(1<<rapid.IntRange(0, 32).Draw(t, "width") - 1)
		n := rapid.IntRange(0, MaxLen).Draw(t, "length")
		values := rapid.SliceOfN(rapid.OneOf(usual, usual, usual, rapid.Uint32()), n, n).Draw(t, "values")
		b := Append(nil, values)
		got := slices.Repeat([]uint32{7}, n)
		r := Reader{Rest: b}
		r.Column(got)
		if r.Err != nil || len(r.Rest) > 0 || !slices.Equal(got, values) {
			t.Fatalf("got %v, %v", got, r)
		}
		for size := range b {
			r := Reader{Rest: b[:size]}
			r.Column(got)
			if r.Err == nil {
				t.Fatalf("%d of %d bytes were accepted", size, len(b))
			}
		}
	})
}

func TestAnyEvenColumnIsReadAsItWasWritten(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var values []byte
		shift := rapid.SampledFrom([]int{0, topShift}).Draw(t, "shift")
		for _, v := range rapid.SliceOf(rapid.Uint16Max(1<<rapid.IntRange(0, 16).Draw(t, "width")-1)).Draw(t, "values") {
			values = le.AppendUint16(values, v<<shift)
		}
		got := make([]byte, len(values))
		r := Reader{Rest: AppendEven(nil, values)}
		r.Even(got)
		if r.Err != nil || len(r.Rest) > 0 || !slices.Equal(got, values) {
			t.Fatalf("got %v, %v", got, r)
		}
	})
}

func TestOneLargeValueDoesNotWidenTheOthers(t *testing.T) {
	values := slices.Repeat([]uint32{5}, MaxLen)
	values[77] = 1 << 30
	if size := len(Append(nil, values)); size > 3*MaxLen/8+8 {
		t.Errorf("the column takes %d bytes", size)
	}
}

func TestARankedColumnIsReadBackWhateverItsValuesSizes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		values, usual, rare := make([]uint32, random.IntN(1<<random.IntN(12))), random.IntN(RankedBits+1), 1<<random.IntN(10)
		for i := range values {
			values[i] = random.Uint32N(1 << usual)
			if random.IntN(rare) == 0 {
				values[i] = 1<<random.IntN(RankedBits+1) - 1
			}
		}
		r, got := Reader{Rest: AppendRanked(nil, values)}, make([]uint32, len(values))
		r.Ranked(got)
		if r.Err != nil || len(r.Rest) > 0 || !slices.Equal(got, values) {
			t.Fatalf("%v is read as %v: %v", values, got, r.Err)
		}
	}
}

func TestDistinctValuesComeBackHoweverManyDiffer(t *testing.T) {
	for _, distinct := range []uint64{1, 100, 3000} {
		values := make([]uint64, 3000)
		for i := range values {
			values[i] = uint64(i) * 7 % distinct * 0x0123456789abcdef
		}
		r, got := Reader{Rest: AppendDistinct(nil, values)}, make([]uint64, len(values))
		size := len(r.Rest)
		ReadDistinct(&r, got)
		if !slices.Equal(got, values) || r.Err != nil || len(r.Rest) > 0 || distinct <= 100 && size > 2*len(values) {
			t.Errorf("%d values that differ take %d bytes, and give %v", distinct, size, r.Err)
		}
	}
}
