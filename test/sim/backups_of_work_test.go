package sim

import "testing"

func TestBackupsOfAgentsAndTasks(t *testing.T) {
	cover(t, seedsToRun(30), inTurn(restoreSeeds, agentSeeds, taskSeeds), nil)
}
