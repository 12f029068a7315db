//go:build !linux

package raftlog

import "github.com/cockroachdb/pebble/v2/vfs"

func setDirect(vfs.File, bool) bool { return false }

func Uncache(vfs.File) bool { return false }
