package httpapi

import (
	"slices"

	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

const (
	actorPath      = "/v1/namespaces/{namespace}/actors/{name}/{key}"
	inspectPattern = "GET /v1/admin/namespaces/{namespace}/actors/{name}/{key}"
	profilePattern = "GET /debug/pprof/{name}"
)

// routes is all that a node serves, each with the right that it demands. Nothing is reached in any other way.
// A new one also needs a place in docs/openapi.yaml, and a row in the table of TestWhoMayDoWhat, in e2e.
var routes = slices.Concat([]route{
	on("POST "+actorPath+"/call/{method}", auth.Call, submits(wire.Op_CALL)),
	on("POST "+actorPath+"/ticket", auth.Call, submits(wire.Op_TICKET)),
	outputRoute,
	on("GET "+actorPath, auth.Call, submits(wire.Op_LOOKUP)),
	on("PUT "+actorPath, auth.Call, submits(wire.Op_GET_OR_CREATE)),
	on("DELETE "+actorPath, auth.Destroy, submits(wire.Op_DESTROY)),
	on("POST "+actorPath+"/reschedule", auth.Move, submits(wire.Op_RESCHEDULE)),
	on("POST "+actorPath+"/move", auth.Move, submits(wire.Op_MOVE)),
	on("GET /v1/namespaces/{namespace}/actors", auth.List, (*handler).serveList),
	on(inspectPattern, auth.Inspect, (*handler).serveInspect),

	on("GET /healthz", auth.Public, (*handler).serveAlive),
	on("GET /readyz", auth.Public, (*handler).serveReady),
	on("GET /servingz", auth.Public, (*handler).serveServing),
	on("GET /v1/nodes", auth.Locate, (*handler).serveURLs),
	upgrading(on("GET /v1/frames", auth.Locate, (*handler).serveFrames)),
	on("GET /metrics", auth.Scrape, (*handler).serveMetrics),
	// The console's files are the same for everyone. All that it shows comes from the routes here.
	on("GET /console", auth.Public, (*handler).serveConsole),
	on("GET /console/{file...}", auth.Public, (*handler).serveConsole),

	on("GET "+NamespacesPath, auth.Operate, (*handler).serveNamespaces),
	on("GET "+NamespacesPath+"/{namespace}", auth.Inspect, (*handler).serveNamespace),
	on("GET "+NamespacesPath+"/{namespace}/top", auth.Inspect, (*handler).serveTop),
	on("DELETE "+NamespacesPath+"/{namespace}", auth.Operate, (*handler).deleteNamespace),
	on("PUT "+NamespacesPath+"/{namespace}", auth.Operate, (*handler).defineNamespace),
	on("GET "+StatusPath, auth.Operate, (*handler).serveStatus),
	on("POST "+DeclareLostPath, auth.Operate, (*handler).serveDeclareLost),
	on("POST "+RetirePath, auth.Operate, (*handler).serveRetire),
	on("POST "+EvacuatePath, auth.Operate, (*handler).serveEvacuate),
	on("POST "+VouchPath, auth.Operate, (*handler).serveVouch),
	on("POST "+FinishUpgradePath, auth.Operate, (*handler).serveFinishUpgrade),
	on("POST "+BackupPath, auth.Operate, (*handler).serveBackup),
	on("POST "+DiscardPath, auth.Operate, (*handler).serveDiscard),
	on("POST "+RestorePath, auth.Operate, (*handler).serveRestore),
	on("POST "+HoldPath, auth.Operate, holds(true)),
	on("POST "+ReleasePath, auth.Operate, holds(false)),
	on("POST "+NodesPath, auth.Operate, (*handler).serveAddNode),
	on("DELETE "+NodesPath+"/{name}", auth.Operate, (*handler).serveRemoveNode),
	on("POST "+DatacentersPath, auth.Operate, (*handler).serveAddDatacenter),
	on("GET "+VotersPath, auth.Operate, (*handler).serveVoters),
	on("POST "+VotersPath, auth.Operate, (*handler).serveChangeVoters),
	on(profilePattern, auth.Operate, (*handler).serveProfile),
}, socketRoutes)

var outputRoute = forEventSource(on("GET "+actorPath+"/output/{task}", auth.Call, (*handler).serveOutput))

var socketRoutes = []route{
	upgrading(on("GET "+actorPath+"/connect", auth.Call, (*handler).serveSocket)),
	// For clients that append a room to a URL.
	upgrading(on("GET /v1/namespaces/{namespace}/connect/{name}/{key...}", auth.Call, (*handler).serveSocket)),
}

// Routes lists each route's method and path, for the tests that must cover them all.
func Routes() (patterns []string) {
	for _, r := range routes {
		patterns = append(patterns, r.pattern)
	}
	return patterns
}
