package memdisk

import (
	"bytes"
	"maps"
	"math"
	"slices"
)

const sector = 512

// PowerLoss keeps what was synced and a random part of the rest: often none of it, sometimes all.
// Open files are unusable afterwards, and the disk works again.
func (d *Disk) PowerLoss() {
	d.mu.Lock()
	defer d.mu.Unlock()
	survivalRate := []float64{0, 0, 0.5, 0.9, 1}[d.random.IntN(5)]
	survives := func() bool { return d.random.Float64() < survivalRate }
	for _, path := range slices.Sorted(maps.Keys(d.dirs)) {
		dir := d.dirs[path]
		for _, r := range dir.pending {
			if !survives() { // A journal keeps changes of names in order.
				break
			}
			r.apply(dir.durable)
		}
		dir.names = maps.Clone(dir.durable)
		dir.pending = nil
		for _, name := range slices.Sorted(maps.Keys(dir.names)) {
			dir.names[name].tear(survives)
		}
	}
	d.boot++
	d.changesLeft = -1
}

// tear makes a random part of the unsynced writes durable, sector by sector, and drops the rest.
func (n *inode) tear(survives func() bool) {
	for _, w := range n.pending {
		if w.truncate && survives() {
			n.durable = w.apply(n.durable)
		}
		for len(w.data) > 0 {
			part := min(len(w.data), sector-w.at%sector)
			if survives() {
				n.durable = write{at: w.at, data: w.data[:part]}.apply(n.durable)
			}
			w.at, w.data = w.at+part, w.data[part:]
		}
	}
	n.data = append(n.data[:0], n.durable...)
	n.pending = nil
}

// CutAfter lets n more changes (writes, syncs, renames and so on) succeed, and fails all
// later ones until PowerLoss. It puts a power loss in the middle of a piece of work.
func (d *Disk) CutAfter(n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.changesLeft = n
}

// SetNearlyFull sets what disk.NearlyFull says of its folders.
func (d *Disk) SetNearlyFull(is bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.nearlyFull = is
}

func (f folder) NearlyFull() bool {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return f.disk.nearlyFull || f.disk.free() < f.disk.capacity/10
}

// SetCapacity limits the bytes of all files together.
func (d *Disk) SetCapacity(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity = bytes
}

func (f folder) Space() (free, total int64) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return min(f.disk.free(), f.disk.capacity), f.disk.capacity
}

func (d *Disk) free() int64 {
	if d.capacity == 0 {
		return math.MaxInt64
	}
	free := d.capacity
	for _, dir := range d.dirs {
		for _, n := range dir.names {
			free -= int64(len(n.data))
		}
	}
	return max(free, 0)
}

// SetFull sets whether files can be made and grow.
func (d *Disk) SetFull(full bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.full = full
}

// FailSyncs makes the next n syncs of files fail.
func (d *Disk) FailSyncs(n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failingSyncs = n
}

// FailReads makes every read of a file in the given folders fail, until the next call.
func (d *Disk) FailReads(paths ...string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failingReads = paths
}

// An Image is a copy of all files, by folder and name.
type Image map[string]map[string][]byte

// Snapshot copies the files as a program would read them now.
func (d *Disk) Snapshot() Image {
	d.mu.Lock()
	defer d.mu.Unlock()
	image := Image{}
	for path, dir := range d.dirs {
		image[path] = map[string][]byte{}
		for name, n := range dir.names {
			image[path][name] = slices.Clone(n.data)
		}
	}
	return image
}

// Durable copies what is sure to be left of one folder's files after a power loss.
func (d *Disk) Durable(path string) map[string][]byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	files := map[string][]byte{}
	if dir := d.dirs[path]; dir != nil {
		for name, n := range dir.durable {
			files[name] = slices.Clone(n.durable)
		}
	}
	return files
}

// Rollback replaces everything on the disk by an image. Open files are unusable afterwards.
func (d *Disk) Rollback(image Image) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.dirs = map[string]*directory{}
	d.boot++
	d.changesLeft = -1
	for path, files := range image {
		names := map[string]*inode{}
		for name, data := range files {
			names[name] = &inode{data: slices.Clone(data), durable: slices.Clone(data)}
		}
		d.dirs[path] = &directory{names: names, durable: maps.Clone(names)}
	}
}

// Wipe empties the disk.
func (d *Disk) Wipe() { d.Rollback(nil) }

// FlipBit flips one bit of a random file, before its trailing zeros. It returns the file's path, or "" if there is none.
func (d *Disk) FlipBit() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	path, name, n := d.pick()
	if n == nil {
		return ""
	}
	at := d.random.IntN(max(1, len(bytes.TrimRight(n.data, "\x00"))))
	bit := byte(1) << d.random.IntN(8)
	n.data[at] ^= bit
	if at < len(n.durable) {
		n.durable[at] ^= bit
	}
	return path + name
}

// LoseFile makes a random file vanish. It returns the file's path, or "" if there is none.
func (d *Disk) LoseFile() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	path, name, n := d.pick()
	if n == nil {
		return ""
	}
	dir := d.dirs[path]
	dir.change(rename{from: name})
	delete(dir.durable, name)
	return path + name
}

// pick chooses among the files that are not empty.
func (d *Disk) pick() (path, name string, n *inode) {
	var all [][2]string
	for _, path := range slices.Sorted(maps.Keys(d.dirs)) {
		for _, name := range slices.Sorted(maps.Keys(d.dirs[path].names)) {
			if len(d.dirs[path].names[name].data) > 0 {
				all = append(all, [2]string{path, name})
			}
		}
	}
	if len(all) == 0 {
		return "", "", nil
	}
	f := all[d.random.IntN(len(all))]
	return f[0], f[1], d.dirs[f[0]].names[f[1]]
}
