//go:build linux

package drive

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestAPowerLossKeepsOnlyWhatWasSynced(t *testing.T) {
	root := newFolder()
	named := &file{}
	nameless := &file{}
	root.entries["named"] = named
	root.sync()
	root.entries["nameless"] = nameless
	for _, f := range []*file{named, nameless} {
		f.change(change{0, []byte("saved")})
		f.sync()
		f.change(change{2, []byte("lost and more")})
	}
	left := root.survivor(rand.New(rand.NewPCG(1, 1)), 0)
	if got := left.entries["named"].data; string(got) != "saved" || left.entries["nameless"] != nil {
		t.Errorf("%q is left, and the files %v", got, left.entries)
	}
}

func TestATornWriteArrivesInWholeSectors(t *testing.T) {
	f := &file{}
	f.change(change{0, bytes.Repeat([]byte{1}, 64*sector)})
	left := f.survivor(rand.New(rand.NewPCG(1, 1)), 0.5).data
	if arrived := bytes.Count(left, []byte{1}); arrived%sector != 0 || arrived == 0 || arrived == len(f.data) {
		t.Errorf("%d bytes arrived", arrived)
	}
}

func TestEachDamageChangesTheDiskPermanently(t *testing.T) {
	for _, damage := range []Damage{Empty, FlipBits, TearTails, LoseFiles} {
		root := newFolder()
		f := &file{}
		random := rand.New(rand.NewPCG(1, 1))
		root.entries["log"] = f
		f.change(change{0, []byte("entries")})
		f.sync()
		root.sync()
		description := damage(root, random)
		if left := root.survivor(random, 0).entries["log"]; left != nil && string(left.data) == "entries" {
			t.Errorf("nothing has changed, though %s", description)
		}
	}
}
