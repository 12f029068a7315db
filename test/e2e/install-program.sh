#!/bin/sh
# install-program.sh PROGRAM [PACKAGE...] puts a program that a test needs in bin/. By default its package has its name.
# It unpacks Debian's packages there, since to install them would need root, and would start nginx.
set -eu
cd "$(dirname "$0")/../.."
mkdir -p bin

if found=$(PATH=$PATH:/usr/sbin command -v "$1"); then
	ln -sf "$found" "bin/$1"
elif command -v apt-get >/dev/null; then
	scratch=$(mktemp -d)
	trap 'rm -rf "$scratch"' EXIT
	# Its own lists of packages, so that it needs no root and no lock.
	mkdir -p "$scratch/lists/partial"
	apt="apt-get -qq -o Dir::State::Lists=$scratch/lists -o Dir::Cache=$scratch -o APT::Sandbox::User=$(id -un)"
	$apt update || true # one bad source should not stop the rest
	(cd "$scratch" && shift $(($# > 1)) && $apt download "$@")
	for package in "$scratch"/*.deb; do dpkg-deb -x "$package" "bin/$1.d"; done
	usr=$PWD/bin/$1.d/usr
	printf '#!/bin/sh\nLD_LIBRARY_PATH="%s" exec "%s" "$@"\n' "$(echo "$usr"/lib/*-linux-*)" "$(echo "$usr"/*bin/"$1")" >"bin/$1"
	chmod +x "bin/$1"
else
	echo "No $1 was found, so the test that needs it will be skipped." >&2
fi
