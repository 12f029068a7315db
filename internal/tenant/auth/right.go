package auth

// A Right is what a route or a frame demands of its sender. The first few are held over actors, and the rest over the cluster.
type Right uint16

const (
	// Call is to look an actor up, create it, call it and connect to it.
	Call Right = 1 << iota
	// Destroy is to destroy an actor.
	Destroy
	// Move is to move or reschedule an actor.
	Move
	// List is to list actors.
	List
	// Inspect is to read an actor's state, and its namespace's record.
	Inspect
	// Run is to host actors.
	Run
	// Locate is to learn where a datacenter's nodes are. It comes with Call, as it does in a Welcome.
	Locate
	// Scrape is to read a node's metrics.
	Scrape
	// Operate is all that only the cluster's admin may do.
	Operate

	// Public demands nothing.
	Public Right = 0

	overCluster = Locate | Scrape | Operate
)
