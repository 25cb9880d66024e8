package main

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

func flagOf(n cluster.Node, flag string) string { return n.Argv[slices.Index(n.Argv, flag)+1] }

// presenting returns the TLS settings of a caller that presents a certificate whether or not it is asked for, and verifies none.
func presenting(t *testing.T, secrets trust.Secrets, name string) *tls.Config {
	pair, err := tls.LoadX509KeyPair(secrets.Of(name).Cert, secrets.Of(name).Key)
	check(t, err)
	return &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }}
}

func (v *accessTest) secrets() trust.Secrets { return trust.Secrets(filepath.Dir(v.CA)) }

// foreign makes certificates with the right names, from another authority.
func foreign(t *testing.T) trust.Secrets {
	dir := t.TempDir()
	harness.Launch(t, "certs node coordinator-1 gateway-0 --host 127.0.0.1 --authority "+dir).MustSucceed(t)
	return trust.Secrets(filepath.Join(dir, "127.0.0.1"))
}

// greet calls a node by some name, sends a bad message, and waits until the node hangs up. It logs the message if it has taken the caller for a peer.
func greet(t *testing.T, n cluster.Node, security *tls.Config, name string) {
	conn, err := net.Dial("tcp", flagOf(n, "--listen"))
	check(t, err)
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(harness.Timeout))
	if security != nil {
		conn = tls.Client(conn, security)
	}
	greeting := append(binary.LittleEndian.AppendUint64(append([]byte("gridline"), wire.Version, byte(len(name))), 1), name...)
	greeting = binary.LittleEndian.AppendUint64(greeting, 0) // the incarnation
	greeting = append(greeting, 0)                           // the length of its cluster's id
	conn.Write(append(greeting, 0xff, 0xff, 0xff, 0xff))
	io.Copy(io.Discard, conn)
}

func (v *accessTest) tryToJoin(t *testing.T) {
	n := nodesOf(v.Launcher, view.Merger)[0]
	spare := t.TempDir()
	harness.Launch(t, "certs node station-99 --host 127.0.0.1 --authority "+string(v.secrets())+" --out "+spare).MustSucceed(t)
	counts := func() (refused string, badMessages int) {
		_, text := request(t, v.web, "GET", n.HTTP+"/metrics", "", "")
		_, refused, _ = strings.Cut(string(text), "\ngridline_refused_nodes_total ")
		return strings.Fields(refused + " ?")[0], len(filesWith(n.Log, []byte("bad message")))
	}
	for _, c := range []struct {
		who, name string
		security  *tls.Config
	}{
		{"no TLS", "coordinator-1", nil},
		{"no certificate", "coordinator-1", &tls.Config{InsecureSkipVerify: true}},
		{"a foreign certificate", "coordinator-1", presenting(t, foreign(t), "coordinator-1")},
		{"a station's certificate", "coordinator-1", presenting(t, trust.Secrets(spare), "station-99")},
		{"another station's certificate", "station-98", presenting(t, trust.Secrets(spare), "station-99")},
	} {
		before, _ := counts()
		greet(t, n, c.security, c.name)
		harness.Await(t, c.who+" is refused", func() bool { now, _ := counts(); return now != before })
		if _, accepted := counts(); accepted > 0 {
			t.Fatalf("%s was accepted with %s", c.name, c.who)
		}
	}
	greet(t, n, presenting(t, trust.Secrets(spare), "station-99"), "station-99")
	if _, accepted := counts(); accepted == 0 {
		t.Error("a node with its own certificate was not accepted")
	}
}

func (v *accessTest) tryCoordinators(t *testing.T) {
	n := nodesOf(v.Launcher, view.Coordinator)[0]
	etcd := flagOf(n, "--etcd-listen")
	others := foreign(t)
	for _, c := range []struct {
		who           string
		security      *tls.Config
		etcd, control bool
	}{
		{"no certificate", &tls.Config{InsecureSkipVerify: true}, false, false},
		{"a foreign coordinator's", presenting(t, others, "coordinator-1"), false, false},
		{"a foreign gateway's", presenting(t, others, "gateway-0"), false, false},
		{"a station's", presenting(t, v.secrets(), "station-0"), false, false},
		{"a gateway's", presenting(t, v.secrets(), "gateway-0"), false, true},
		{"a coordinator's", presenting(t, v.secrets(), "coordinator-1"), true, false},
	} {
		web := &http.Client{Transport: &http.Transport{TLSClientConfig: c.security, DisableKeepAlives: true}}
		if status, _ := request(t, web, "GET", "https://"+etcd+"/gridline/image", "", ""); (status != 0) != c.etcd {
			t.Errorf("etcd answers %s with %d", c.who, status)
		}
		if status, _ := request(t, web, "POST", n.HTTP+control.Path, "", ""); (status == 200) != c.control {
			t.Errorf("the control API answers %s with %d", c.who, status)
		}
	}
	if status, _ := request(t, v.web, "GET", "http://"+etcd+"/gridline/image", "", ""); status == 200 {
		t.Error("etcd answers without TLS")
	}
}

func TestNothingListensBeyondLoopbackUnprotectedUnlessToldTo(t *testing.T) {
	dir := t.TempDir()
	harness.Launch(t, "certs node station-0 --host 127.0.0.1 --authority "+dir+" --out "+dir).MustSucceed(t)
	secrets := trust.Secrets(dir)
	city := harness.WriteCity(t, harness.SmallCity())
	own := secrets.Of("station-0")
	node := " --dir " + t.TempDir() + " --coordinators coordinator-0=127.0.0.1:1 "
	station := "station --id 0" + node
	coordinator := "coordinator --name coordinator-0 --city " + city + node
	for _, commandLine := range []string{
		station + "--listen 0.0.0.0:0",
		station + "--http :0",
		station + "--mqtt 0.0.0.0:0",
		station + "--http 0.0.0.0:0 --root-token-file " + secrets.RootDigest(),
		station + "--http 0.0.0.0:0 --tls-ca " + own.CA + " --tls-cert " + own.Cert + " --tls-key " + own.Key,
		coordinator + "--etcd-peers coordinator-0=http://127.0.0.1:1 --etcd-listen 0.0.0.0:0",
		coordinator + "--etcd-peers coordinator-0=http://127.0.0.1:1 --etcd-client http://0.0.0.0:0",
		coordinator + "--etcd http://192.0.2.1:2379",
		"machine --coordinators 192.0.2.1 --mergers 1 --city " + city + " --dir " + t.TempDir() + " --history-store " + t.TempDir(),
	} {
		p := harness.Launch(t, commandLine)
		select {
		case <-p.Ended:
		case <-time.After(harness.Timeout):
			t.Fatalf("%s runs", commandLine)
		}
		if p.ProcessState.Success() || !strings.Contains(p.Errors.String(), "--insecure-network") {
			t.Errorf("%s: %s", commandLine, &p.Errors)
		}
	}
}

func TestACoordinatorLeadsThroughAnOutsideEtcdOverMutualTLS(t *testing.T) {
	t.Parallel()
	city := harness.WriteCity(t, harness.SmallCity())
	etcd := "https://" + harness.FreeAddress(t)
	clients := harness.FreeAddress(t)
	coordinator := func(secrets trust.Secrets, flags string) {
		own := secrets.Of("coordinator-1")
		harness.Launch(t, "coordinator --name coordinator-1 --coordinators coordinator-1=127.0.0.1:1 --city "+city+" --dir "+t.TempDir()+
			" --tls-ca "+own.CA+" --tls-cert "+own.Cert+" --tls-key "+own.Key+flags)
	}
	// Another cluster's embedded etcd, under another authority, stands in for the outside one.
	theirs := foreign(t)
	coordinator(theirs, " --etcd-peers coordinator-1=https://"+harness.FreeAddress(t)+" --etcd-client "+etcd)
	shown := theirs.Of("coordinator-1")
	coordinator(foreign(t), " --http "+clients+" --etcd-prefix other/ --etcd "+etcd+" --etcd-ca "+shown.CA+" --etcd-cert "+shown.Cert+" --etcd-key "+shown.Key)
	harness.Await(t, "the coordinator leads", func() bool {
		_, text := request(t, http.DefaultClient, "GET", "http://"+clients+"/healthz", "", "")
		return strings.Contains(string(text), "waiting to bootstrap")
	})
	for _, security := range []*tls.Config{{InsecureSkipVerify: true}, presenting(t, theirs, "gateway-0")} {
		if status, _ := request(t, &http.Client{Transport: &http.Transport{TLSClientConfig: security}}, "GET", etcd+"/version", "", ""); status != 0 {
			t.Errorf("etcd answers a stranger with %d", status)
		}
	}
}
