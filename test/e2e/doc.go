// Package e2e tests Berth from outside: real processes, sockets and disks, through HTTP and the Go SDK.
package e2e
