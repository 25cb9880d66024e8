package etcd

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/platform/trust"
)

// electWithClocksBehind starts three members with certificates that were made some time after their present.
func electWithClocksBehind(t *testing.T, by time.Duration) {
	c := newStoppedTestCluster(t, 3)
	secrets, made, peers := trust.Secrets(t.TempDir()), time.Now().Add(by), map[string]string{}
	var names []string
	for i := range c.configs {
		config := &c.configs[i]
		url := strings.Replace(config.Peers[config.Name], "http", "https", 1)
		config.Name, config.Peers = strings.Replace(config.Name, "member", "coordinator", 1), peers
		peers[config.Name], names = url, append(names, config.Name)
	}
	must(t, secrets.MakeRootToken())
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(made))
		must(t, secrets.MakeAuthority())
		for _, name := range names {
			host, _, _ := strings.Cut(strings.TrimPrefix(peers[name], "https://"), ":")
			must(t, secrets.Issue(secrets, []string{name}, []string{host}, time.Hour))
		}
	})
	for i, name := range names {
		var err error
		c.configs[i].Identity, err = trust.Load(secrets.Of(name))
		must(t, err)
	}
	c.start(c.all()...)
	c.awaitAll()
}

func TestMembersWithTLSElectALeader(t *testing.T) { electWithClocksBehind(t, 0) }

func TestMembersWithTLSElectALeaderWhenAllTheirClocksAreDaysBehind(t *testing.T) {
	known.Bug(t, "slow-clocks-of-all-coordinators-leave-no-leader-with-tls")
	electWithClocksBehind(t, 72*time.Hour)
}
