package sim

import (
	"strings"
	"testing"
)

func TestTasks(t *testing.T) {
	seeds := inTurn(taskSeeds, 0, standbySeeds, 0, alarmSeeds, standbySeeds|replicatedKindSeeds, deploySeeds, restoreSeeds, memorySeeds, spaceSeeds)
	cover(t, seedsToRun(4), seeds, required(t, aboutTasks))
}

// aboutTasks tells the notes that TestTasks must reach.
func aboutTasks(note string) bool { return strings.Contains(note, " a task") }

func TestTasksWithMixedFeatures(t *testing.T) {
	cover(t, seedsToRun(20), mixed(taskSeeds|standbySeeds), nil)
}
