#!/usr/bin/env bash
# Runs `orgledger bench` with the given flags, for the scripts of the one-machine cases.
#
#   LAUNCHER           the orgledger script of a distribution, in place of this checkout's
#   PRELOAD_DIRECTORY  is preloaded by the first run. Every run starts from a copy of it, and so
#                      takes less time and does not recover the logs of the one before
set -euo pipefail

launcher=${LAUNCHER:-$(dirname "$0")/../orgledger}
[ -n "${PRELOAD_DIRECTORY:-}" ] || exec "$launcher" bench "$@"

"$launcher" bench "$@" --preload-only --data-dir "$PRELOAD_DIRECTORY"
copy=$(mktemp -d "${PRELOAD_DIRECTORY%/}-run.XXXXXX")
trap 'rm -rf "$copy"' EXIT
# The emulator never changes a file of an earlier process.
cp -al "$PRELOAD_DIRECTORY"/{store-*,preloaded.txt} "$copy"
# A shared lock file would keep two runs from using one preload at the same time.
rm -f "$copy"/store-*/lock
"$launcher" bench "$@" --data-dir "$copy"
