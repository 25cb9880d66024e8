package main

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"golang.org/x/oauth2"

	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/view"
)

// startKeycloak runs the provider of testdata/office-realm.json.
func startKeycloak(t *testing.T) (issuer string, stop func()) {
	long.Only(t, "it needs Keycloak")
	const program = "../../bin/keycloak/bin/kc.sh"
	if _, err := os.Stat(program); err != nil {
		t.Skip("signing in is NOT tested with a real provider: run .ci/install-integrations")
	}
	address := harness.FreeAddress(t)
	host, port, _ := net.SplitHostPort(address)
	server := exec.Command(program, "-Dkeycloak.migration.action=import", "-Dkeycloak.migration.provider=singleFile",
		"-Dkeycloak.migration.file="+must(filepath.Abs("testdata/office-realm.json")),
		"start", "--optimized", "--cache=local", "--hostname-strict=false", "--http-enabled=true", "--http-host="+host, "--http-port="+port)
	server.Env = append(os.Environ(), "JAVA_OPTS_APPEND=-XX:TieredStopAtLevel=1")
	server.Stdout, server.Stderr, server.SysProcAttr = t.Output(), t.Output(), &syscall.SysProcAttr{Setpgid: true}
	check(t, server.Start())
	stop = func() { syscall.Kill(-server.Process.Pid, syscall.SIGKILL) }
	t.Cleanup(func() { stop(); server.Wait() })
	issuer = "http://" + address + "/realms/office"
	harness.Await(t, "Keycloak starts", func() bool {
		status, _ := request(t, http.DefaultClient, "GET", issuer, "", "")
		return status == http.StatusOK
	})
	return issuer, stop
}

func TestStaffSignInThroughKeycloak(t *testing.T) {
	t.Parallel()
	issuer, stopProvider := startKeycloak(t)
	file := filepath.Join(t.TempDir(), "sign-in.json")
	check(t, os.WriteFile(file, []byte(`{"issuer": "`+issuer+`", "client_id": "gridline", "client_secret": "only-for-tests", "read": ["staff"], "manage": ["roads"]}`), 0o600))
	c := harness.Start(t, harness.City(3), func(n cluster.Node) []string {
		return map[view.Role][]string{view.Gateway: {"--sign-in", file}}[n.Role]
	})
	restart := func(name string) {
		c.Kill(name)
		check(t, c.Restart(name))
		c.Await(name+" is back", func() bool { return c.Health(t.Context(), name) == nil })
	}
	signIn := func(user, gateway string, meanwhile func(gateway string)) placeTest {
		v := placeTest{openBrowser(t), c}
		v.do(chromedp.Navigate(c.Node(gateway).HTTP + "/#query=place"))
		v.click("#sign-in")
		v.awaitPage("#kc-login")
		meanwhile(gateway)
		v.fill("#username", user)
		v.fill("#password", "test")
		v.click("#kc-login")
		v.awaitPage("#health")
		return v
	}
	addAlert := func(v placeTest) {
		v.click("#add-alert")
		v.fill("#alert-dialog [name=speed]", "10")
		v.click("#alert-dialog .primary")
	}

	cook := signIn("cook", "gateway-0", func(string) {})
	cook.sees("#sign-in-problem", "cook@example.org is in no group that may use Gridline, only in canteen")
	cook.addPlace()
	cook.driveAtTheLimit()

	viewer := signIn("viewer", "gateway-1", func(string) {})
	addAlert(viewer)
	viewer.sees("#alert-dialog .problem", "lacks the right to manage")
	secret := viewer.run(`sessionStorage.getItem("token")`)
	viewer.click("#alert-dialog [name=cancel]")
	viewer.click("#open-settings")
	viewer.sees("#person", "^Signed in as viewer@example.org, who may read.$")
	viewer.click("#sign-out")
	viewer.awaitPage("#signed-in[hidden]")
	viewer.sees("#sign-in", "")
	if status, _ := request(t, http.DefaultClient, "GET", c.Node("gateway-1").HTTP+"/v1/me", secret, ""); status != http.StatusUnauthorized {
		t.Errorf("after signing out, the token gives %d", status)
	}

	var stopFlood func()
	leaver := signIn("leaver", "gateway-1", func(gateway string) { stopFlood = floodSignIn(t, c.Node(gateway).HTTP) })
	c.Await("the leaver is signed in during a flood", func() bool { return strings.Contains(string(c.Command("token list").MustSucceed(t)), "user:leaver") })
	stopFlood()
	leaver.sees("#readout", `50\.0 km/h`)
	secret = leaver.run(`sessionStorage.getItem("token")`)
	removeAtKeycloak(t, issuer, "leaver")
	c.Await("the leaver's session ends", func() bool {
		status, _ := request(t, http.DefaultClient, "GET", c.Node("gateway-0").HTTP+"/v1/me", secret, "")
		return status == http.StatusUnauthorized
	})

	planner := signIn("planner", "gateway-0", restart)
	planner.sees("#readout", `50\.0 km/h`)
	stopProvider()
	restart("gateway-1")
	c.Kill("gateway-0")
	addAlert(planner)
	planner.sees("#alert-list", "place-slow")
	planner.sees("#readout", `50\.0 km/h`)
	viewer.click("#sign-in")
	viewer.sees("#sign-in-problem", "provider is out of reach")

	log := strings.Join(strings.Fields(string(c.Command("audit").MustSucceed(t))), " ")
	for _, want := range []string{"(provider) session.delete user:leaver@example.org", "user:viewer@example.org session.delete", "user:planner@example.org session.create", "user:planner@example.org alert.create place-slow"} {
		if !strings.Contains(log, want) {
			t.Errorf("the audit log lacks %q: %s", want, log)
		}
	}
}

// floodSignIn sends false codes until it is stopped. It returns once they are refused for their number.
func floodSignIn(t *testing.T, gateway string) (stop func()) {
	ctx, stop := context.WithCancel(t.Context())
	var crowded atomic.Bool
	for range 16 {
		go func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if response, err := http.Post(gateway+"/sign-in/finish", "", strings.NewReader(`{"code": "false"}`)); err == nil {
					crowded.CompareAndSwap(false, response.StatusCode == http.StatusTooManyRequests)
					io.Copy(io.Discard, response.Body)
					response.Body.Close()
				}
			}
		}()
	}
	harness.Await(t, "the flood is refused", crowded.Load)
	return stop
}

func removeAtKeycloak(t *testing.T, issuer, user string) {
	admin := &oauth2.Config{ClientID: "admin-cli", Endpoint: oauth2.Endpoint{TokenURL: issuer + "/protocol/openid-connect/token", AuthStyle: oauth2.AuthStyleInParams}}
	token := must(admin.PasswordCredentialsToken(t.Context(), "it", "test"))
	address := strings.Replace(issuer, "/realms/", "/admin/realms/", 1) + "/users/" + user
	if status, text := request(t, http.DefaultClient, "DELETE", address, token.AccessToken, ""); status != http.StatusNoContent {
		t.Fatalf("Keycloak says %d %s", status, text)
	}
}

// awaitPage waits for a page that has an element. Scripts fail while the browser goes from one page to the next.
func (b browser) awaitPage(selector string) {
	b.t.Helper()
	harness.Await(b.t, "a page with "+selector, func() bool {
		found, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool](`document.readyState === "complete" && document.querySelector("`+selector+`") !== null`))
		return found
	})
}
