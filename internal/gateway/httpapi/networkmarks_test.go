package httpapi

import (
	"net/http"
	"slices"
	"testing"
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
