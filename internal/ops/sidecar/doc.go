// Package sidecar hosts the actors of a program in another language, which runs as a child process: `berth host -- python app.py`.
//
// It is the Go host of package actor, whose every handler, task and step asks the child to run the program's function.
// So leases, receipts, Saves, steps, the cache and SQLite exist once, here. The child keeps nothing that must be saved.
// The other end is sdk/python, and journal/python-sidecar.md has the reasons and the measurements.
//
// # The two processes are one host
//
//   - If the child ends, Serve returns an error at once, and says nothing to the homes. They see a host that has died.
//   - If the child's event loop answers no ping, the host pauses until it does (watch.go). Its lease lapses and its calls go
//     elsewhere, as those of a frozen process do. If it went on, the blocked handler's neighbours would fail with actor_timeout.
//     A handler that blocks it with reads does answer pings. Its neighbours are then given back the time (program.go: excuseOthers).
//   - If this process ends, the child finds the socket closed, and exits.
//   - A signal to end, which may reach either process or both, starts a drain. The child serves until that is over.
//
// # The protocol
//
// The processes share a socket, whose descriptor $BERTH_SIDECAR_FD gives. A frame is a header in JSON and any number of
// parts, which are bytes (link.go). The child speaks first, and describes its kinds (kinds.go).
//
// A scope is one run of one of the program's functions. The host begins it with "run", and the child ends it with "done".
// In between, the child makes requests in that scope. One with an ask number gets an "answer". The child holds back the others,
// which are writes, until it has something to wait for, so a handler that only writes costs one round trip.
// The host may "cancel" a scope, and then still serves it until it is done, as it does a goroutine that it has given up on.
//
// A handler's requests are in turn.go, and those of tasks and steps in task.go. What the program sends after a handler has
// returned is in late.go. The test kit drives package actortest with more requests, and is the parent (kit.go).
package sidecar
