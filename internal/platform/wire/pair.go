package wire

import "github.com/gridline/gridline/internal/model/epoch"

func init() {
	register[Pair](pairKind)
	register[Grant](22)
}

const pairKind = 21

// Pair carries everything that one station currently has to send another about the epochs that they share.
// Its fields have fixed widths, and package station/pair reads them in place.
type Pair struct {
	_    struct{} `cbor:",toarray"`
	Data []byte
}

// Grant goes from the leading coordinator to a station.
type Grant struct {
	epoch.Grant
	LaterGraces int `cbor:",omitempty"` // how many the city has
}

// IsUrgent reports whether acknowledgements and answers wait for a message.
func IsUrgent(m Message) bool {
	_, isPair := m.(*Pair)
	return isPair
}
