//go:build !linux

package transport

func newDriver(c *Conn) (driver, error) { return newPlainDriver(c), nil }
