package control

import (
	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/view"
)

// StationsOf lists the city's stations, or a data centre's shards, and where their readings are saved.
func StationsOf(v *view.View) (stations []api.CityStation) {
	for _, station := range v.City.Stations {
		s := api.CityStation{ID: int(station.ID), Lon: station.Lon, Lat: station.Lat, URL: v.Nodes[station.ID.Name()].HTTP}
		members := v.Groups[v.Homes.Of(station.ID).Newest()].Members
		if len(members) > 0 {
			s.WriterURL = v.Nodes[members[0].Name()].HTTP
		}
		if len(members) > 1 {
			s.BackupURL = v.Nodes[members[1].Name()].HTTP
		}
		if v.City.InDataCentre() {
			s.URL = s.WriterURL
		}
		stations = append(stations, s)
	}
	return stations
}
