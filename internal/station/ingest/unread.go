package ingest

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/access"
)

// JSON that is refused undecoded has no known place. It is counted as shed where its token's last decoded readings lay.

const (
	// A token's sample has up to sampleSize readings, and takes up to sampledOfRequest from each request.
	sampleSize, sampledOfRequest = 256, 64
	// mostSampledTokens bounds the memory of the samples.
	mostSampledTokens = 1024
)

// A sample is some of a token's latest readings.
type sample struct {
	readings   []reading.Reading
	next, used int // the place of the next reading that is added, and of the next that is handed out
}

// samples are by token. Only the station's logic uses them.
type samples map[access.Digest]*sample

func (all samples) add(p *access.Principal, readings []reading.Reading) {
	s := all[p.Digest()]
	if s == nil {
		if len(all) >= mostSampledTokens {
			clear(all)
		}
		s = new(sample)
		all[p.Digest()] = s
	}
	taken := min(len(readings), sampledOfRequest)
	for i := range taken {
		r := readings[i*len(readings)/taken]
		if len(s.readings) < sampleSize {
			s.readings = append(s.readings, r)
		} else {
			s.readings[s.next], s.next = r, (s.next+1)%sampleSize
		}
	}
}

// like returns up to most readings of a token's sample. Successive calls go through the whole sample.
func (all samples) like(token access.Digest, most int) []reading.Reading {
	s := all[token]
	if s == nil || len(s.readings) == 0 {
		return nil
	}
	first := s.used % len(s.readings)
	if most >= len(s.readings) {
		first = 0
	}
	s.used = min(first+most, len(s.readings))
	return s.readings[first:s.used]
}
