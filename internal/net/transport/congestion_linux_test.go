package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSocketsHeedOnlyLoss(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	file, err := conn.(*net.TCPConn).File()
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()

	avoidBBR(conn)
	got, err := unix.GetsockoptString(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if got != "cubic" && got != "reno" {
		t.Errorf("the congestion control is %q (%v)", got, err)
	}
}
