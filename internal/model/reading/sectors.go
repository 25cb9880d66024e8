package reading

// Headings are divided into sectors, by which readings are ordered for queries that ask for a direction. The archive's files depend on these numbers.
const (
	sectorDegrees = 24
	// NumSectors includes the first sector, which is for NoHeading.
	NumSectors = 1 + 360/sectorDegrees
)

// Sector returns the number of the heading's sector.
func (h Heading) Sector() int { return int(uint32(h+sectorDegrees-1) / sectorDegrees % NumSectors) }

// Sectors has a bit for each of some sectors.
type Sectors uint16

// Sectors returns the sectors that contain any of the headings.
func (h Headings) Sectors() Sectors {
	if h.First == NoHeading {
		return ^Sectors(0)
	}
	from, upTo := ^Sectors(0)<<h.First.Sector(), ^Sectors(0)>>(NumSectors-1-h.Last.Sector())&^1
	if h.First <= h.Last {
		return from & upTo
	}
	return from | upTo
}
