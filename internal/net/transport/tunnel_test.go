package transport

import (
	"crypto/tls"
	"net"
	"testing"

	"berth.dev/berth/internal/wire"
)

// A tunnel has no certificates, and its token is the one that opened it.
func TestATunnelAdmitsOnlyClientsUnderItsOwnToken(t *testing.T) {
	for _, role := range []wire.Hello_Role{wire.Hello_CLIENT, wire.Hello_HOST, wire.Hello_NODE, wire.Hello_WEB} {
		near, far := net.Pipe()
		admit := func(hello *wire.Hello, _ tls.ConnectionState) (*wire.Welcome, error) {
			return &wire.Welcome{Datacenter: hello.Token}, nil
		}
		go ServeTunnel(t.Context(), far, "checked", admit, func(*Conn, *wire.Hello) {})
		_, _ = near.Write(wire.Frame{Body: &wire.Hello{Protocol: wire.Protocol, Role: role, Token: "other"}}.Append(nil)) // a failure shows in the read
		f, err := new(decoder).read(near, maxGreeting)
		_ = near.Close()
		if err != nil {
			t.Fatal(err)
		}
		welcome := f.Body.(*wire.Welcome)
		if admitted := welcome.Error == ""; admitted != (role == wire.Hello_CLIENT) || admitted && welcome.Datacenter != "checked" {
			t.Errorf("the role %v got %v", role, welcome)
		}
	}
}
