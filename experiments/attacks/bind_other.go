//go:build !linux

package main

import "syscall"

func bindAddressOnly(_, _ string, _ syscall.RawConn) error { return nil }
