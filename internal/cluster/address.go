package cluster

import (
	"fmt"
	"maps"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"

	"berth.dev/berth/internal/wire"
)

var hostName = regexp.MustCompile(`^[\w.-]+$`)

// ValidHost reports whether host is a name or an IP address.
func ValidHost(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || hostName.MatchString(host)
}

// ValidAddress reports whether address is a host and a port that could be dialled.
func ValidAddress(address string) bool {
	host, port, err := net.SplitHostPort(address)
	n, _ := strconv.Atoi(port)
	return err == nil && ValidHost(host) && n >= 1 && n <= 65535
}

// CheckAddresses comes before a node is added, since that uses up its name for good.
func CheckAddresses(e *wire.Enlisted) error {
	for _, address := range append(slices.Sorted(maps.Values(e.AddressFrom)), e.Address) {
		if !ValidAddress(address) {
			return fmt.Errorf("a node needs an address of the form host:port, not %.64q", address)
		}
	}
	if u, err := url.Parse(e.Url); e.Url != "" && (err != nil || u.Scheme != "http" && u.Scheme != "https" || !ValidHost(u.Hostname())) {
		return fmt.Errorf("a node's URL is of the form https://host:port, not %.64q", e.Url)
	}
	return nil
}

// reachedAs reports whether a repeated addition gives a node the URL and the routes that it has.
func (n Node) reachedAs(e *wire.Enlisted) bool {
	return n.URL == e.Url && maps.Equal(n.AddressFrom, e.AddressFrom)
}
