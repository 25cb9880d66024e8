package wire

import "github.com/gridline/gridline/internal/model/epoch"

func init() {
	register[Pair](21)
	register[Grant](22)
}

// Pair carries everything that one station currently has to send another about the epochs that they share.
// Its fields have fixed widths, and package station/pair reads them in place.
type Pair struct {
	Data []byte `cbor:"-"`
}

// Grant goes from the leading coordinator to a station.
type Grant struct {
	epoch.Grant `cbor:"-"`
	LaterGraces int  `cbor:",omitempty"` // how many the city has
	SeatsDue    int  `cbor:",omitempty"` // how many groups wait for this station, to have their members on different machines again
	Shed        bool `cbor:",omitempty"` // the station is short of room, and so is another member of one of its groups
}

// IsUrgent reports whether acknowledgements and answers wait for a message.
func IsUrgent(m Message) bool {
	_, isPair := m.(*Pair)
	return isPair
}
