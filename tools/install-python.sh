#!/bin/sh
# install-python.sh DIR makes a Python in DIR that has what sdk/python/requirements-dev.txt pins.
# With micromamba that is the oldest Python which the package supports. Otherwise it is a venv of the machine's own.
set -eu
list=$(dirname "$0")/../sdk/python/requirements-dev.txt
rm -rf "$1"

if command -v micromamba >/dev/null; then
	# shellcheck disable=SC2046 # each line is one package
	micromamba create --quiet --yes --prefix "$1" -c conda-forge python=3.11 pip $(grep -v '^#' "$list")
else
	${PYTHON:-python3} -c 'import sys; sys.exit(sys.version_info < (3, 11) and "The tests need Python 3.11 or later: set PYTHON.")'
	${PYTHON:-python3} -m venv "$1"
	"$1/bin/python" -m pip install --quiet --requirement "$list"
fi

# Programs then import the package from this checkout.
site=$("$1/bin/python" -c 'import sysconfig; print(sysconfig.get_path("purelib"))')
(cd "$(dirname "$list")" && pwd) >"$site/berth.pth"
