package access

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gridline/gridline/api"
)

func TestATokenThatExpiresLosesItsConnectionsWithoutWordFromTheCoordinators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		grant := api.Grant{Rights: []string{api.RightRead}, ExpiresMS: time.Now().Add(time.Hour).UnixMilli()}
		record, _ := json.Marshal(Record{api.Token{Name: "a", Grant: grant}, DigestOf("secret")})
		k, conn := NewKeyring(DigestOf("root")), new(closer)
		k.ApplyView(map[string][]byte{RecordPrefix + "a": record})
		p, err := k.Find(t.Context(), "secret")
		if err != nil {
			t.Fatal(err)
		}
		p.Connect(conn)
		time.Sleep(time.Hour - time.Second)
		if conn.closed.Load() || p.Admit(Read) != nil {
			t.Error("it has ended early")
		}
		time.Sleep(2 * time.Second)
		if !conn.closed.Load() || p.Admit(Read) == nil {
			t.Error("it has not ended")
		}
		restarted := NewKeyring(DigestOf("root"))
		restarted.ApplyView(map[string][]byte{RecordPrefix + "a": record})
		for _, k := range []*Keyring{k, restarted} {
			if _, err := k.Find(t.Context(), "secret"); statusOf(nil, err) != 401 || !strings.Contains(fmt.Sprint(err), "expired at 2000-01-01T01:00:00Z") {
				t.Errorf("it gives %v", err)
			}
		}
	})
}
