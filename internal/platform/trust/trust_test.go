package trust

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/view"
)

func newSecrets(t *testing.T) Secrets {
	s := Secrets(t.TempDir())
	must(t, s.MakeRootToken())
	must(t, s.MakeAuthority())
	return s
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func identity(t *testing.T, s Secrets, name string, hosts ...string) *Identity {
	must(t, s.Issue(s, []string{name}, hosts, time.Hour))
	id, err := Load(s.Of(name))
	must(t, err)
	return id
}

// dial returns the name that a server shows, or why the caller rejects it.
func dial(t *testing.T, caller, server *tls.Config) (string, error) {
	l, err := tls.Listen("tcp", "127.0.0.1:0", server)
	must(t, err)
	defer l.Close()
	go func() {
		if conn, err := l.Accept(); err == nil {
			conn.(*tls.Conn).Handshake()
			conn.Close()
		}
	}()
	conn, err := tls.DialWithDialer(new(net.Dialer), "tcp", l.Addr().String(), caller)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	return PeerName(new(conn.ConnectionState())), nil
}

func TestANodeThatCallsACoordinatorAcceptsOnlyACoordinatorsCertificate(t *testing.T) {
	ours, theirs := newSecrets(t), newSecrets(t)
	caller := identity(t, ours, "gateway-0").PeerConfig(view.Coordinator)
	for server, accepted := range map[*Identity]bool{
		identity(t, ours, "coordinator-0"): true, identity(t, ours, "station-0", "127.0.0.1"): false, identity(t, theirs, "coordinator-0", "127.0.0.1"): false,
	} {
		if _, err := dial(t, caller, server.ServerConfig()); (err == nil) != accepted {
			t.Errorf("%s: %v", server.Cert, err)
		}
	}
}

func TestAPublicCertificateIsShownOnlyToThoseWhoAskForItsHost(t *testing.T) {
	server := identity(t, newSecrets(t), "gateway-0", "127.0.0.1").ServerConfig(identity(t, newSecrets(t), "gateway-public", "traffic.example").Own)
	for host, want := range map[string]string{"traffic.example": "gateway-public", "other.example": "gateway-0", "127.0.0.1": "gateway-0"} {
		if got, err := dial(t, &tls.Config{ServerName: host, InsecureSkipVerify: true}, server); got != want {
			t.Errorf("%s was shown %q: %v", host, got, err)
		}
	}
}

func TestANodeDoesNotStartWithACertificateThatOthersWouldRefuse(t *testing.T) {
	s := newSecrets(t)
	must(t, s.Issue(s, []string{"station-0"}, nil, -time.Hour))
	foreign := identity(t, newSecrets(t), "station-1").Files
	foreign.CA = s.CA()
	for _, files := range []Files{s.Of("station-0"), foreign} {
		if _, err := Load(files); err == nil {
			t.Errorf("%s was loaded", files.Cert)
		}
	}
}

func TestARunningNodeTakesUpARenewedCertificateButNoOtherNodes(t *testing.T) {
	s := newSecrets(t)
	id, caller := identity(t, s, "station-0"), identity(t, s, "merger-0")
	server := id.PeerConfig()
	shown := func() (expiry time.Time) {
		id.Own.mu.Lock()
		id.Own.readAt = time.Time{}
		id.Own.mu.Unlock()
		config := caller.PeerConfig()
		config.VerifyConnection = func(s tls.ConnectionState) error { expiry = s.PeerCertificates[0].NotAfter; return nil }
		if name, err := dial(t, config, server); name != "station-0" {
			t.Fatalf("it shows %q: %v", name, err)
		}
		return expiry
	}
	first := shown()
	must(t, s.Issue(s, []string{"station-0"}, nil, 48*time.Hour))
	renewed := shown()
	if !renewed.After(first) || !id.Expiry().Equal(renewed) {
		t.Errorf("after a renewal it shows the expiry %v, and states %v; before it was %v", renewed, id.Expiry(), first)
	}
	for _, files := range [][2]string{{caller.Key, id.Key}, {caller.Cert, id.Cert}} { // half written, and then another node's
		must(t, copyFile(files[0], files[1]))
		if !shown().Equal(renewed) {
			t.Errorf("with %s it no longer shows its last good certificate", files[0])
		}
	}
}

func TestAMachineIsGivenNeitherTheAuthoritysKeyNorTheRootToken(t *testing.T) {
	s, machine := newSecrets(t), Secrets(filepath.Join(t.TempDir(), "machine"))
	must(t, s.Issue(machine, []string{"station-0"}, nil, time.Hour))
	if files, _ := os.ReadDir(string(machine)); len(files) != 4 || exists(machine.caKey()) || exists(machine.RootToken()) {
		t.Errorf("it has %v", files)
	}
}

// joinsWithClockOff checks that a node whose clock is wrong starts, and accepts its peers at both kinds of port.
func joinsWithClockOff(t *testing.T, by time.Duration) {
	s := newSecrets(t)
	peer := identity(t, s, "gateway-0")
	id, err := load(identity(t, s, "coordinator-0").Files, func() time.Time { return time.Now().Add(by) })
	must(t, err)
	_, err = dial(t, id.PeerConfig(), peer.PeerConfig())
	must(t, err)
	shown := func(by *Identity) tls.ConnectionState {
		return tls.ConnectionState{PeerCertificates: []*x509.Certificate{by.Own.Current().Leaf}}
	}
	must(t, id.ServerConfigWithPeers().VerifyConnection(shown(peer)))
	if id.ServerConfigWithPeers().VerifyConnection(shown(identity(t, newSecrets(t), "gateway-0"))) == nil {
		t.Error("it accepts another authority's certificate")
	}
}

func TestANodeWhoseClockIsYearsBehindAcceptsItsPeers(t *testing.T) {
	joinsWithClockOff(t, -10*365*24*time.Hour)
}

func TestANodeWhoseClockIsYearsAheadAcceptsItsPeers(t *testing.T) {
	known.Bug(t, "a-clock-past-the-certificates-keeps-a-node-out")
	joinsWithClockOff(t, 3*365*24*time.Hour)
}
