package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// An entry's first byte is its kind. A kind is never reused.
const (
	kindBatches     byte = 1 + iota // then batches, compressed
	kindSeal                        // then a second
	kindTransferOut                 // this and the next three: then CBOR
	kindTransferOffer
	kindTransferAck
	kindBegin
	kindSealIntent // then a second
	kindUnobserved // then CBOR
	kindClose      // then CBOR
	kindShed       // then CBOR
	kindExpected   // then CBOR
	kindLoss       // then a second
	kindFeeders    // then CBOR
	kindRenewal    // then CBOR
)

// BatchesEntry makes an entry in buf of any number of checked batches that lie end to end. The log must have all of an
// encoder's entries, from its start or from a reset on. See packed.Encoder.Append for the order.
func BatchesEntry(e *packed.Encoder, buf, batches []byte) (entry []byte, order []uint32) {
	return e.Append(append(buf[:0], kindBatches), batches)
}

// SealEntry returns the entry that seals every second up to and including through.
func SealEntry(through reading.Second) []byte {
	return le.AppendUint64([]byte{kindSeal}, uint64(through))
}

// SealIntentEntry returns the entry that announces a second's seal.
func SealIntentEntry(second reading.Second) []byte {
	return le.AppendUint64([]byte{kindSealIntent}, uint64(second))
}

// LossEntry returns the entry that marks the jump with a second as Lost.
func LossEntry(second reading.Second) []byte {
	return le.AppendUint64([]byte{kindLoss}, uint64(second))
}

// Entry returns the entry that releases the slots.
func (g TransferOut) Entry() []byte { return encode(kindTransferOut, g) }

// OfferEntry returns the entry that adopts the offer.
func OfferEntry(o ownership.TransferOffer) []byte { return encode(kindTransferOffer, o) }

// AckEntry returns the entry that records an ack, so that what it confirms is not offered again.
func AckEntry(ack ownership.TransferAck) []byte { return encode(kindTransferAck, ack) }

// Entry returns the entry by which a new epoch becomes the owner of its home cells.
func (b Begin) Entry() []byte { return encode(kindBegin, b) }

// Apply makes the change that a committed entry stands for. An entry
// that later events have made obsolete does nothing. An error means that this program cannot read
// the entry, and that its ledger can no longer be trusted to agree with the other members'.
func (l *Ledger) Apply(index uint64, entry []byte, o Observer) error {
	if len(entry) == 0 {
		return errors.New("entry is empty")
	}
	kind, body := entry[0], entry[1:]
	if kind != kindBatches && kind != kindSeal {
		l.speculative = nil
	}
	switch kind {
	case kindBatches:
		return l.applyBatches(index, body, o)
	case kindSeal:
		return applySecond(l.seal, body, o)
	case kindSealIntent:
		return applySecond(l.recordIntent, body, o)
	case kindLoss:
		return applySecond(l.markLost, body, o)
	case kindTransferOut:
		return applyCBOR(l.release, body, o)
	case kindTransferOffer:
		return applyCBOR(l.adopt, body, o)
	case kindTransferAck:
		return applyCBOR(l.confirm, body, o)
	case kindRenewal:
		return applyCBOR(l.renew, body, o)
	case kindBegin:
		return applyCBOR(l.begin, body, o)
	case kindUnobserved:
		return applyCBOR(l.markUnobserved, body, o)
	case kindShed:
		return applyCBOR(l.countShed, body, o)
	case kindExpected:
		return applyCBOR(l.expect, body, o)
	case kindFeeders:
		return applyCBOR(l.setFeeders, body, o)
	case kindClose:
		return applyCBOR(l.close, body, o)
	default:
		return fmt.Errorf("entry is of kind %d, which a newer version must have written", kind)
	}
}

// NewestSecondIn returns the newest second that an entry seals or has a reading of, or 0. The entry need not have been applied.
func NewestSecondIn(g *grid.Grid, entry []byte) reading.Second {
	switch {
	case len(entry) == 9 && entry[0] == kindSeal:
		return reading.Second(le.Uint64(entry[1:]))
	case len(entry) > 0 && entry[0] == kindBatches:
		return packed.NewestSecond(g, entry[1:])
	}
	return 0
}

func (l *Ledger) applyBatches(index uint64, body []byte, o Observer) error {
	batches, err := l.decoder.Append(l.spareBuffer(), body)
	if err != nil {
		return err
	}
	if packed.StandsAlone(body) {
		l.dictionaryEntries = l.dictionaryEntries[:0]
	}
	l.dictionaryEntries = append(l.dictionaryEntries, index)
	l.buffers = append(l.buffers, buffer{bytes: batches})
	newest := &l.buffers[len(l.buffers)-1].newest
	return eachBatch(index, batches, func(id batchID, b packed.Batch) {
		*newest = max(*newest, b.Second())
		if b.Second() <= l.sealed {
			o.Missed(b)
		} else {
			o.Accepted(b, l.accept(id, b))
		}
	})
}

// eachBatch visits the batches in the decoded body of the entry at an index.
func eachBatch(index uint64, body []byte, visit func(batchID, packed.Batch)) error {
	for number := 0; len(body) > 0; number++ {
		b, rest, err := packed.CutBatch(body)
		if err != nil {
			return err
		}
		visit(batchID{index, number}, b)
		body = rest
	}
	return nil
}

// plausible reports whether a second is in a range in which arithmetic cannot overflow.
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

func applySecond(apply func(reading.Second, Observer), body []byte, o Observer) error {
	if len(body) != 8 || !plausible(reading.Second(le.Uint64(body))) {
		return errors.New("entry does not hold a second")
	}
	apply(reading.Second(le.Uint64(body)), o)
	return nil
}

func applyCBOR[T any](apply func(T, Observer), body []byte, o Observer) error {
	var v T
	if err := decoding.Unmarshal(body, &v); err != nil {
		return fmt.Errorf("decoding an entry as %T: %w", v, err)
	}
	apply(v, o)
	return nil
}
