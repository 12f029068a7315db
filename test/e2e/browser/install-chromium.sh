#!/bin/sh
# Installs Debian's Chromium, unless there is a browser that harness.js can use.
set -eu
cd "$(dirname "$0")"

found() { node --input-type=module --eval 'import { findChromium } from "./harness.js"; process.exit(findChromium() ? 0 : 1)'; }
as_root() { if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi; }

found && exit
if command -v apt-get >/dev/null; then
	echo "Installing Chromium, for the tests of web pages."
	as_root apt-get update -qq || true # one bad source should not stop the rest
	as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends chromium fonts-dejavu-core || true
fi
found || { echo "The tests need Chromium or Chrome: install one, or set BERTH_CHROMIUM to its path." >&2; exit 1; }
