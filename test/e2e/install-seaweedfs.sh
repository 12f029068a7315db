#!/bin/sh
# install-seaweedfs.sh puts an S3 server in bin/, as weed. Debian has no package of it, so it comes from conda-forge.
set -eu
cd "$(dirname "$0")/../.."
mkdir -p bin

if found=$(command -v weed); then
	ln -sf "$found" bin/weed
elif command -v micromamba >/dev/null; then
	micromamba create --quiet --yes --prefix "$PWD/bin/weed.d" -c conda-forge seaweedfs
	ln -sf weed.d/bin/weed bin/weed
else
	echo "No weed was found, so the test that needs it will be skipped." >&2
fi
