// Package access decides who may do what at a node, and how much of it.
//
// A client presents a token. The cluster keeps only each token's digest, as a record that the
// coordinators send to every node, so a node checks a token by itself and goes on doing so while
// they are down. The root token is not a record: each node reads its digest from a file, which is
// what lets an operator into a cluster that has no tokens yet.
//
// A Keyring turns a token into a Principal, which holds the token's rights and counts what it uses at
// this node. The root is not counted. A Router is the only way to serve HTTP, and every route must state
// the rights that it needs. The Authenticator in front of it knows which token each connection belongs to, so
// that a revoked token loses its connections, and unauthenticated clients cannot use up a node's sockets.
//
// A limit on a rate slows a client down before it refuses anything, since a refusal that comes at
// once only invites the next request. docs/reference/limits.md lists the limits, and journal/security.md has their reasons.
package access

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"strings"

	"github.com/gridline/gridline/api"
)

// Rights are what a token has, or what a route needs all of.
type Rights uint8

const (
	Send Rights = 1 << iota
	Read
	Manage
	Administer
	Monitor

	// Public in a route's rights means that it needs no token, and Local that it needs none from this machine.
	Public
	Local

	// AnyToken is for a route that only refuses, and should tell nothing to unauthenticated clients.
	AnyToken Rights = 0

	allRights = Send | Read | Manage | Administer | Monitor
)

var rightNames = []string{api.RightSend, api.RightRead, api.RightManage, api.RightAdminister, api.RightMonitor, "public", "local"}

// Names lists the rights as the API spells them.
func (r Rights) Names() []string {
	names := []string{}
	for i, name := range rightNames {
		if r&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// RightsOf reads a grant's rights. An unknown name gives no right.
func RightsOf(names []string) (r Rights) {
	for i, known := range rightNames {
		for _, name := range names {
			if name == known {
				r |= 1 << i
			}
		}
	}
	if r&Read != 0 {
		r |= Monitor
	}
	return r & allRights
}

// RecordPrefix and a token's name are the key of its record.
const RecordPrefix = "token/"

// A person who signs in gets a token whose name begins with PersonPrefix. They may have several, so the key of its record
// is SessionPrefix and its digest. Stations and coordinators do not know these tokens.
const PersonPrefix, SessionPrefix = "user:", "session/"

// KeyOf returns the key of a token's record.
func KeyOf(name string, digest Digest) string {
	if strings.HasPrefix(name, PersonPrefix) {
		return SessionPrefix + string(digest)
	}
	return RecordPrefix + name
}

// IsRecord reports whether a key names the record of a token or a session.
func IsRecord(key string) bool {
	return strings.HasPrefix(key, RecordPrefix) || strings.HasPrefix(key, SessionPrefix)
}

// A Record is a token as the cluster keeps it, in JSON. It has no secret.
type Record struct {
	api.Token
	Digest Digest `json:"digest"`
}

// A Digest recognises a secret. Secrets are long and random, so a slow hash would add nothing.
type Digest string

const digestPrefix = "sha256:"

// NewSecret returns 130 random bits, with a prefix by which a scanner can find one that has leaked.
func NewSecret() string { return "gl_" + rand.Text() }

// DigestOf returns a secret's digest.
func DigestOf(secret string) Digest {
	sum := sha256.Sum256([]byte(secret))
	return Digest(digestPrefix + hex.EncodeToString(sum[:]))
}

// minSecretLength is the length below which a root token could be guessed from its digest.
const minSecretLength = 20

// ReadRoot reads a file that holds the root token, or only its digest. The secret is then empty.
func ReadRoot(path string) (secret string, digest Digest, err error) {
	b, err := os.ReadFile(path)
	text := strings.TrimSpace(string(b))
	switch {
	case err != nil:
		return "", "", err
	case strings.HasPrefix(text, digestPrefix) && len(text) == len(DigestOf("")):
		return "", Digest(strings.ToLower(text)), nil
	case strings.HasPrefix(text, digestPrefix) || len(text) < minSecretLength || strings.ContainsAny(text, " \t\r\n"):
		return "", "", fmt.Errorf("%s holds neither a token of at least %d characters nor its digest", path, minSecretLength)
	}
	return text, DigestOf(text), nil
}
