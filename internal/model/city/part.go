package city

// Part divides the stations round-robin into count parts, one for each machine, and returns the part with the given
// index. Round-robin evens out the load, because busy stations tend to be listed together.
func (c *City) Part(index, count int) []Station {
	var part []Station
	for i := index; i < len(c.Stations); i += count {
		part = append(part, c.Stations[i])
	}
	return part
}
