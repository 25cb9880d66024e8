// Package chain keeps the digests of the frames in a station's frame store, as one hash chain for each epoch.
//
// A link is the chain's head as of one second: the hash of the link before and that second's digest. The coordinators record only
// one link of a chain. Digests that lead to a trusted link are as good as the link itself, wherever they come from. So a station
// can fetch them from any other, and then check each frame that it is offered. file.go keeps the chains on disk.
package chain

import (
	"slices"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
)

// sectionSeconds divides time into the sections in which digests are kept, checked and sent.
const sectionSeconds = 64

// A Section is the digests of consecutive seconds, with the link that comes before them.
type Section struct {
	Base    epoch.Link
	Digests []epoch.Hash
}

func (s Section) last() reading.Second { return s.Base.Second + reading.Second(len(s.Digests)) }

// through returns the part of the section up to a second, which it has.
func (s Section) through(second reading.Second) Section {
	return Section{s.Base, s.Digests[:second-s.Base.Second]}
}

// After returns the part of the section that follows a second.
func (s Section) After(second reading.Second) Section {
	for len(s.Digests) > 0 && s.Base.Second < second {
		s = Section{s.Base.Next(s.Digests[0]), s.Digests[1:]}
	}
	return s
}

func (s Section) head() epoch.Link {
	link := s.Base
	for _, digest := range s.Digests {
		link = link.Next(digest)
	}
	return link
}

// A held section is one that a Chain keeps, with its last link. It does not cross a multiple of sectionSeconds.
type held struct {
	Section
	head epoch.Link
}

// A Chain is what a station has of one epoch's digests. It may have gaps, and parts that turn out to be false.
type Chain struct {
	id       epoch.ID
	store    *Store
	sections []*held // in order, and disjoint
}

// Add notes the digest of the second after a link, and replaces any other digest of that second. It is durable after the next
// Sync.
func (c *Chain) Add(previous epoch.Link, digest epoch.Hash) {
	if known, ok := c.At(previous.Second + 1); ok && known == digest {
		return
	}
	c.put(previous, digest)
	c.store.unsaved.add(c.id, previous, digest)
}

func (c *Chain) put(previous epoch.Link, digest epoch.Hash) {
	second := previous.Second + 1
	at, found := c.search(second)
	// The new digest replaces the old one, and the later digests of that section, which followed from it.
	if found {
		s := c.sections[at]
		s.Section = s.through(second - 1)
		if len(s.Digests) == 0 {
			c.sections = slices.Delete(c.sections, at, at+1)
		} else {
			s.head, at = s.Section.head(), at+1
		}
	}
	if at == 0 || c.sections[at-1].head != previous || second%sectionSeconds == 0 {
		c.sections = slices.Insert(c.sections, at, &held{Section: Section{Base: previous}})
		at++
	}
	s := c.sections[at-1]
	s.Digests, s.head = append(s.Digests, digest), previous.Next(digest)
}

// search returns the place of the section that has a second, or of the first after it.
func (c *Chain) search(second reading.Second) (int, bool) {
	return slices.BinarySearchFunc(c.sections, second, func(s *held, second reading.Second) int {
		switch {
		case s.head.Second < second:
			return -1
		case s.Base.Second >= second:
			return 1
		}
		return 0
	})
}

// At returns the digest that the chain has for a second. Nothing has verified it: use Digest for that.
func (c *Chain) At(second reading.Second) (epoch.Hash, bool) {
	at, found := c.search(second)
	if !found {
		return epoch.Hash{}, false
	}
	return c.sections[at].Digests[second-c.sections[at].Base.Second-1], true
}

// All yields every second's unverified digest, in order.
func (c *Chain) All(yield func(reading.Second, epoch.Hash) bool) {
	for _, s := range c.sections {
		for i, digest := range s.Digests {
			if !yield(s.Base.Second+1+reading.Second(i), digest) {
				return
			}
		}
	}
}

// HasGap reports whether some digests do not lead to the newest link.
func (c *Chain) HasGap() bool {
	for i := 1; i < len(c.sections); i++ {
		if c.sections[i-1].head != c.sections[i].Base {
			return true
		}
	}
	return false
}

// Oldest returns the first link, or the zero link.
func (c *Chain) Oldest() epoch.Link {
	if len(c.sections) == 0 {
		return epoch.Link{}
	}
	return c.sections[0].Base
}

// Newest returns the last link, or the zero link.
func (c *Chain) Newest() epoch.Link {
	if len(c.sections) == 0 {
		return epoch.Link{}
	}
	return c.sections[len(c.sections)-1].head
}

// Back follows the chain backwards from a trusted link towards a second, and returns the oldest link that it can verify. That
// link is before the second if all the digests from the second on are there and true.
func (c *Chain) Back(trusted epoch.Link, second reading.Second) epoch.Link {
	for trusted.Second >= second {
		at, found := c.search(trusted.Second)
		if !found {
			break
		}
		s := c.sections[at]
		if s.head != trusted && s.through(trusted.Second).head() != trusted {
			break
		}
		trusted = s.Base
	}
	return trusted
}

// Digest returns a second's digest, if the chain leads from it to a trusted link.
func (c *Chain) Digest(trusted epoch.Link, second reading.Second) (epoch.Hash, bool) {
	if second > trusted.Second || c.Back(trusted, second).Second >= second {
		return epoch.Hash{}, false
	}
	return c.At(second)
}

// Before returns about limit digests that lead to a link, or as many as the chain has, for a station that lacks them.
func (c *Chain) Before(link epoch.Link, limit int) Section {
	section := Section{Base: c.Back(link, link.Second-reading.Second(limit))}
	for before := section.Base.Second; before < link.Second; before++ { // The link is a peer's, and may have the greatest possible second, so the loop must not pass it.
		digest, _ := c.At(before + 1)
		section.Digests = append(section.Digests, digest)
	}
	return section
}

// Fill adds digests from another station if they lead to a trusted link, and reports whether they do.
func (c *Chain) Fill(trusted epoch.Link, section Section) bool {
	if len(section.Digests) == 0 || section.head() != trusted {
		return false
	}
	link := section.Base
	for _, digest := range section.Digests {
		c.put(link, digest) // Even a digest that the chain has is put again, since the link before it may have been false.
		c.store.unsaved.add(c.id, link, digest)
		link = link.Next(digest)
	}
	return true
}
