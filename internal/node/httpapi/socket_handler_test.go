package httpapi

import (
	"net/http"
	"slices"
)

// SocketHandler serves only the routes that open WebSockets, and so needs no whole Backend.
func SocketHandler(c Connector) http.Handler {
	return &handler{connector: c, gate: c.Gate(), routes: withTwins(slices.Clone(socketRoutes))}
}
