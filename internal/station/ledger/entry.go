package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// An entry's first byte is its kind. A kind is never reused.
const (
	kindParcels byte = 1 + iota // then parcels, end to end
	kindSeal                    // then a second
	kindGive                    // this and the next three: then CBOR
	kindOffer
	kindReceipt
	kindBegin
	kindNotice     // then a second
	kindUnobserved // then CBOR
)

// BatchesEntry starts an entry in buf, to which any number of checked parcels can be appended.
func BatchesEntry(buf []byte) []byte { return append(buf[:0], kindParcels) }

// SealEntry returns the entry that seals every second up to and including through.
func SealEntry(through reading.Second) []byte {
	return le.AppendUint64([]byte{kindSeal}, uint64(through))
}

// SealIntentEntry returns the entry that gives notice of a second's seal.
func SealIntentEntry(second reading.Second) []byte {
	return le.AppendUint64([]byte{kindNotice}, uint64(second))
}

// Entry returns the entry that makes the gift.
func (g TransferOut) Entry() []byte { return encode(kindGive, g) }

// OfferEntry returns the entry that adopts the offer.
func OfferEntry(o ownership.TransferOffer) []byte { return encode(kindOffer, o) }

// AckEntry returns the entry that stops the repeating of what the receipt confirms.
func AckEntry(r ownership.TransferAck) []byte { return encode(kindReceipt, r) }

// Entry returns the entry that takes up the home cells.
func (b Begin) Entry() []byte { return encode(kindBegin, b) }

// Apply makes the change that a committed entry stands for, and keeps the entry's bytes. An entry
// that has been overtaken by events does nothing. An error means that this program cannot read
// the entry, and that its ledger can no longer be trusted to agree with the other members'.
func (l *Ledger) Apply(entry []byte, o Observer) error {
	if len(entry) == 0 {
		return errors.New("entry is empty")
	}
	kind, body := entry[0], entry[1:]
	if kind != kindParcels && kind != kindSeal {
		l.draft = nil
	}
	switch kind {
	case kindParcels:
		return l.applyParcels(body, o)
	case kindSeal:
		return secondAnd(l.seal, body, o)
	case kindNotice:
		return secondAnd(l.notice, body, o)
	case kindGive:
		return decodeAnd(l.give, body, o)
	case kindOffer:
		return decodeAnd(l.adopt, body, o)
	case kindReceipt:
		return decodeAnd(l.confirm, body, o)
	case kindBegin:
		return decodeAnd(l.begin, body, o)
	case kindUnobserved:
		return decodeAnd(l.markUnobserved, body, o)
	default:
		return fmt.Errorf("entry is of kind %d, which a newer version must have written", kind)
	}
}

func (l *Ledger) applyParcels(body []byte, o Observer) error {
	for len(body) > 0 {
		p, rest, err := packed.CutBatch(body)
		if err != nil {
			return err
		}
		if p.Second() <= l.sealed {
			o.Missed(p)
		} else {
			o.Accepted(p, l.accept(p))
		}
		body = rest
	}
	return nil
}

// plausible reports whether a second is one with which sums cannot overflow.
func plausible(s reading.Second) bool { return 0 <= s && s < 1<<40 }

var le = binary.LittleEndian

var decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()

func encode(kind byte, v any) []byte {
	body, err := cbor.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("ledger: encoding %T: %v", v, err))
	}
	return append([]byte{kind}, body...)
}

func secondAnd(apply func(reading.Second, Observer), body []byte, o Observer) error {
	if len(body) != 8 || !plausible(reading.Second(le.Uint64(body))) {
		return errors.New("entry does not hold a second")
	}
	apply(reading.Second(le.Uint64(body)), o)
	return nil
}

func decodeAnd[T any](apply func(T, Observer), body []byte, o Observer) error {
	var v T
	if err := decoding.Unmarshal(body, &v); err != nil {
		return fmt.Errorf("decoding an entry as %T: %w", v, err)
	}
	apply(v, o)
	return nil
}
