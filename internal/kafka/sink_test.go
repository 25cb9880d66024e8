package kafka

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
)

// The kernel resets a connection on which it will deliver nothing more. After an orderly end it would go on sending.
func TestNothingOfASinkThatHasEndedIsDeliveredLater(t *testing.T) {
	broker, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer broker.Close()
	sink, err := NewSink([]string{broker.Addr().String()}, "answers", []kgo.Opt{kgo.MaxVersions(kversion.V0_9_0())}) // which has no handshake
	if err != nil {
		t.Fatal(err)
	}
	go sink.producer.Request(t.Context(), kmsg.NewPtrMetadataRequest())
	conn, err := broker.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.Read(make([]byte, 1))
	sink.Close()
	if _, err := io.Copy(io.Discard, conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection ends with %v", err)
	}
}

func TestASinkAsksForTheEndOfTheLeadersLog(t *testing.T) {
	if asConsumer := kmsg.NewPtrListOffsetsRequest(); offsetsRequest("answers", nil, latestOffset).ReplicaID >= asConsumer.ReplicaID {
		t.Error("it would not be told of messages that a replica lacks")
	}
}

func TestBrokersAreDownIfWhatForwardsTheirPortHangsUp(t *testing.T) {
	forwarder, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer forwarder.Close()
	go func() {
		for conn, err := forwarder.Accept(); err == nil; conn, err = forwarder.Accept() {
			conn.Read(make([]byte, 4096))
			conn.Close()
		}
	}()
	sink, err := NewSink([]string{forwarder.Addr().String()}, "answers", []kgo.Opt{kgo.RequestRetries(0)})
	if err != nil {
		t.Fatal(err)
	}
	defer sink.Close()
	if _, _, err := sink.Latest(t.Context(), nil, 0); !IsDown(err) {
		t.Errorf("an export would end with: %v", err)
	}
}
