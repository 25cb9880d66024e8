package traffic

import "math/bits"

const (
	idLifetime      = 300 // seconds
	newIDAlwaysIn   = 20  // one vehicle in this many has a new id in every message
	positionJitter  = 512 // in 1e-7 degrees, which is 3 to 6 m
	timestampJitter = 64  // ms
)

// untidy makes one station's receptions of a second look like a real feed's. Vehicles change
// their ids for privacy, satellite fixes and clocks wander, and readings come in any order.
func (m *Model) untidy(receptions []Reception, second int64, salt uint64) {
	box := m.City.Grid.Box
	for i := range receptions {
		r := &receptions[i]
		hash := mix(r.Vehicle ^ salt ^ 1)
		period := (uint64(second) + r.Vehicle>>32%idLifetime) / idLifetime
		if r.Vehicle>>24%newIDAlwaysIn == 0 {
			period = uint64(second)
		}
		r.Vehicle = mix(r.Vehicle + period)
		r.Position.X += int32(hash%positionJitter) - positionJitter/2
		r.Position.Y += int32(hash>>10%positionJitter) - positionJitter/2
		r.Position = box.Clamp(r.Position)
		r.Time = second*1000 + (r.Time+int64(hash>>20%timestampJitter))%1000

		other, _ := bits.Mul64(hash, uint64(i+1))
		receptions[i], receptions[other] = receptions[other], receptions[i]
	}
}
