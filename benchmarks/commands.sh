#!/usr/bin/env bash
# Times the commands that read a fleet or its bucket, three times each, on local replicas with the
# s3-standard latencies. The listings run on imported keys, and again once replicas hold them.
# The times include the start of the command's JVM.
#
#   benchmarks/commands.sh KEY_COUNT [KEY_SIZE_SCALE [REPLICA_COUNT]]
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
launcher=${LAUNCHER:-$root/orgledger}
key_count=${1:?KEY_COUNT is required}
export AWS_ACCESS_KEY_ID=local AWS_SECRET_ACCESS_KEY=local AWS_REGION=us-east-1
export AWS_EC2_METADATA_DISABLED=true

cluster_output=$(mktemp)
"$launcher" cluster --replicas "${3:-3}" --latency s3-standard >"$cluster_output" &
cluster_pid=$!
trap 'kill "$cluster_pid"; wait; rm "$cluster_output"' EXIT
until grep -q 'is ready' "$cluster_output"; do
  kill -0 "$cluster_pid"
  sleep 0.2
done
read -ra store_flags < <(sed -n 's/^Store flags: //p' "$cluster_output")
url=$(awk '$1 == "replica-0" { print $2 }' "$cluster_output")
"$launcher" bench preload "${store_flags[@]}" --keys "$key_count" --key-size-scale "${2:-0.1}" \
  --request-ids 0 >&2

time_command() {
  local label=$1 milliseconds=() start_nanos
  shift
  for _ in 1 2 3; do
    start_nanos=$(date +%s%N)
    "$launcher" "$@" >/dev/null
    milliseconds+=($((($(date +%s%N) - start_nanos) / 1000000)))
  done
  printf '%-16s %s ms, load average %s\n' "$label" "${milliseconds[*]}" "$(cut -d ' ' -f 1 /proc/loadavg)"
}

time_command status status --url "$url"
time_command explain explain org-1 --url "$url"
time_command get get org-2 "${store_flags[@]}"
time_command 'get --entries' get org-2 --entries "${store_flags[@]}"
time_command orgs orgs --url "$url"
time_command jobs jobs --url "$url"
time_command fsck fsck "${store_flags[@]}"

urls=$(awk '$1 ~ /^replica-/ { print $2 }' "$cluster_output" | paste -s -d ,)
"$launcher" bench "${store_flags[@]}" --replica-url "$urls" --no-preload --keys "$key_count" \
  --distribution uniform --warm-up 1s --duration 5s >&2
time_command 'orgs, held keys' orgs --url "$url"
time_command 'jobs, held keys' jobs --url "$url"
