package httpapi

import (
	"net/http"
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

func TestAPutKeepsTheIDOfAStreetThatIsOnlyReversed(t *testing.T) {
	r, m := newHarness(t, 1), motorwayOf(25, 0, 500)
	s := &m.Streets.Features[0]
	s.ID, s.Properties.OneWay = "road-0123456789", false
	r.addNetworkOf(m)
	s.ID = "road-9876543210"
	slices.Reverse(s.Geometry.Coordinates)
	r.editTown(m)
	if now, err := r.client(0).NetworkMap(t.Context(), "town"); err != nil || now.Streets.Features[0].ID != "road-0123456789" {
		t.Errorf("got %+v, %v", now, err)
	}
}

func TestClosuresWaitForTheClusterVersionThatKnowsThem(t *testing.T) {
	r, m := newHarness(t, 1), motorwayOf(25, 0, 500)
	m.Streets.Features[0].Properties.Closed = "car along 0-10"
	r.refused(errorOf(r.client(0).PutNetwork(t.Context(), "town", m)), http.StatusConflict, "cluster version 10")
}

func TestANewStreetHasNoDataUntilAWindowIsOnItsMap(t *testing.T) {
	r := newHarness(t, 1)
	r.sendPieces(r.tableOf(r.addNetworkOf(motorwayOf(25, 0, 500)), 1, speedByNumber))
	r.editTown(motorwayOf(25, 0, 500, 1000))
	got, err := r.client(0).TravelTime(t.Context(), client.Trip{Query: "roads", Origin: "m500to1000-northbound", Destination: "m500to1000-northbound"})
	if err != nil || got.Reason != api.TravelNoData {
		t.Errorf("got %+v, %v", got, err)
	}
}
