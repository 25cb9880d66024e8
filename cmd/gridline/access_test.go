package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	mqtt "github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
)

// openRoutes are the only ones that may be served without a token.
var openRoutes = []string{
	"GET /healthz", "GET /livez", "GET /metrics", "GET /openapi.json", "GET /openapi.yaml", "GET /{$}", "GET /page/", "GET /page/settings.json",
}

var allRights = []string{api.RightSend, api.RightRead, api.RightManage, api.RightAdminister, api.RightMonitor}

// An accessTest tries to reach a cluster's routes and ports, with and without the right credentials.
type accessTest struct {
	*harness.Launcher
	client.Options
	web     *http.Client
	root    *client.Client
	only    map[string]string // for each right, a token with just that
	without map[string]string // and one with all the others
}

func newAccessTest(t *testing.T, flags string) *accessTest {
	v := &accessTest{Launcher: harness.Up(t, "--mqtt "+flags), only: map[string]string{}, without: map[string]string{}}
	v.Options = v.ClientOptions()
	v.root = v.Connect(t)
	v.web = &http.Client{Transport: &http.Transport{TLSClientConfig: v.TLS, DisableKeepAlives: true}}
	for _, right := range allRights {
		v.only[right] = v.newToken(t, "only-"+right, right)
		v.without[right] = v.newToken(t, "without-"+right, slices.DeleteFunc(slices.Clone(allRights), func(other string) bool { return includes(other, right) })...)
	}
	return v
}

// includes reports whether a token with one right has another too.
func includes(right, other string) bool {
	return right == other || right == api.RightRead && other == api.RightMonitor
}

func (v *accessTest) newToken(t *testing.T, name string, rights ...string) string {
	return strings.TrimSpace(string(harness.Launch(t, "token create --dir "+v.Dir+" "+name+" --rights "+strings.Join(rights, ",")).MustSucceed(t)))
}

func nodesOf(r *harness.Launcher, role view.Role) (nodes []cluster.Node) {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(n cluster.Node) bool { return n.Role != role })
}

func request(t *testing.T, web *http.Client, method, url, token, body string) (int, []byte) {
	r, _ := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	if token != "" {
		r.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := web.Do(r)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	if response.Header.Get("Content-Type") == "text/event-stream" {
		return response.StatusCode, nil
	}
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, text
}

func TestWithoutTLS(t *testing.T) {
	long.Only(t, "the same is tried with TLS")
	t.Parallel()
	newAccessTest(t, "").tryTokens(t)
}

func TestWithTLS(t *testing.T) {
	t.Parallel()
	v := newAccessTest(t, "--tls")
	v.tryTokens(t)
	t.Run("only a probe on this machine may do without", v.tryPlainHTTP)
	t.Run("a node needs its own certificate", v.tryToJoin)
	t.Run("only coordinators reach etcd, and only gateways control", v.tryCoordinators)
}

func (v *accessTest) tryTokens(t *testing.T) {
	t.Run("every route wants its rights", v.tryEveryRoute)
	t.Run("MQTT wants the right to send", v.tryMQTT)
	t.Run("revoking a token ends its connections", v.tryRevoking)
	t.Run("no secret is in a command line, a log or a node's folder", v.searchForSecrets)
}

// tryEveryRoute asks the nodes what they serve, so a new route is tried without being named here.
func (v *accessTest) tryEveryRoute(t *testing.T) {
	var tries sync.WaitGroup
	defer tries.Wait()
	for _, n := range slices.Concat(nodesOf(v.Launcher, view.Coordinator), nodesOf(v.Launcher, view.Gateway)[:1], nodesOf(v.Launcher, view.Merger)[:1], nodesOf(v.Launcher, view.Station)[:1]) {
		var routes []access.Route
		_, text := request(t, v.web, "GET", n.HTTP+access.RoutesPath, v.only[api.RightAdminister], "")
		if err := json.Unmarshal(text, &routes); err != nil {
			t.Fatalf("%s: %s", n.Name, text)
		}
		for _, route := range routes {
			tries.Go(func() { v.tryRoute(t, n, route) })
		}
	}
}

func (v *accessTest) tryRoute(t *testing.T, n cluster.Node, route access.Route) {
	var tries sync.WaitGroup
	defer tries.Wait()
	methods := []string{"GET", "POST", "PUT", "DELETE"}
	path := route.Pattern
	if method, rest, found := strings.Cut(route.Pattern, " "); found {
		methods = []string{method}
		path = rest
	}
	url := n.HTTP + regexp.MustCompile(`\{\w+\}`).ReplaceAllString(strings.TrimSuffix(path, "{$}"), "99") + "?seconds=1"
	for _, method := range methods {
		expect := func(who, token string, wanted func(int) bool) {
			tries.Go(func() {
				if status, text := request(t, v.web, method, url, token, ""); !wanted(status) {
					t.Errorf("%s %s at %s, with %s: %d %.200s", method, path, n.Name, who, status, text)
				}
			})
		}
		admitted := func(status int) bool { return status != 0 && status != 401 && status != 403 }
		if slices.Contains(openRoutes, route.Pattern) {
			expect("no token", "", admitted)
			continue
		}
		expect("no token", "", func(status int) bool { return status == 401 })
		expect("a made-up token", access.NewSecret(), func(status int) bool { return status == 401 })
		expect("the root token's digest", string(access.DigestOf(v.Options.Token)), func(status int) bool { return status == 401 })
		for _, right := range allRights {
			if slices.ContainsFunc(route.Needs, func(needed string) bool { return includes(needed, right) }) {
				expect("every right but "+right, v.without[right], func(status int) bool { return status == 403 })
			} else {
				expect("every right but "+right, v.without[right], admitted)
			}
		}
		if len(route.Needs) == 0 {
			expect("the root token", v.Options.Token, func(status int) bool { return status == 404 || status == 405 })
		}
	}
}

// dialMQTT returns a connection, and the code with which it was greeted.
func (v *accessTest) dialMQTT(t *testing.T, token string) (net.Conn, byte) {
	conn, err := net.Dial("tcp", nodesOf(v.Launcher, view.Station)[0].MQTT)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	if v.TLS != nil {
		conn = tls.Client(conn, &tls.Config{RootCAs: v.TLS.RootCAs, ServerName: "localhost"})
	}
	check(t, (&mqtt.ConnectPacket{
		FixedHeader: mqtt.FixedHeader{MessageType: mqtt.Connect}, ProtocolName: "MQTT", ProtocolVersion: 4, CleanSession: true,
		UsernameFlag: true, Username: "bus", PasswordFlag: token != "", Password: []byte(token),
	}).Write(conn))
	reply, err := mqtt.ReadPacket(conn)
	check(t, err)
	return conn, reply.(*mqtt.ConnackPacket).ReturnCode
}

func (v *accessTest) tryMQTT(t *testing.T) {
	for token, want := range map[string]byte{
		"": mqtt.ErrRefusedBadUsernameOrPassword, access.NewSecret(): mqtt.ErrRefusedBadUsernameOrPassword,
		v.without[api.RightSend]: mqtt.ErrRefusedNotAuthorised, v.only[api.RightSend]: mqtt.Accepted,
	} {
		if conn, code := v.dialMQTT(t, token); code != want {
			t.Errorf("token %q got code %d, not %d", token, code, want)
		} else if code != mqtt.Accepted {
			io.Copy(io.Discard, conn)
		}
	}
}

func (v *accessTest) tryRevoking(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	options := v.Options
	options.Token = v.newToken(t, "doomed", allRights...)
	doomed, err := client.New(options)
	check(t, err)
	answers, err := doomed.Watch(ctx, client.WatchOptions{})
	check(t, err)
	defer answers.Close()
	stream, err := client.DialStream(ctx, nodesOf(v.Launcher, view.Station)[1].HTTP, client.SendOptions{Token: options.Token, TLS: v.TLS})
	check(t, err)
	device, _ := v.dialMQTT(t, options.Token)
	defer context.AfterFunc(ctx, func() { device.Close() })()

	check(t, doomed.RevokeToken(ctx, "doomed"))
	if _, err := answers.Next(); client.StatusOf(err) != http.StatusUnauthorized {
		t.Errorf("the stream of answers ended with %v", err)
	}
	if _, err := io.Copy(io.Discard, device); errors.Is(err, net.ErrClosed) {
		t.Error("the MQTT connection stayed open")
	}
	harness.Await(t, "the stream of readings has ended", func() bool { return stream.Err() != nil })
	var asking sync.WaitGroup
	for _, n := range v.Nodes {
		asking.Go(func() {
			for status := 0; status != http.StatusUnauthorized && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				status, _ = request(t, v.web, "GET", n.HTTP+access.RoutesPath, options.Token, "")
			}
		})
	}
	asking.Wait()
	if ctx.Err() != nil {
		t.Error("some node still takes the token")
	}
	if listed := harness.Launch(t, "token list --json --dir "+v.Dir).MustSucceed(t); bytes.Contains(listed, []byte("doomed")) || !bytes.Contains(listed, []byte("only-read")) {
		t.Errorf("the tokens are %s", listed)
	}
}

func (v *accessTest) searchForSecrets(t *testing.T) {
	for _, secret := range []string{v.Options.Token, v.only[api.RightRead]} {
		for _, n := range v.Nodes {
			if found := append(filesWith(n.DataDir, []byte(secret)), filesWith(n.Log, []byte(secret))...); len(found) > 0 || strings.Contains(strings.Join(n.Argv, " "), secret) {
				t.Errorf("%s has a token in its command line or in %v", n.Name, found)
			}
		}
	}
	if info, err := os.Stat(v.Dir + "/" + cluster.ManifestFile); err != nil || info.Mode()&0o077 != 0 {
		t.Errorf("others can read the manifest: %v, %v", info, err)
	}
}

func (v *accessTest) tryPlainHTTP(t *testing.T) {
	for _, n := range v.Nodes {
		for path, want := range map[string]int{"/healthz": 200, "/livez": 200, "/metrics": 200, access.RoutesPath: 400} {
			harness.Await(t, n.Name+" answers "+path+" as it should", func() bool {
				status, _ := request(t, v.web, "GET", strings.Replace(n.HTTP, "https", "http", 1)+path, v.Options.Token, "")
				return status == want
			})
		}
	}
}
