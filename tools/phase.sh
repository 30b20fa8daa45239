#!/usr/bin/env bash
# Runs one phase of `make test`, beside others: `phase.sh NAME COMMAND...`.
# Each line of output gets the name in front. The phase's times are added to the file that PHASES names.
set -uo pipefail

name=$1
shift
[ -n "${PHASES:-}" ] || exec "$@"

began=$(date +%s)
"$@" 2>&1 | sed -u "s/^/[$name] /"
status=${PIPESTATUS[0]}
[ "$status" = 0 ] && outcome=passed || outcome=FAILED
printf '%-12s %s, from %4d s to %4d s\n' "$name" $outcome $((began - BEGAN)) $(($(date +%s) - BEGAN)) | tee -a "$PHASES"
exit "$status"
