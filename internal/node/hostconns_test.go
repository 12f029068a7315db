package node

import (
	"testing"

	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

func TestTheEndOfAHostsOldConnectionLeavesItsNewOne(t *testing.T) {
	var hosts hostConns
	host, first, second := wire.HostAddr(1), new(transport.Conn), new(transport.Conn)
	if hosts.add(host, first) != nil || hosts.add(host, second) != first {
		t.Fatal("add did not return the connection that it replaced")
	}
	hosts.remove(host, first)
	before := hosts.all()
	if hosts.remove(host, second); before[host] != second || len(hosts.all()) != 0 {
		t.Errorf("the hosts were %v, and are %v", before, hosts.all())
	}
}
