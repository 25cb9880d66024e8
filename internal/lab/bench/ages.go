package bench

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
)

// An ageList has the ages with which the readings of a station's second were acknowledged, each as its difference from plannedAge.
// That depends mostly on how near to a seal the reading was sent, so in that order the list compresses well. An empty one has no differences.
type ageList []byte

var (
	ageEncoder = sync.OnceValue(func() *zstd.Encoder { e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest)); return e })
	ageDecoder = sync.OnceValue(func() *zstd.Decoder { d, _ := zstd.NewReader(nil); return d })
)

// plannedAge is the age that a reading has when it is first sent.
func plannedAge(c *city.City, batch *load.StationSecond, i int) int64 {
	return min(max(0, int64(batch.ReceivedMS[i])-int64(c.GraceMS)-1)/1000, int64(c.LateS))
}

// byPhase sorts the indexes of the readings by the hundredth of a second in which they are sent.
func byPhase(batch *load.StationSecond) []int {
	var starts [101]int
	for _, ms := range batch.ReceivedMS {
		starts[1+ms/10%100]++
	}
	for phase := range 100 {
		starts[phase+1] += starts[phase]
	}
	order := make([]int, len(batch.ReceivedMS))
	for i, ms := range batch.ReceivedMS {
		order[starts[ms/10%100]] = i
		starts[ms/10%100]++
	}
	return order
}

func agesOf(c *city.City, batch *load.StationSecond) ageList {
	if c.LateS == 0 {
		return nil
	}
	plain := make([]byte, 0, len(batch.Ages))
	for _, i := range byPhase(batch) {
		plain = binary.AppendVarint(plain, int64(batch.Ages[i])-plannedAge(c, batch, i))
	}
	if !slices.ContainsFunc(plain, func(b byte) bool { return b != 0 }) {
		return nil
	}
	return slices.Clone(ageEncoder().EncodeAll(plain, nil))
}

// fill sets the ages of a batch that has been made again.
func (l ageList) fill(c *city.City, batch *load.StationSecond) error {
	batch.Ages = batch.Ages[:0]
	for i := range batch.Readings {
		batch.Ages = append(batch.Ages, uint16(plannedAge(c, batch, i)))
	}
	if len(l) == 0 {
		return nil
	}
	plain, err := ageDecoder().DecodeAll(l, nil)
	if err != nil {
		return err
	}
	for _, i := range byPhase(batch) {
		difference, size := binary.Varint(plain)
		if size <= 0 {
			return errors.New("a list of ages is cut short")
		}
		batch.Ages[i], plain = batch.Ages[i]+uint16(difference), plain[size:]
	}
	return nil
}
