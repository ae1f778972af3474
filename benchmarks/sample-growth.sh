#!/usr/bin/env bash
# Prints one line every two minutes about a running `orgledger bench --data-dir DIR` with one shard,
# until its replicas exit. Heap is the least and the most in use after a collection since the previous
# line, over all replicas; the other sizes are sums over the replicas. Needs curl and jq.
#
#   benchmarks/sample-growth.sh DIR
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
launcher=${LAUNCHER:-$root/orgledger}
log_directory=${1:?DIR, the --data-dir of orgledger bench, is required}/logs
interval_seconds=120
export AWS_ACCESS_KEY_ID=local AWS_SECRET_ACCESS_KEY=local AWS_REGION=us-east-1
export AWS_EC2_METADATA_DISABLED=true

find_url() { sed -nE 's/^(Serving|replica) .* (http:[/0-9.:]*).*/\2/p' "$1" | tail -n 1; }

sum_megabytes() { awk -v name="orgledger_$1" '$1 == name { sum += $2 } END { printf "%.1f", sum / 1e6 }'; }

declare -A read_line_counts
printf '%s\t' minute load heap_min_mb heap_max_mb log_stored_mb log_mb state_memory_mb page_cache_mb \
  pages unreferenced collectable
echo damaged
for ((sample_index = 1; ; sample_index++)); do
  sleep $((sample_index * interval_seconds > SECONDS ? sample_index * interval_seconds - SECONDS : 0))
  metrics=
  collections=
  for log_file in "$log_directory"/replica-*.log; do
    metrics+=$(curl -sf "$(find_url "$log_file")/metrics")$'\n' || exit 0
    collections+=$(tail -n "+$((${read_line_counts[$log_file]:-0} + 1))" "$log_file")$'\n'
    read_line_counts[$log_file]=$(wc -l <"$log_file")
  done
  heap_range=$(sed -nE 's/.* Pause .*->([0-9]+)M.*/\1/p' <<<"$collections" | sort -n | sed -n '1p;$p')
  printf '%s\t' $((SECONDS / 60)) "$(cut -d ' ' -f 1 /proc/loadavg)" $heap_range
  for series in log_stored_bytes log_bytes state_memory_bytes page_cache_bytes; do
    printf '%s\t' "$(sum_megabytes "$series" <<<"$metrics")"
  done
  # Exit code 1 means damage, which the last column reports.
  { "$launcher" fsck --store s3://orgledger/ledger/ --endpoint "$(find_url "$log_directory/store-0.log")" \
    --json --parallelism 256 2>/dev/null || true; } |
    jq -r 'def count_findings(kind): [.findings[] | select(.kind == kind)] | length;
      [.page_count, count_findings("unreferenced"), count_findings("collectable"), .damage_count] | @tsv'
done
