// Package event names the steps of the protocol that a metric, an alert or a line of the log depends on.
//
// Protocol code notes many steps, so that the simulator can show that it reached them. Most are only a text, which may be
// reworded at will. One that other code looks for is a constant here, or rewording it would silently zero a metric.
package event

// Name says what happened.
type Name string

// The events that a node counts or logs by name.
const (
	DecidedFast       Name = "decided fast"
	DecidedSlowly     Name = "decided slowly"
	RecoveredVersion  Name = "recovered a hung version"
	ReadFromMajority  Name = "read from a majority"
	FreshnessLapsed   Name = "found a freshness lease lapsed"
	Rejoined          Name = "rejoined"
	SurveyedForFeed   Name = "surveyed in place of a lost feed"
	DataLost          Name = "found that data was lost"
	SaveLost          Name = "a host named a Save that was lost"
	HostLapsed        Name = "declared a host dead"
	Woke              Name = "woke an actor"
	WokeWithoutCommit Name = "waited for no commit"
	RangAlarm         Name = "rang an alarm"
	PushedPosts       Name = "pushed posts abroad"
	RetriedStaleRoute Name = "retried a stale route"
	Shed              Name = "shed a message"
)
