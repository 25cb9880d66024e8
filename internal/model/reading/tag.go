package reading

import (
	"fmt"
	"strings"
)

// A Tag is the office's own name for a reading's route, fleet or supplier.
//
// The number is the name itself, in bijective base 40. So no two names share a number, and a node needs no list of them. See journal/tags.md.
type Tag uint64

const (
	// NoTag is the tag of a reading that states none. Its name is empty.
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
