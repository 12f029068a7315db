//go:build !linux

package state

import "github.com/cockroachdb/pebble/v2/vfs"

func startWriteback(vfs.File) {}
