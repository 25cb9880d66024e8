package signin

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// Caller returns the host and port that a request comes from, before any listed proxies.
// Each proxy appends to X-Forwarded-For, so all that precedes the last unlisted address may be forged.
func (p *Provider) Caller(r *http.Request) string {
	caller := addressOf(r.RemoteAddr)
	for _, hop := range slices.Backward(strings.Split(strings.Join(r.Header.Values("X-Forwarded-For"), ","), ",")) {
		previous := addressOf(strings.TrimSpace(hop))
		if !previous.IsValid() || !slices.ContainsFunc(p.Proxies, func(proxy string) bool { return networkOf(proxy).Contains(caller) }) {
			break
		}
		caller = previous
	}
	return netip.AddrPortFrom(caller, 0).String()
}

// addressOf reads an IP address, with or without a port.
func addressOf(text string) netip.Addr {
	ip, err := netip.ParseAddr(text)
	if err != nil {
		withPort, _ := netip.ParseAddrPort(text)
		ip = withPort.Addr()
	}
	return ip.Unmap().WithZone("")
}

// networkOf reads a network, or a single address.
func networkOf(text string) netip.Prefix {
	if ip := addressOf(text); ip.IsValid() {
		return netip.PrefixFrom(ip, ip.BitLen())
	}
	network, _ := netip.ParsePrefix(text)
	return network
}
