package sim

import (
	"strings"
	"testing"
)

func TestSchedules(t *testing.T) {
	cover(t, seedsToRun(10), inTurn(scheduleSeeds, 0, alarmSeeds, standbySeeds, deploySeeds, restoreSeeds), required(t, aboutSchedules))
}

func aboutSchedules(note string) bool { return strings.HasPrefix(note, "sim: a schedule") }

func TestSchedulesWithMixedFeatures(t *testing.T) {
	cover(t, seedsToRun(40), mixed(scheduleSeeds), nil)
}
