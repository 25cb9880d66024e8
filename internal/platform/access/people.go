package access

import (
	"bytes"
	"encoding/json"
	"strings"

	"github.com/gridline/gridline/api"
)

// PersonBehind returns the person whose session a token is, or who made it, if any.
func PersonBehind(t api.Token) string {
	if strings.HasPrefix(t.Name, PersonPrefix) {
		return t.Name
	}
	return t.MadeBy
}

// EndsWith reports whether revoking a person takes any right from the token. A token that the person made keeps only its right to send,
// since the readings of a fleet that is refused could never be had again.
func (r *Record) EndsWith(person string) bool {
	return PersonBehind(r.Token) == person && RightsOf(r.Rights) != Send
}

// Revoke returns, by key, what is left of each record that revoking a person changes. The value is nil for a record that is deleted.
func Revoke(person string, records map[string][]byte) map[string][]byte {
	left := map[string][]byte{}
	quoted, _ := json.Marshal(person) // decoding every session would hold up the leader
	for key, text := range records {
		var r Record
		if !IsRecord(key) || !bytes.Contains(text, quoted) || json.Unmarshal(text, &r) != nil || !r.EndsWith(person) {
			continue
		}
		left[key] = nil
		if RightsOf(r.Rights)&Send != 0 {
			r.Rights = Send.Names()
			left[key], _ = json.Marshal(r)
		}
	}
	return left
}

// RenewalPrefix and a session's digest are the key of the record by which gateways ask the provider about
// its person. That record is written after the session, and outlives it by some minutes.
const RenewalPrefix = "renewal/"
