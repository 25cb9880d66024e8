package streets

import (
	"reflect"
	"testing"

	"github.com/gridline/gridline/api"
)

func TestAMapThatHasBeenAShapefileLosesNothing(t *testing.T) {
	file, err := parse([]byte(`{"crs": {"properties": {"name": "urn:ogc:def:crs:OGC:1.3:CRS84"}}, "features": [{"geometry": {"type": "LineString", "coordinates": [[0, 0], [0, 1]]},
		"properties": {"name": "Mill\nLane", "limit_back": 1, "limit_truc": 2, "limit_bus_": 3, "osm_way_id": "(2:71,72)", "ramp": 1, "closed": null}}]}`))
	want := api.StreetProperties{Name: "Mill Lane", LimitBackMPS: 1, LimitTruckMPS: 2, LimitBusMPS: 3, OSMWayIDs: []int64{71, 72}, Ramp: true}
	if err != nil || !reflect.DeepEqual(file.Features[0].Properties, want) {
		t.Errorf("got %+v, %v", file.Features, err)
	}
	if _, err := parse([]byte(`{"crs": {"properties": {"name": "urn:ogc:def:crs:EPSG::4277"}}}`)); err == nil {
		t.Error("another datum is taken for WGS 84")
	}
}

func TestAClosureThatIsNotUnderstoodIsRefused(t *testing.T) {
	for _, text := range []string{"yes", "cars both 0-9", "car up 0-9", "car both 9-0", "car both 5", "car both 0-NaN"} {
		if closures, err := ParseClosures(text); err == nil {
			t.Errorf("%q gives %v", text, closures)
		}
	}
}

func TestAMapInAModernNationalDatumIsRead(t *testing.T) {
	for datum, code := range map[string]string{"GDA2020": "7844", "NZGD2000": "4167", "SIRGAS 2000": "4674", "JGD2011": "6668"} {
		if _, err := parse([]byte(`{"crs": {"properties": {"name": "urn:ogc:def:crs:EPSG::` + code + `"}}, "features": []}`)); err != nil {
			t.Errorf("%s: %v", datum, err)
		}
	}
}
