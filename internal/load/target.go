package load

import (
	"context"
	"fmt"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
)

// A Target is a running cluster's city, and where its stations listen.
type Target struct {
	City      *city.City
	URLs      []string // in the order of the city's stations; empty for one that has not joined
	Described api.City // by the cluster, if it was asked

	routes [][]int // for each station, itself and then its neighbours: the order in which its readings are offered
}

// Discover asks a cluster about its city.
func Discover(ctx context.Context, options client.Options) (*Target, error) {
	apiClient, err := client.New(options)
	if err != nil {
		return nil, err
	}
	defer apiClient.Close()
	info, err := apiClient.City(ctx)
	if err != nil {
		return nil, err
	}
	c, err := CityOf(info)
	if err != nil {
		return nil, err
	}
	t := NewTarget(c, URLsOf(info))
	t.Described = info
	return t, nil
}

// CityOf returns the city that a gateway has described.
func CityOf(info api.City) (*city.City, error) {
	file := city.File{BBox: info.BBox[:], TimeZone: info.TimeZone, CellM: info.CellM, GraceMS: info.GraceMS, LateS: info.LateS, CommitMS: info.CommitMS,
		RetentionS: info.RetentionS, ResendHorizonS: info.ResendHorizonS, HistoryBinS: info.HistoryBinS, HistoryDays: info.HistoryDays}
	for _, s := range info.Stations {
		file.Stations = append(file.Stations, city.Station{ID: city.StationID(s.ID), Lon: s.Lon, Lat: s.Lat})
	}
	c, err := city.New(file)
	if err != nil {
		return nil, fmt.Errorf("the cluster's city: %w", err)
	}
	return c, nil
}

// NewTarget is for callers that know the stations' URLs already.
func NewTarget(c *city.City, urls []string) *Target {
	t := &Target{City: c, URLs: urls}
	for i, neighbours := range traffic.Neighbours(c) {
		t.routes = append(t.routes, append([]int{i}, neighbours...))
	}
	return t
}

// urlsFor returns the URLs of the stations on a route that have joined.
func (t *Target) urlsFor(station int) (urls []string) {
	for _, i := range t.routes[station] {
		urls = append(urls, t.URLs[i])
	}
	urls = Joined(urls)
	if len(urls) < city.GroupSize { // In a data centre, one station may write all the shards around.
		urls = Joined(append(urls, t.URLs...))
		urls = urls[:min(len(urls), city.GroupSize)]
	}
	return urls
}
