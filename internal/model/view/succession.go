package view

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// A Succession is what a cluster has of earlier clusters' history. It is zero if the
// cluster continues no history. The store keeps a copy, for the next cluster.
type Succession struct {
	Earlier []EarlierFolder `cbor:",omitempty" json:"earlier,omitempty"` // oldest first

	// Move is the seconds, from the cluster's first on, in which the senders may still have been sending to the previous cluster.
	Move SecondRange `cbor:",omitzero" json:"move,omitzero"`
	// Masked are the earlier moves, and the masks that no group of this cluster could take. They hide all groups' readings.
	Masked []SecondRange `cbor:",omitempty" json:"masked,omitempty"`
	// BinsAlone are the seconds of which history has readings that the archive lacks, though its files call them empty.
	BinsAlone []SecondRange `cbor:",omitempty" json:"bins_alone,omitempty"`
}

// An EarlierFolder is an earlier cluster's folder in the same store.
type EarlierFolder struct {
	Cluster string         `json:"cluster"`
	Until   reading.Second `json:"until"` // what the folder has of later seconds does not count, whenever it was written
	// OtherCity says that its archive has other cells or stations, and is neither read nor expired.
	OtherCity bool `cbor:",omitempty" json:"other_city,omitempty"`
}

// Has reports whether a cluster is among the earlier ones.
func (s *Succession) Has(cluster string) bool {
	return slices.ContainsFunc(s.Earlier, func(f EarlierFolder) bool { return f.Cluster == cluster })
}

// Hidden returns the seconds that are incomplete in history and in the archive.
func (s *Succession) Hidden() []SecondRange {
	if len(s.Earlier) == 0 {
		return nil
	}
	return append(slices.Clone(s.Masked), s.Move)
}

// Hide adds some seconds to Masked.
func (s *Succession) Hide(span SecondRange) { s.Masked = spansWith(s.Masked, span, true) }

// BinsAlone returns all seconds of which history has readings that the archive lacks: Succession.BinsAlone, and those that 0.9.0 listed.
func (c *Cluster) BinsAlone() []SecondRange {
	return slices.Concat(c.Succession.BinsAlone, c.Adopted.Foreign)
}

// MovedBy returns the second from which the stations have had all of the city's readings, or 0 if the cluster continues no other.
func (c *Cluster) MovedBy() reading.Second {
	if len(c.Succession.Earlier) == 0 {
		return 0
	}
	return c.Succession.Move.Through + 1
}
