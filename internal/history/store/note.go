package store

import (
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/platform/disk"
)

// mostSeen bounds the marks in a note. An earlier one matters only if the coordinators go back to it.
const mostSeen = 100

// A note is what a node remembers of a store's marks. The zero note is that of a new node.
type note struct {
	own      string   // the node's mark
	identity string   // of the folder in which the node made its own mark
	seen     []string // its own marks and the cluster's, in the order in which it first found them in the store
}

func (n *note) see(mark string) {
	n.seen = append(n.seen, mark)
	if len(n.seen) > mostSeen {
		oldest := slices.IndexFunc(n.seen, func(other string) bool { return other != n.own })
		n.seen = slices.Delete(n.seen, oldest, oldest+1)
	}
}

// newer returns the node's own mark if the node first saw it after the cluster's, and otherwise the cluster's.
func (n *note) newer(clusters string) string {
	if slices.Index(n.seen, clusters) < slices.Index(n.seen, n.own) {
		return n.own
	}
	return clusters
}

// text returns the note as it is stored, for the store at the location of. It ends with a checksum that covers the location, so that a
// note which is damaged, or is of another store, counts as none.
func (n *note) text(of string) string {
	fields := append([]string{n.own, n.identity}, n.seen...)
	return fmt.Sprintf("%s %08x\n", strings.Join(fields, " "), crc32.ChecksumIEEE([]byte(strings.Join(fields, "")+of)))
}

func (n *note) write(path string, of string) error {
	return disk.ReplacePrivate(path, []byte(n.text(of)))
}

func readNote(path string, of string) (note, error) {
	text, err := os.ReadFile(path)
	if fields := strings.Split(string(text), " "); len(fields) >= 3 {
		if n := (note{fields[0], fields[1], fields[2 : len(fields)-1]}); n.text(of) == string(text) {
			if n.own != "" && !slices.Contains(n.seen, n.own) { // as version 0.4.0 wrote it
				n.see(n.own)
			}
			return n, nil
		}
	}
	return note{}, unlessAbsent(err)
}
