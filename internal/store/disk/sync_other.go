//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// Real is the machine's file system.
var Real = vfs.Default
