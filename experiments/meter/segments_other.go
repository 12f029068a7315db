//go:build !linux

package main

import "errors"

func readSockets() ([]socket, error) { return nil, errors.ErrUnsupported }

func socketsOf(int) []uint32 { return nil }
