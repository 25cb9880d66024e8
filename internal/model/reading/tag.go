package reading

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unique"
)

// A Tag is the office's own name for a reading's route, fleet or supplier.
//
// The number is the name itself, in bijective base 40. So no two names share a number, and a node needs no list of them. See journal/tags.md.
type Tag uint64

const (
	// NoTag is the tag of a reading that states no tag. Its name is empty.
	NoTag Tag = 0
	// MaxTagLength is the most characters of a name that fit.
	MaxTagLength = 12
	// TagRule says in words what ParseTag takes.
	TagRule = "1 to 12 characters of a-z, 0-9, '-', '_', '.' and ':'"

	// tagDigits stand for 1 to 40. Tags are stored, so they never change.
	tagDigits = "0123456789abcdefghijklmnopqrstuvwxyz-_.:"
	tagBase   = Tag(len(tagDigits))
	// MaxTag is the greatest that has a name.
	MaxTag Tag = (40*40*40*40*40*40*40*40*40*40*40*40 - 1) / 39 * 40
)

// tagDigitOf is 0 for a byte that no name has.
var tagDigitOf = func() (digits [256]uint8) {
	for i, upper := range []byte(strings.ToUpper(tagDigits)) {
		digits[tagDigits[i]], digits[upper] = uint8(i+1), uint8(i+1)
	}
	return digits
}()

// ParseTag returns the tag of a name, in which capitals stand for small letters. The empty name is NoTag.
func ParseTag[Text string | []byte](name Text) (Tag, error) {
	var tag Tag
	for i := range len(name) {
		digit := tagDigitOf[name[i]]
		if digit == 0 || i == MaxTagLength {
			return NoTag, fmt.Errorf("%.40q is no tag: a tag is %s", string(name), TagRule)
		}
		tag = tag*tagBase + Tag(digit)
	}
	return tag, nil
}

// RouteTag returns the tag of a route's vehicles, which is its id in GTFS after a prefix. A report without a route has none.
//
// Many agencies' ids are too long for a tag, or have other characters. Those become a colon and eleven digits of a hash.
// Two ids may then share a tag, as may two that differ only in case, so gtfs.GiveTags checks all ids of a schedule. Tags are stored, so this never changes.
func RouteTag(prefix, id string) Tag {
	if id == "" {
		return NoTag
	}
	tag, err := ParseTag(prefix + id)
	if err != nil {
		sum := sha256.Sum256([]byte(prefix + id))
		digits := strconv.FormatUint(binary.BigEndian.Uint64(sum[:])|1<<63, 36)
		tag, _ = ParseTag(":" + digits[len(digits)-MaxTagLength+1:])
	}
	return tag
}

// UnmarshalText is ParseTag, for flags.
func (t *Tag) UnmarshalText(name []byte) (err error) {
	*t, err = ParseTag(name)
	return err
}

// MarshalText returns the name.
func (t Tag) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// Valid reports whether the tag has a name, or is NoTag.
func (t Tag) Valid() bool { return t <= MaxTag }

// String returns the name.
func (t Tag) String() string {
	var name [MaxTagLength + 1]byte // one more for a tag that is not valid
	at := len(name)
	for ; t > 0; t = (t - 1) / tagBase {
		at--
		name[at] = tagDigits[(t-1)%tagBase]
	}
	return string(name[at:])
}

// Tags is a set of tags, which can be compared with ==. The zero value has all, and NoTag too.
type Tags struct {
	sorted unique.Handle[string] // eight bytes for each
}

// TagsOf returns the set of some names, none of which may be empty. No names give the zero value.
func TagsOf(names ...string) (Tags, error) {
	list := make([]Tag, len(names))
	for i, name := range names {
		tag, err := ParseTag(name)
		if tag == NoTag {
			return Tags{}, cmp.Or(err, errors.New("a tag cannot be empty"))
		}
		list[i] = tag
	}
	if len(list) == 0 {
		return Tags{}, nil
	}
	slices.Sort(list)
	sorted, _ := binary.Append(nil, binary.LittleEndian, slices.Compact(list))
	return Tags{unique.Make(string(sorted))}, nil
}

// IsZero reports whether the set has all tags.
func (s Tags) IsZero() bool { return s == Tags{} }

func tagAt(sorted string, i int) Tag {
	return Tag(binary.LittleEndian.Uint64([]byte(sorted[8*i:][:8])))
}

// Has reports whether a tag is in the set.
func (s Tags) Has(t Tag) bool {
	if s.IsZero() {
		return true
	}
	sorted, first := s.sorted.Value(), 0
	for n := len(sorted) / 8; n > 1; n -= n / 2 {
		if tagAt(sorted, first+n/2) <= t {
			first += n / 2
		}
	}
	return tagAt(sorted, first) == t
}

// Range returns the least and the greatest tag of a set that is not the zero one. It rules out most others far sooner than Has.
func (s Tags) Range() (least, greatest Tag) {
	sorted := s.sorted.Value()
	return tagAt(sorted, 0), tagAt(sorted, len(sorted)/8-1)
}

// Names returns the arguments of TagsOf: each once, in small letters, and the shorter first.
func (s Tags) Names() (names []string) {
	for i := 0; !s.IsZero() && i < len(s.sorted.Value())/8; i++ {
		names = append(names, tagAt(s.sorted.Value(), i).String())
	}
	return names
}

// String returns the names with spaces between them.
func (s Tags) String() string { return strings.Join(s.Names(), " ") }

// MarshalBinary returns the String.
func (s Tags) MarshalBinary() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalBinary is the inverse of MarshalBinary.
func (s *Tags) UnmarshalBinary(names []byte) (err error) {
	*s, err = TagsOf(strings.Fields(string(names))...)
	return err
}
