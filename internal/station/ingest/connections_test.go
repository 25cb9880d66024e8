package ingest

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	old "github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

// mqttOverTLS returns a function that connects a device.
func (s *fakeStation) mqttOverTLS(t *testing.T) func(token string) device {
	web := newCollectableTLSServer(s.mux) // for its certificate
	t.Cleanup(web.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go s.ServeMQTT(t.Context(), tls.NewListener(access.UnderTLSListener{Listener: listener}, web.TLS), s.mux.Keyring())
	return func(token string) device {
		conn, err := tls.Dial("tcp", listener.Addr().String(), web.Client().Transport.(*http.Transport).TLSClientConfig)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(5 * time.Minute))
		(&packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, KeepAlive: 3600, PasswordFlag: true, Password: []byte(token), Properties: &packets.Properties{}}).WriteTo(conn)
		d := device{t, conn}
		if p := expect5[*packets.Connack](d); p.ReasonCode != 0 {
			t.Fatal(p)
		}
		return d
	}
}

func TestEachOfManyVehiclesGetsItsOwnAcksWhileRoundsGoOn(t *testing.T) {
	s := newStation()
	connect, url := s.mqttOverTLS(t), s.listen(t)
	var devices []device
	var streams []*client.Stream
	for range 2 * connsPerWorker {
		devices, streams = append(devices, connect("")), append(streams, dial(t, url, client.SendOptions{}))
	}
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(30 * time.Millisecond) {
			s.release()
			s.hold()
			s.do(s.Collect)
		}
	}()
	payloads, codes := []string{goodJSON, with("90817", "1"), "{"}, []byte{0x00, 0x83, 0x99}
	for round := range 6 {
		var done sync.WaitGroup
		for i, d := range devices {
			(&packets.Publish{PacketID: uint16(1 + i), QoS: 1, Topic: ReadingsTopic, Payload: []byte(payloads[(i+round)%3])}).WriteTo(d)
			sendChecked(t, streams[i], &done, 1+i%5)
		}
		for i, d := range devices {
			if p := expect5[*packets.Puback](d); int(p.PacketID) != 1+i || p.ReasonCode != codes[(i+round)%3] {
				t.Fatalf("vehicle %d got %v", i, p)
			}
		}
		done.Wait()
	}
}

func TestADeviceThatSendsMoreThanItMayLeaveUnansweredIsHeldBackAndLosesNothing(t *testing.T) {
	const messages = 5 * maxUnacked
	s := newStation()
	s.hold()
	d := s.connect3(t)
	go func() {
		for id := range uint16(messages) {
			d.publish3(1+id, goodJSON)
		}
		d.Conn.(*net.TCPConn).CloseWrite()
	}()
	s.awaitConns(t, "it was paused", func() bool { return len(s.ticking) == 1 && len(s.offered) == maxUnacked })
	s.release()
	for id := range uint16(messages) {
		if p := expect3[*old.PubackPacket](d); p.MessageID != 1+id {
			t.Fatalf("got %v, want %d", p, 1+id)
		}
	}
	d.expectHangUp()
}

func TestADeviceThatReadsNoRepliesIsHeldBackAndGetsThemAllLater(t *testing.T) {
	const pings = 200_000
	s := newStation()
	d := s.connect3(t)
	s.withConn(func(c *conn) { c.writing = 1 }) // as if its socket were full
	go d.Write(bytes.Repeat([]byte{old.Pingreq << 4, 0}, pings))
	s.awaitConns(t, "it was paused", func() bool { return len(s.ticking) == 1 })
	s.withConn(func(c *conn) {
		if len(c.out) > maxUnread+maxReadBytes {
			t.Errorf("%d bytes wait for it", len(c.out))
		}
		go c.writeSlowly(nil)
	})
	if _, err := io.ReadFull(d, make([]byte, 2*pings)); err != nil {
		t.Error(err)
	}
}

func (s *fakeStation) withConn(f func(*conn)) {
	s.serving.Lock()
	defer s.serving.Unlock()
	for c := range s.timed {
		f(c)
	}
}

func TestADeviceThatIsSilentForLongerThanItsKeepAliveIsDropped(t *testing.T) {
	s := newStation()
	d := s.mqttOverTLS(t)("")
	s.withConn(func(c *conn) { c.heardAt -= 2 * time.Hour })
	s.await(t, "it was dropped", func() bool { return s.open.Load() == 0 })
	d.expectHangUp()
}

func TestRevokingATokenClosesItsConnectionsThoughTheyArePaused(t *testing.T) {
	s := limitedStation(api.Limits{BytesInPerS: 1})
	connect := s.mqttOverTLS(t)
	connect("limited")
	dial(t, s.listen(t), client.SendOptions{Token: "limited"}).Send(make([]client.Reading, 1000), func([]client.ReadingStatus) {})
	s.awaitConns(t, "one was paused", func() bool { return len(s.ticking) > 0 })
	s.do(func(node.Now) { s.mux.Keyring().ApplyView(nil) })
	s.await(t, "both were closed", func() bool { return s.open.Load() == 0 })
}
