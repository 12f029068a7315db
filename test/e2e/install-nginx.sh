#!/bin/sh
# Puts nginx in bin/, for the test of deploy/nginx. It unpacks Debian's package there, since to install it would start a server.
set -eu
cd "$(dirname "$0")/../.."
mkdir -p bin

if found=$(PATH=$PATH:/usr/sbin command -v nginx); then
	ln -sf "$found" bin/nginx
elif command -v apt-get >/dev/null; then
	scratch=$(mktemp -d)
	trap 'rm -rf "$scratch"' EXIT
	# Its own lists of packages, so that it needs no root and no lock.
	mkdir -p "$scratch/lists/partial"
	apt="apt-get -qq -o Dir::State::Lists=$scratch/lists -o Dir::Cache=$scratch -o APT::Sandbox::User=$(id -un)"
	$apt update || true # one bad source should not stop the rest
	(cd "$scratch" && $apt download nginx && dpkg-deb -x nginx_*.deb .)
	cp "$scratch/usr/sbin/nginx" bin/nginx
else
	echo "No nginx was found, so the test of deploy/nginx will be skipped." >&2
fi
