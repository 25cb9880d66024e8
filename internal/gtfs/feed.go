package gtfs

import (
	"errors"
	"fmt"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// The fields of a FeedMessage.
const (
	headerField protowire.Number = 1
	entityField protowire.Number = 2
)

// maxEntityBytes is far more than any vehicle's report takes.
const maxEntityBytes = 256 << 10

// lenient lets a required field be missing, so that one bad vehicle does not cost the whole feed.
var lenient = proto.UnmarshalOptions{AllowPartial: true, DiscardUnknown: true}

// A feed is a FeedMessage whose entities are decoded one at a time, since all together they can take a hundred times their bytes.
type feed struct {
	header *realtime.FeedHeader
	body   []byte
}

func decode(body []byte) (*feed, error) {
	f := &feed{body: body}
	wellFormed := f.eachField(headerField, func(b []byte) bool {
		f.header = new(realtime.FeedHeader)
		return lenient.Unmarshal(b, f.header) == nil
	})
	if !wellFormed || f.header == nil {
		return nil, fmt.Errorf("the feed is not GTFS-realtime in protobuf form: it begins %.24q", body)
	}
	return f, nil
}

// entities yields each entity, or why it cannot be read. An entity is valid only until the next.
func (f *feed) entities(yield func(*realtime.FeedEntity, error) bool) {
	entity := new(realtime.FeedEntity)
	f.eachField(entityField, func(b []byte) bool {
		if len(b) > maxEntityBytes {
			return yield(nil, errors.New("the entity is too large"))
		}
		return yield(entity, lenient.Unmarshal(b, entity))
	})
}

// eachField calls visit for each value of a field while that returns true. It reports whether it reached the feed's end.
func (f *feed) eachField(wanted protowire.Number, visit func([]byte) bool) bool {
	for rest := f.body; len(rest) > 0; {
		number, kind, size := protowire.ConsumeField(rest)
		if size < 0 {
			return false
		}
		if number == wanted && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(rest)
			if value, _ := protowire.ConsumeBytes(rest[tagSize:]); !visit(value) {
				return false
			}
		}
		rest = rest[size:]
	}
	return true
}
