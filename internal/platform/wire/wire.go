// Package wire defines the messages between nodes, one file for each protocol.
//
// A message is a byte that gives its kind and then its fields in CBOR, by name, but for the usual ones of frequent messages (coder.go). A reader
// skips fields and kinds that it does not know, so nodes of consecutive versions can
// run together. Any message may be lost, duplicated or reordered, so each protocol retries.
package wire

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// Version keeps out the nodes of releases that had no cluster version. Later changes go by that (package version).
const Version = 10

// A Message is a pointer to one of this package's registered structs. Encoded can be sent as one too.
type Message any

// ErrUnknownKind marks a message from a newer version.
var ErrUnknownKind = errors.New("unknown kind of message")

// A kind is one registered type of message.
type kind struct {
	number byte
	new    func() Message
	empty  Message
	named  []int // the fields that are left to CBOR
}

var (
	kinds  [256]*kind
	kindOf = map[reflect.Type]*kind{}
	coders = sync.Pool{New: func() any { return new(coder) }}
)

// register gives M its kind. A kind is never reused.
func register[M any](number byte) {
	if kinds[number] != nil {
		panic(fmt.Sprintf("wire: kind %d is taken", number))
	}
	k := &kind{number: number, new: func() Message { return new(M) }, empty: new(M)}
	for field := range reflect.TypeFor[M]().Fields() {
		if field.Tag.Get("cbor") != "-" {
			k.named = append(k.named, field.Index[0])
		}
	}
	kinds[number], kindOf[reflect.TypeFor[*M]()] = k, k
}

var (
	encoding, _ = cbor.EncOptions{}.UserBufferEncMode()
	decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode()
)

// Encoded is a message in its encoded form, for sending to many. It arrives as the message itself.
type Encoded []byte

// EncodeOnce does the work of Encode beforehand.
func EncodeOnce(m Message) Encoded {
	var buf bytes.Buffer
	Encode(&buf, m)
	return buf.Bytes()
}

// Encode appends m to buf.
func Encode(buf *bytes.Buffer, m Message) {
	if encoded, ok := m.(Encoded); ok {
		buf.Write(encoded)
		return
	}
	k := kindOf[reflect.TypeOf(m)]
	if k == nil {
		panic(fmt.Sprintf("wire: %T is not a message", m))
	}
	buf.WriteByte(k.number)
	if f, ok := m.(frequent); ok {
		code(f, coder{out: buf})
		fields := reflect.ValueOf(m).Elem()
		if !slices.ContainsFunc(k.named, func(i int) bool { return !fields.Field(i).IsZero() }) {
			return
		}
	}
	marshal(buf, m)
}

func code(m frequent, before coder) (after coder) {
	c := coders.Get().(*coder)
	*c = before
	m.code(c)
	after, *c = *c, coder{}
	coders.Put(c)
	return after
}

func marshal(buf *bytes.Buffer, v any) {
	if err := encoding.MarshalToBuffer(v, buf); err != nil {
		panic(fmt.Sprintf("wire: encoding %T: %v", v, err))
	}
}

// KindOf returns an empty message of an encoded one's kind, which must not be changed, or nil if the kind is unknown.
func KindOf(b []byte) Message {
	if len(b) == 0 || kinds[b[0]] == nil {
		return nil
	}
	return kinds[b[0]].empty
}

// NameOf returns the name of a message's kind.
func NameOf(m Message) string {
	if encoded, ok := m.(Encoded); ok {
		m = KindOf(encoded)
	}
	return reflect.TypeOf(m).Elem().Name()
}

// Decode reads one message, which shares no memory with b.
func Decode(b []byte) (Message, error) { return decode(b, false) }

// DecodeOwned is Decode for bytes that the message may keep.
func DecodeOwned(b []byte) (Message, error) { return decode(b, true) }

func decode(b []byte, owned bool) (Message, error) {
	if KindOf(b) == nil {
		return nil, ErrUnknownKind
	}
	m, c := kinds[b[0]].new(), coder{in: b[1:], owned: owned}
	f, isFrequent := m.(frequent)
	if isFrequent {
		c = code(f, c)
	}
	if c.err == nil && (len(c.in) > 0 || !isFrequent) {
		c.err = decoding.Unmarshal(c.in, m)
	}
	if update, is := m.(*ViewUpdate); is && c.err == nil {
		c.err = update.decodeRows()
	}
	if c.err != nil {
		return nil, fmt.Errorf("decoding %T: %w", m, c.err)
	}
	return m, nil
}
