package city

// Along returns how far along the city's longer side a station is, from 0 to 1.
// It is 1 for a station that is not in the city file. Rounds reach the stations in this order.
func (c *City) Along(id StationID) float64 {
	i, listed := c.index[id]
	if !listed {
		return 1
	}
	west, south := c.BBox[0], c.BBox[1]
	width, height := c.BBox[2]-west, c.BBox[3]-south
	along := (c.Stations[i].Lat - south) / height
	if width*c.Grid.Box.LonScale() > height {
		along = (c.Stations[i].Lon - west) / width
	}
	return min(max(along, 0), 1)
}
