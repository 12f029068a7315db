package main

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are from linux/inet_diag.h.
const (
	tcpInfoAttribute = 2
	established      = 1
)

type diagRequest struct {
	Header                          unix.NlMsghdr
	Family, Protocol, Extensions, _ uint8
	States                          uint32
	_                               [48]byte
}

type diagAnswer struct {
	_                     [4]byte
	LocalPort, RemotePort [2]byte
	_                     [60]byte
	Inode                 uint32
}

// readSockets asks the kernel for the counters of every TCP connection on the machine, as ss does.
func readSockets() (sockets []socket, _ error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	request := diagRequest{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, Extensions: 1 << (tcpInfoAttribute - 1), States: 1 << established}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
	encoded, _ := binary.Append(nil, binary.NativeEndian, request) // its size is fixed
	if _, err := unix.Write(fd, encoded); err != nil {
		return nil, err
	}
	for buf := make([]byte, 1<<16); ; {
		n, err := unix.Read(fd, buf)
		if err != nil {
			return nil, err
		}
		messages, err := syscall.ParseNetlinkMessage(buf[:n])
		if err != nil {
			return nil, err
		}
		for _, m := range messages {
			switch m.Header.Type {
			case unix.NLMSG_DONE:
				return sockets, nil
			case unix.NLMSG_ERROR:
				return nil, fmt.Errorf("listing sockets: %w", syscall.Errno(-int32(binary.NativeEndian.Uint32(m.Data))))
			}
			sockets = append(sockets, parseSocket(m.Data))
		}
	}
}

func parseSocket(data []byte) socket {
	var answer diagAnswer
	size, _ := binary.Decode(data, binary.NativeEndian, &answer) // the kernel sends it whole
	s := socket{inode: answer.Inode, ports: [2][2]byte{answer.LocalPort, answer.RemotePort}}
	for rest := data[size:]; len(rest) >= unix.SizeofRtAttr; {
		length, kind := int(binary.NativeEndian.Uint16(rest)), binary.NativeEndian.Uint16(rest[2:])
		if kind == tcpInfoAttribute {
			var info unix.TCPInfo
			copy((*[unix.SizeofTCPInfo]byte)(unsafe.Pointer(&info))[:], rest[unix.SizeofRtAttr:length]) // an older kernel has fewer fields
			s.sent = segments{float64(info.Data_segs_out), float64(info.Segs_out - info.Data_segs_out)}
		}
		rest = rest[min(len(rest), (length+3)&^3):]
	}
	return s
}

// socketsOf returns the inodes of a process's sockets.
func socketsOf(pid int) (inodes []uint32) {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // the pattern is valid
	for _, file := range files {
		var inode uint32
		target, _ := os.Readlink(file) // it may have been closed
		if _, err := fmt.Sscanf(target, "socket:[%d]", &inode); err == nil {
			inodes = append(inodes, inode)
		}
	}
	return inodes
}
