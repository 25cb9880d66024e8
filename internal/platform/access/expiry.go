package access

import (
	"net/http"
	"time"
)

// expired goes by this machine's clock, so that a token ends even at a node that is cut off.
func (p *Principal) expired() bool { return p.Token.Expired(time.Now().UnixMilli()) }

// revokeOnExpiry closes the token's connections when it expires. It looks each minute, since the clock may be set meanwhile.
func (p *Principal) revokeOnExpiry() {
	if p.expired() {
		p.revoke()
	} else if p.Token.ExpiresMS != 0 && p.revoked.Err() == nil {
		time.AfterFunc(min(time.Until(time.UnixMilli(p.Token.ExpiresMS)), time.Minute), p.revokeOnExpiry)
	}
}

// ended is the refusal for a token that has expired or been revoked.
func (p *Principal) ended() error {
	if p.expired() {
		return refuse(http.StatusUnauthorized, "token %q expired at %s", p.Name, time.UnixMilli(p.Token.ExpiresMS).UTC().Format(time.RFC3339))
	}
	return refuse(http.StatusUnauthorized, "the token has been revoked")
}
