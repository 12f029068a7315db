package sim

import "regexp"

// aboutFailover tells the notes that only seeds with failoverSeeds reach.
var aboutFailover = regexp.MustCompile(`failover|failed over`).MatchString
