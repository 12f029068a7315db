package transport

import (
	"log/slog"
	"os"
	"slices"
	"strings"

	"berth.dev/berth/internal/base/durable"
)

// NodesFileVariable names a file in which a host or client remembers its datacenter's nodes, an address on each line.
// By its next start those that it was configured with may all be gone. Without the variable nothing is remembered.
// It is off by default because it needs a writable file that outlasts the process. Set it where nodes are replaced under new addresses
// and the configuration does not follow them. The gain was not measured (journal/opt-ins.md).
const NodesFileVariable = "BERTH_NODES_FILE"

// RecallNodes adds the addresses that were remembered to some others. A file that cannot be read has none.
func RecallNodes(addresses []string) []string {
	text, _ := os.ReadFile(os.Getenv(NodesFileVariable))
	all := slices.Clone(addresses)
	for address := range strings.FieldsSeq(string(text)) {
		if !slices.Contains(all, address) {
			all = append(all, address)
		}
	}
	return all
}

// RememberNodes replaces the file in one step, so several processes may share it.
func RememberNodes(addresses []string) {
	path := os.Getenv(NodesFileVariable)
	if path == "" {
		return
	}
	if err := durable.WriteFile(path, []byte(strings.Join(addresses, "\n")+"\n"), 0o600); err != nil {
		slog.Warn("cannot remember the datacenter's nodes", "error", err)
	}
}
