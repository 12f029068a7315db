package wan

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller is what a courier sleeps on. The runtime watches only its outer epoll, so a packet wakes nobody unless it is asked to.
type poller struct {
	sockets     int // an epoll of them
	timer, bell int // a timerfd, and an eventfd
	outer       int // an epoll of those three
	file        *os.File
	parked      syscall.RawConn

	pipes  map[int32]*pipe
	events [256]unix.EpollEvent
}

func newPoller() *poller {
	p := &poller{
		sockets: must(unix.EpollCreate1(unix.EPOLL_CLOEXEC)),
		timer:   must(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)),
		bell:    must(unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)),
		outer:   must(unix.EpollCreate1(unix.EPOLL_CLOEXEC)),
		pipes:   map[int32]*pipe{},
	}
	control(p.outer, unix.EPOLL_CTL_ADD, p.sockets, unix.EPOLLONESHOT)
	control(p.outer, unix.EPOLL_CTL_ADD, p.timer, unix.EPOLLIN|unix.EPOLLET)
	control(p.outer, unix.EPOLL_CTL_ADD, p.bell, unix.EPOLLIN|unix.EPOLLET)
	must(0, unix.SetNonblock(p.outer, true))
	p.file = os.NewFile(uintptr(p.outer), "wan")
	p.parked = must(p.file.SyscallConn())
	return p
}

// must is for calls that fail only in a process that is out of descriptors at its start, or of the kernel's memory.
func must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Errorf("wan: %w", err))
	}
	return value
}

func control(epoll, op, fd int, events uint32) {
	must(0, unix.EpollCtl(epoll, op, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)}))
}

// watch starts or stops the polling of a pipe's source.
func (p *poller) watch(of *pipe, wanted bool) {
	if fd := of.from.fd; wanted {
		p.pipes[int32(fd)] = of
		control(p.sockets, unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN)
	} else {
		delete(p.pipes, int32(fd))
		control(p.sockets, unix.EPOLL_CTL_DEL, fd, 0)
	}
}

// poll calls fill for each pipe whose source has something to read.
func (p *poller) poll(fill func(*pipe) bool) {
	for _, event := range p.ready(p.sockets) {
		fill(p.pipes[event.Fd])
	}
}

// sleep returns after a time, or once it is roused, or if it is asked to, once there is something to read.
func (p *poller) sleep(d time.Duration, untilPacket bool) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	must(0, unix.TimerfdSettime(p.timer, 0, &spec, nil))
	if untilPacket {
		control(p.outer, unix.EPOLL_CTL_MOD, p.sockets, unix.EPOLLIN|unix.EPOLLONESHOT)
	}
	_ = p.parked.Read(func(uintptr) bool { return len(p.ready(p.outer)) > 0 }) // the file is never closed
}

func (p *poller) rouse() {
	one := uint64(1)
	must(unix.Write(p.bell, (*[8]byte)(unsafe.Pointer(&one))[:]))
}

// ready does not block, so the scheduler need not be told of it.
func (p *poller) ready(epoll int) []unix.EpollEvent {
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll),
			uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
		if errno == 0 {
			return p.events[:n]
		}
		if errno != unix.EINTR {
			panic(errno)
		}
	}
}
