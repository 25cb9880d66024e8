package city

// Part returns part index of count into which the stations are dealt, like cards, among machines.
// Dealing evens out the load, because busy stations tend to be listed together.
func (c *City) Part(index, count int) []Station {
	var part []Station
	for i := index; i < len(c.Stations); i += count {
		part = append(part, c.Stations[i])
	}
	return part
}
