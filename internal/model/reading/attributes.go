package reading

import (
	"math"
	"slices"
	"strconv"
)

// A Heading is a whole number of degrees clockwise from north. The zero value means that there is none.
type Heading uint16

// NoHeading is the heading of a reading that states none.
const NoHeading Heading = 0

// HeadingOf rounds to the nearest whole degree, and takes 360 for 0. It reports false for NaN and outside 0 to 360.
func HeadingOf(degrees float64) (Heading, bool) {
	if !(degrees >= 0 && degrees <= 360) {
		return NoHeading, false
	}
	return Heading(math.Round(degrees))%360 + 1, true
}

// Degrees returns the heading from 0 to 359, or false if there is none.
func (h Heading) Degrees() (int, bool) { return max(0, int(h)-1), h != NoHeading }

// A Class is a kind of vehicle. The numbers are stored, so they never change.
type Class uint8

// The classes of vehicle. A reading that states no class is Other.
const (
	Other Class = iota
	Car
	Truck
	Bus
	Tram
	Motorcycle
	Bicycle
)

var classNames = [...]string{"other", "car", "truck", "bus", "tram", "motorcycle", "bicycle"}

// ParseClass returns the class that has a name.
func ParseClass(name string) (Class, bool) {
	i := slices.Index(classNames[:], name)
	return Class(max(0, i)), i >= 0
}

func (c Class) String() string {
	if int(c) < len(classNames) {
		return classNames[c]
	}
	return "class " + strconv.Itoa(int(c))
}

// Attributes are the optional fields of a reading, its heading and its class, as they are stored.
// Once a reading has lost its vehicle's id, as in a frame, they also have that vehicle's cohort.
// The zero value is no heading and the class Other, which batches and frames spend no bytes on.
type Attributes uint16

// ClassBits is how many of the low bits of Attributes are the class, and CohortBits how many of the high ones are the cohort.
const ClassBits, CohortBits = 3, 4

// CohortShift is the number of the bits below the cohort.
const CohortShift = 16 - CohortBits

// AttributesOf combines a heading and a class.
func AttributesOf(h Heading, c Class) Attributes { return Attributes(h)<<ClassBits | Attributes(c) }

// Heading returns the heading, which may be NoHeading.
func (a Attributes) Heading() Heading { return Heading(a << CohortBits >> (CohortBits + ClassBits)) }

// Class returns the class.
func (a Attributes) Class() Class { return Class(a % (1 << ClassBits)) }

// Cohort returns the cohort, which may be NoCohort.
func (a Attributes) Cohort() Cohort { return Cohort(a >> CohortShift) }

// With returns the attributes with another cohort.
func (a Attributes) With(c Cohort) Attributes { return a%(1<<CohortShift) | Attributes(c)<<CohortShift }

// Valid reports whether a sender may state these attributes: both fields are in range, and there is no cohort. Only such readings are saved.
func (a Attributes) Valid() bool { return a>>ClassBits <= 360 && a.Class() <= Bicycle }

// ValidSaved is Valid, but allows any cohort.
func (a Attributes) ValidSaved() bool { return a.With(NoCohort).Valid() }
