package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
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
	kindNote       // then CBOR
)

// MaxBatchBytes bounds the batches in one entry, before they are compressed.
const MaxBatchBytes = 16 << 20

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
	if body, ok := batchesIn(entry); ok {
		return l.applyBatches(index, body, o)
	}
	change, err := l.decode(entry)
	if err != nil {
		return err
	}
	if entry[0] != kindSeal {
		l.speculative = nil
	}
	change(o)
	return nil
}

// Check returns an error unless Apply will take some entries, and changes nothing.
// Stored yields the entries that are to be applied before them, the newest first. Those have been checked.
func (l *Ledger) Check(stored iter.Seq[[]byte], entries [][]byte) error {
	var vehicles uint64
	first := true
	for _, entry := range entries {
		body, ok := batchesIn(entry)
		if !ok {
			if _, err := l.decode(entry); err != nil {
				return err
			}
			continue
		}
		extent, err := packed.Measure(body)
		if first && extent.Needs != 0 {
			vehicles = l.vehiclesAfter(stored)
		}
		if err = cmp.Or(err, extent.Follows(vehicles)); err != nil {
			return err
		}
		if extent.Size > MaxBatchBytes {
			return fmt.Errorf("entry holds %d bytes of batches, which is more than a leader gathers", extent.Size)
		}
		vehicles, first = extent.Leaves, false
	}
	return nil
}

// vehiclesAfter returns the size that the dictionary will have after some entries, which come newest first.
func (l *Ledger) vehiclesAfter(entries iter.Seq[[]byte]) uint64 {
	for entry := range entries {
		if body, ok := batchesIn(entry); ok {
			extent, _ := packed.Measure(body)
			return extent.Leaves
		}
	}
	return uint64(l.decoder.Len())
}

func batchesIn(entry []byte) (compressed []byte, ok bool) {
	return bytes.CutPrefix(entry, []byte{kindBatches})
}

// decode returns the change that an entry of any kind but batches stands for.
func (l *Ledger) decode(entry []byte) (change func(Observer), err error) {
	if len(entry) == 0 {
		return nil, errors.New("entry is empty")
	}
	switch kind, body := entry[0], entry[1:]; kind {
	case kindSeal:
		return decodeSecond(l.seal, body)
	case kindSealIntent:
		return decodeSecond(l.recordIntent, body)
	case kindLoss:
		return decodeSecond(l.markLost, body)
	case kindTransferOut:
		return decodeCBOR(l.release, body)
	case kindTransferOffer:
		return decodeCBOR(l.adopt, body)
	case kindTransferAck:
		return decodeCBOR(l.confirm, body)
	case kindRenewal:
		return decodeCBOR(l.renew, body)
	case kindBegin:
		return decodeCBOR(l.begin, body)
	case kindUnobserved:
		return decodeCBOR(l.markUnobserved, body)
	case kindShed:
		return decodeCBOR(l.countShed, body)
	case kindExpected, kindFeeders: // These held estimates, which no frame states.
		return func(Observer) {}, nil
	case kindNote:
		return decodeCBOR(l.note, body)
	case kindClose:
		return decodeCBOR(l.close, body)
	default:
		return nil, fmt.Errorf("entry is of kind %d, which a newer version must have written", kind)
	}
}

// IsSeal reports whether an entry seals seconds.
func IsSeal(entry []byte) bool { return len(entry) == 9 && entry[0] == kindSeal }

// SealIn returns the newest second that a seal or a Close would seal, and 0 for any other entry.
func SealIn(entry []byte) reading.Second {
	var c Close
	switch {
	case IsSeal(entry):
		return reading.Second(le.Uint64(entry[1:]))
	case len(entry) > 0 && entry[0] == kindClose && decoding.Unmarshal(entry[1:], &c) == nil:
		return c.Until - 1
	}
	return 0
}

// NewestSecondIn returns the newest second that an entry seals or has a reading of, or 0. The entry need not have been applied.
func NewestSecondIn(g *grid.Grid, entry []byte) reading.Second {
	switch {
	case IsSeal(entry):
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

func decodeSecond(apply func(reading.Second, Observer), body []byte) (func(Observer), error) {
	if len(body) != 8 || !plausible(reading.Second(le.Uint64(body))) {
		return nil, errors.New("entry does not hold a second")
	}
	return func(o Observer) { apply(reading.Second(le.Uint64(body)), o) }, nil
}

func decodeCBOR[T any](apply func(T, Observer), body []byte) (func(Observer), error) {
	var v T
	if err := decoding.Unmarshal(body, &v); err != nil {
		return nil, fmt.Errorf("decoding an entry as %T: %w", v, err)
	}
	return func(o Observer) { apply(v, o) }, nil
}
