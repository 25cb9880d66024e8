package networkfiles

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/roads"
)

func TestAMapOutlastsTheLossOfEitherCopy(t *testing.T) {
	ctx := t.Context()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var street api.Street
	must(json.Unmarshal([]byte(`{"id": "a", "geometry": {"type": "LineString", "coordinates": [[5, 52], [5.001, 52]]}, "properties": {"kind": "minor"}}`), &street))
	m, _, err := roads.NewMap([]api.Street{street}, roads.Options{AccuracyM: 8})
	must(err)
	own, shared := t.TempDir(), t.TempDir()
	c, version := Copies{Own: store.Folder(own), Shared: store.Folder(shared)}, m.Version()
	must(Write(ctx, c.Shared, m))
	must(c.Keep(ctx, []string{"lost-everywhere", version}))

	must(os.RemoveAll(shared))
	_, err = c.Read(ctx, version)
	must(err)
	must(c.Keep(ctx, []string{version}))

	must(os.WriteFile(filepath.Join(own, nameOf(version)), []byte("damaged"), 0o600))
	_, err = c.Read(ctx, version)
	must(err)

	for _, damaged := range []string{own, shared} {
		must(os.WriteFile(filepath.Join(damaged, nameOf(version)), []byte("damaged"), 0o600))
		must(c.Keep(ctx, []string{version}))
		_, err = Read(ctx, store.Folder(damaged), version)
		must(err)
	}

	must(c.Write(ctx, m))
	must(c.Keep(ctx, nil))
	_, err = Read(ctx, c.Own, version) // Its put may be under way.
	must(err)

	must(os.Chtimes(filepath.Join(own, nameOf(version)), time.Time{}, time.Now().Add(-2*unlistedFor)))
	must(c.Keep(ctx, nil))
	if _, err := Read(ctx, c.Own, version); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the copy of a version that no network has gives %v", err)
	}
	_, err = Read(ctx, c.Shared, version)
	must(err)
}
