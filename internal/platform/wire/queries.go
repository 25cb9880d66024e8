package wire

import (
	"errors"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/querypack"
	"github.com/gridline/gridline/internal/model/view"
)

// Queries can be far too many for one message. So they go ahead of their view update, in pieces. A node sets the pieces aside, and
// applies them with the update. Its heartbeat says how far it has got, and any leader goes on from there.

// A QueryTransfer is the changes to the queries from one revision to another.
type QueryTransfer struct {
	Since   int64 // as in view.Update
	Began   int64 // it has every deletion after this revision, which for a whole view is later than Since
	Through int64
}

// Continues reports whether two transfers differ at most in how far they go.
func (t QueryTransfer) Continues(other QueryTransfer) bool {
	return t.Since == other.Since && t.Began == other.Began
}

// A QueryPiece takes a transfer from After to Through. The first has an After of Since.
type QueryPiece struct {
	QueryTransfer
	After   int64
	AsOf    int64 // it leaves out what had been replaced by this revision, so it serves no earlier update
	Changes QueryChanges
}

// QueryChanges are sent as Pages, and arrive as Queries. So they are unpacked before the node's logic is called.
type QueryChanges struct {
	Pages   []querypack.Page
	Queries []*view.Query // in order, with tombstones
}

// MarshalCBOR implements cbor.Marshaler.
func (c QueryChanges) MarshalCBOR() ([]byte, error) { return encoding.Marshal(c.Pages) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (c *QueryChanges) UnmarshalCBOR(b []byte) error {
	var pages []querypack.Page
	if err := decoding.Unmarshal(b, &pages); err != nil {
		return err
	}
	text := 0
	for _, page := range pages {
		queries, err := page.Unpack()
		if err != nil {
			return err
		}
		for _, q := range queries {
			if q != nil {
				c.Queries, text = append(c.Queries, q), text+len(q.Name)+len(q.Request)
			}
		}
		if text > limits.MessageBytes {
			return errors.New("the queries are too large")
		}
	}
	return nil
}
