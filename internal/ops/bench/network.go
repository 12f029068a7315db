package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// networkInterface names the interface by which other machines reach this one. It is empty if that is unknown.
type networkInterface string

func findInterface(address string) networkInterface {
	ips, _ := net.LookupIP(address) // on failure the report only lacks this machine's traffic
	interfaces, _ := net.Interfaces()
	for _, candidate := range interfaces {
		addresses, _ := candidate.Addrs()
		for _, a := range addresses {
			if network, ok := a.(*net.IPNet); ok && slices.ContainsFunc(ips, network.IP.Equal) {
				return networkInterface(candidate.Name)
			}
		}
	}
	return ""
}

// counters are zero if they cannot be read.
func (n networkInterface) counters() procfs.NetDevLine {
	self, err := procfs.Self()
	if err != nil || n == "" {
		return procfs.NetDevLine{}
	}
	all, _ := self.NetDev()
	return all[string(n)]
}

// traffic returns the bytes that the interface has carried.
func (n networkInterface) traffic() (sent, received int64) {
	c := n.counters()
	return int64(c.TxBytes), int64(c.RxBytes)
}

// copyBuffer is the size of each read and write of a bare copy.
const copyBuffer = 1 << 20

// SendCopy sends zeros over one plain TCP connection for so long, to a ReceiveCopy that may not have started yet.
func SendCopy(ctx context.Context, address string, length time.Duration) error {
	dialing, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(dialing, "tcp", address)
	for err != nil && pause(dialing, pingEvery) {
		conn, err = new(net.Dialer).DialContext(dialing, "tcp", address)
	}
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	err = conn.SetWriteDeadline(time.Now().Add(length))
	for buffer := make([]byte, copyBuffer); err == nil; {
		_, err = conn.Write(buffer)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return err
}

// ReceiveCopy takes one SendCopy, and reports its rate. If dir is given it writes a temporary file there, and the time includes syncing it.
func ReceiveCopy(ctx context.Context, address, dir string, report io.Writer) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	waiting, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	context.AfterFunc(waiting, func() { _ = listener.Close() })
	conn, err := listener.Accept()
	if err != nil {
		return fmt.Errorf("no sender came: %w", err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	sink, sync := io.Discard, func() error { return nil }
	if dir != "" {
		file, err := os.CreateTemp(dir, "berth-copy-")
		if err != nil {
			return err
		}
		defer os.Remove(file.Name())
		defer file.Close()
		sink, sync = file, file.Sync
	}
	began := time.Now()
	// The wrappers hide ReadFrom and WriteTo, which would copy in much smaller pieces.
	size, err := io.CopyBuffer(struct{ io.Writer }{sink}, struct{ io.Reader }{conn}, make([]byte, copyBuffer))
	if err := errors.Join(err, sync()); err != nil {
		return err
	}
	took := time.Since(began).Seconds()
	_, err = fmt.Fprintf(report, "%.0f MB from %s in %.1f s: %.1f MB/s\n", float64(size)/1e6, conn.RemoteAddr(), took, float64(size)/1e6/took)
	return err
}
