package wire

import (
	"github.com/gridline/gridline/internal/ledger"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// Between a station and the leader of another group: kinds 40 to 59.
func init() {
	register[Forward](40)
	register[Verdicts](41)
	register[HandOver](42)
	register[HandedOver](43)
}

// Forward is all that one station has for another in a round. Each parcel gets a Verdict.
type Forward struct {
	Parcels []Forwarded `cbor:",omitempty"`
	// Seeking asks a member to say so if it leads one of these groups, now or in the next few seconds.
	Seeking []city.StationID `cbor:",omitempty"`
	Refused []Refusal        `cbor:",omitempty"`
}

// A Refusal tells a group's leader that the sender had no room for some of the group's readings of a second.
type Refusal struct {
	_      struct{} `cbor:",toarray"`
	Group  city.StationID
	Second reading.Second
}

// Forwarded is a parcel for the leader of a group.
type Forwarded struct {
	_      struct{} `cbor:",toarray"`
	ID     uint64   // never used for another parcel, even after a restart
	Group  city.StationID
	Parcel ledger.Parcel
}

// Verdicts answers any number of Forwards.
type Verdicts struct {
	Saved    []uint64  `cbor:",omitempty"` // the parcels in which every reading was saved
	Others   []Verdict `cbor:",omitempty"`
	Returned []uint64  `cbor:",omitempty"` // the parcels whose group this station does not lead, or no longer does
	Leaders  []Leader  `cbor:",omitempty"` // the sender, or a leader that its view does not list as a member
}

// A Verdict is on a parcel in which not every reading was saved.
type Verdict struct {
	ID       uint64
	Statuses []reading.Status `cbor:",omitempty"` // one for each reading, perhaps ledger.NotMine; none means all are unknown
	Loans    []ledger.Loan    `cbor:",omitempty"` // all that the group has made in the cells where it says NotMine
}

// Leader says which station is believed to lead a group.
type Leader struct {
	_       struct{} `cbor:",toarray"`
	Group   city.StationID
	Station city.StationID
}

// HandOver carries an offer to a member of the group that is to adopt it.
type HandOver struct {
	Offer    ledger.Offer
	Revision int64 // of the view whose plan the giver follows
}

// HandedOver answers a HandOver that has been committed.
type HandedOver struct {
	Receipt ledger.Receipt
}
