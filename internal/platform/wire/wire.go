// Package wire defines the messages between nodes, one file for each protocol.
//
// A message is a byte that gives its kind and then its fields in CBOR, by name. A reader
// skips fields and kinds that it does not know, so nodes of consecutive versions can
// run together. Any message may be lost, duplicated or reordered, so each protocol retries.
package wire

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"

	"github.com/fxamacker/cbor/v2"
)

// Version changes only when old and new nodes can no longer talk.
const Version = 8

// A Message is a pointer to one of this package's registered structs. Encoded can be sent as one too.
type Message any

// ErrUnknownKind marks a message from a newer version.
var ErrUnknownKind = errors.New("unknown kind of message")

var (
	typeOf [256]reflect.Type
	kindOf = map[reflect.Type]byte{}
)

// register gives M its kind. A kind is never reused.
func register[M any](kind byte) {
	if typeOf[kind] != nil {
		panic(fmt.Sprintf("wire: kind %d is taken", kind))
	}
	typeOf[kind] = reflect.TypeFor[M]()
	kindOf[reflect.TypeFor[*M]()] = kind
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
	kind, ok := kindOf[reflect.TypeOf(m)]
	if !ok {
		panic(fmt.Sprintf("wire: %T is not a message", m))
	}
	buf.WriteByte(kind)
	if err := encoding.MarshalToBuffer(m, buf); err != nil {
		panic(fmt.Sprintf("wire: encoding %T: %v", m, err))
	}
}

// Decode reads one message, which shares no memory with b.
func Decode(b []byte) (Message, error) { return decode(b, false) }

// DecodeOwned is Decode for bytes that the message may keep.
func DecodeOwned(b []byte) (Message, error) { return decode(b, true) }

func decode(b []byte, owned bool) (Message, error) {
	if len(b) == 0 || typeOf[b[0]] == nil {
		return nil, ErrUnknownKind
	}
	if m := decodeQuickly(b, owned); m != nil {
		return m, nil
	}
	return decodeByReflection(b)
}

func decodeByReflection(b []byte) (Message, error) {
	m := reflect.New(typeOf[b[0]]).Interface()
	err := decoding.Unmarshal(b[1:], m)
	if update, is := m.(*ViewUpdate); is && err == nil {
		err = update.decodeRows()
	}
	if err != nil {
		return nil, fmt.Errorf("decoding %T: %w", m, err)
	}
	return m, nil
}
