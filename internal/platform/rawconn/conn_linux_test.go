package rawconn

import (
	"net"
	"sync/atomic"
	"testing"
	"time"
)

func TestAReaderThatWasHeldIsWokenWhenThatEnds(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	receiver, err := listener.Accept()
	if err != nil || !WakeAt(receiver, 1000) {
		t.Fatal("it cannot be held: ", err)
	}
	defer receiver.Close()
	receiver.SetDeadline(time.Now().Add(time.Minute))
	var released atomic.Bool
	first := true
	err = Conn(receiver).(conn).raw.Read(func(uintptr) (done bool) {
		if done, first = !first, false; !done {
			sender.Write([]byte("a batch"))
			time.AfterFunc(20*time.Millisecond, func() { released.Store(true); WakeAt(receiver, 1) })
		}
		return done
	})
	if err != nil || !released.Load() {
		t.Errorf("it was woken while it was held, or never: %v", err)
	}
}
