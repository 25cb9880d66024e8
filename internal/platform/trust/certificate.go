package trust

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// rereadAfter is how long a certificate is used before its files are read again.
const rereadAfter = 5 * time.Second

// A Certificate follows its files, so that it can be renewed without a restart. Connections that are open stay so.
type Certificate struct {
	// Log, if set, is told when the files have something that cannot be used. The last good certificate then stays.
	Log *slog.Logger

	certFile, keyFile string
	check             func(*tls.Certificate) error

	mu      sync.Mutex
	current *tls.Certificate
	readAt  time.Time
	warned  string
}

// LoadCertificate reads a certificate and its key.
func LoadCertificate(certFile, keyFile string) (*Certificate, error) {
	return loadCertificate(certFile, keyFile, func(*tls.Certificate) error { return nil })
}

func loadCertificate(certFile, keyFile string, check func(*tls.Certificate) error) (*Certificate, error) {
	c := &Certificate{certFile: certFile, keyFile: keyFile, check: check}
	return c, c.read()
}

func (c *Certificate) read() error {
	c.readAt = time.Now()
	loaded, err := tls.LoadX509KeyPair(c.certFile, c.keyFile)
	if err == nil {
		err = c.check(&loaded)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.certFile, err)
	}
	c.current, c.warned = &loaded, ""
	return nil
}

// Current returns the certificate to show.
func (c *Certificate) Current() *tls.Certificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.readAt) < rereadAfter {
		return c.current
	}
	if err := c.read(); err != nil && c.Log != nil && err.Error() != c.warned {
		c.warned = err.Error()
		c.Log.Warn("a changed certificate cannot be used, so the last one stays", "error", err)
	}
	return c.current
}
