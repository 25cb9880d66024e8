package networkfiles

import (
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/roads"
)

func TestAClustersFolderGetsNoDamagedCopyOfAMap(t *testing.T) {
	ctx, s := t.Context(), store.Folder(t.TempDir())
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	street := api.Street{ID: "a", Geometry: api.StreetLine{Coordinates: [][2]float64{{5, 52}, {5.001, 52}}}, Properties: api.StreetProperties{Kind: "minor"}}
	m, _, err := roads.NewMap([]api.Street{street}, roads.Options{AccuracyM: 8})
	must(err)
	must(s.Write(ctx, nameOf(m.Version()), []byte("damaged")))
	must(KeepBeside(ctx, s, "cluster", m.Version()))
	must(Write(ctx, s, m)) // A node mends it.
	must(KeepBeside(ctx, s, "cluster", m.Version()))

	must(Remove(ctx, s, m.Version())) // The cluster's folder has moved without the rest.
	must(Recover(ctx, s, "cluster"))
	_, err = Read(ctx, s, m.Version())
	must(err)
}
