#!/usr/bin/env bash
# Runs the cases of the zonal tier through HTTP and the Java client, and prints a line for each.
#
#   benchmarks/zonal.sh [CASE...] [-- further flags of orgledger bench]
#
#   CASE              events, debits, handoff, bucket-lost, bucket-slow or zone-loss. Default: all
#   INTERFACES        default "http client"
#   HEAP              of each two-core replica; default 1g
#   REPORT_DIRECTORY  keeps the JSON reports
#   The variables of failover.sh set the size of the runs.
set -euo pipefail

# A replica's optimizing compiler is busy for about half a minute of load.
export WARM_UP=${WARM_UP:-50s}

cases=()
while [ $# -gt 0 ] && [ "$1" != -- ]; do
  cases+=("$1")
  shift
done
[ $# -eq 0 ] || shift
[ ${#cases[@]} -gt 0 ] || cases=(events debits handoff bucket-lost bucket-slow zone-loss)

report_directory=${REPORT_DIRECTORY:-}
if [ -z "$report_directory" ]; then
  report_directory=$(mktemp -d)
  trap 'rm -rf "$report_directory"' EXIT
fi

exit_code=0
for case_name in "${cases[@]}"; do
  case $case_name in
    events) arguments=(steady) ;;
    debits) arguments=(steady --debits) ;;
    handoff) arguments=(rolling-restart) ;;
    bucket-lost) arguments=(zonal-outage --fault-target writer) ;;
    bucket-slow) arguments=(zonal-slow --fault-target writer) ;;
    zone-loss) arguments=(zone-loss --fault-target writer) ;;
    *)
      echo "CASE must be events, debits, handoff, bucket-lost, bucket-slow or zone-loss," \
        "got '$case_name'" >&2
      exit 2
      ;;
  esac
  for interface in ${INTERFACES:-http client}; do
    export REPORT_FILE=$report_directory/$case_name-$interface.json
    "$(dirname "$0")/failover.sh" "${arguments[@]}" --zonal --interface "$interface" \
      --replica-heap "${HEAP:-1g}" "$@" >&2 || exit_code=1
    # After a zone's loss, the slowest write is the time until every written key accepts writes.
    jq -r --arg name "$case_name $interface" '
      {result, write_p50: .latency_ms.write.p50, write_p99: .latency_ms.write.p99,
        read_p99: .latency_ms.read.p99, handoff_p99: .deploy.handoff_p99_ms,
        p99_after_fault: .latency_ms.write_after_fault.p99,
        max_after_fault: .latency_ms.write_after_fault.max,
        dollars_per_million_writes: .store.dollars_per_million_writes}
      | $name + ": " + (to_entries | map(select(.value != null) | "\(.key)=\(.value)") | join(" "))
    ' "$REPORT_FILE"
  done
done
exit "$exit_code"
