//go:build linux

package main

import (
	"fmt"
	"hash/crc32"
	"time"
)

func cargoOf(op int64, size int) string {
	return string(filler(fmt.Sprintf("%014d", max(op, -op)*1e8+int64(size)), size))
}

// checkCargo reports a request whose bytes are not its own.
func checkCargo(o order, body []byte) {
	if o.Bytes != cargoOf(o.Op, o.Cargo) {
		fmt.Printf("damaged: the request %d came as %.200q, of %d bytes\n", o.Op, body, len(body))
	}
	if o.Cargo > 0 {
		keep("a request", body)
	}
}

// keep holds on to bytes that the SDK has given to the program, as any program may, and reports it if they change.
func keep(what string, data []byte) {
	sum := crc32.ChecksumIEEE(data)
	time.AfterFunc(300*time.Millisecond, func() {
		if crc32.ChecksumIEEE(data) != sum {
			fmt.Printf("damaged: %s of %d bytes has since become %.200q\n", what, len(data), data)
		}
	})
}
