package main

import (
	"cmp"
	"net/http"
	"os"
	"path/filepath"

	"github.com/alecthomas/kong"

	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/ops/provision"
)

// trustCluster has this process's HTTPS trust the authority in BERTH_CA, or else that of the cluster which the
// command names, besides the system's. A command speaks to one cluster, so none need see to that by itself.
func trustCluster(command *kong.Context) {
	var manifest provision.Manifest
	for _, flag := range command.Flags() {
		path, _ := command.FlagValue(flag).(string)
		// If a manifest cannot be read, the command says so if it needs one.
		switch {
		case path == "" || manifest.CA != "":
		case flag.Name == "dir":
			manifest, _ = provision.ReadManifest(filepath.Join(path, provision.ManifestFile))
		case flag.Name == "cluster":
			manifest, _ = provision.ReadManifest(path)
		}
	}
	if ca := cmp.Or(os.Getenv("BERTH_CA"), manifest.CA); ca != "" {
		// A file that cannot be read adds nothing. Most commands have no use for it, and the others then fail to verify.
		http.DefaultTransport.(*http.Transport).TLSClientConfig, _ = pki.WebTLS(ca)
	}
}
