package loop

import (
	"bufio"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// jiffy is the unit of /proc/stat.
const jiffy = 10 * time.Millisecond

func readUsage() (u usage) {
	var own unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &own) // it cannot fail
	u.own = time.Duration(own.Nano())

	stat, err := os.Open("/proc/stat")
	if err != nil {
		return u
	}
	defer func() { _ = stat.Close() }()
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) == nil {
		u.idle, u.stolen, u.cores = idleTime(stat, &allowed)
	}
	return u
}

// idleTime adds up some cores' lines of /proc/stat. Time given to niced processes counts as idle, since they yield it.
func idleTime(stat io.Reader, allowed *unix.CPUSet) (idle, stolen time.Duration, cores int) {
	const nice, asleep, waitingForDisk, steal = 2, 4, 5, 8
	var fields []string
	for lines := bufio.NewScanner(stat); lines.Scan(); {
		fields = slices.AppendSeq(fields[:0], strings.FieldsSeq(lines.Text()))
		if len(fields) <= waitingForDisk || !strings.HasPrefix(fields[0], "cpu") {
			break
		}
		if core, err := strconv.Atoi(fields[0][len("cpu"):]); err != nil || !allowed.IsSet(core) {
			continue
		}
		cores++
		for _, column := range [...]int{nice, asleep, waitingForDisk} {
			jiffies, _ := strconv.ParseInt(fields[column], 10, 64)
			idle += time.Duration(jiffies) * jiffy
		}
		if len(fields) > steal {
			jiffies, _ := strconv.ParseInt(fields[steal], 10, 64)
			stolen += time.Duration(jiffies) * jiffy
		}
	}
	if idle == 0 { // some sandboxes show only zeros
		return 0, 0, 0
	}
	return idle, stolen, cores
}
