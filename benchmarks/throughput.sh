#!/usr/bin/env bash
# Runs one case of the throughput table in docs/performance.md. Prints the main figures of the
# report, and last a one-line summary.
#
#   benchmarks/throughput.sh CASE [further flags of orgledger bench]
#
#   SERVER_CPUS, CLIENT_CPUS  the cores of the cases with three replicas (0-7 and 8-15)
#   FIRST_CPU                 the first of the six cores of one-by-six and three-by-two (0). The
#                             emulator gets the next two
#   KEYS                      the key count of the cases with up to three replicas (100000)
#   KEY_SIZE_SCALE            1 preloads 16 to 20 GB of entries; the default gives most keys 1 KB.
#                             Their request ids are another 17 to 21 GB
#   WARM_UP, DURATION         override the times of the case
#   PEAK_RATE                 the capacity, of which overload offers twice as much: the result of the
#                             case peak, or the goodput of an earlier overload if that was higher
#   LAUNCHER, PRELOAD_DIRECTORY  see bench.sh
set -euo pipefail

readonly CASES="single, batch, client (each also with -uniform), steady, saturation,
client-saturation, hot-key, peak, overload, and one-by-six or three-by-two (each also with -batch)"

root=$(cd "$(dirname "$0")/.." && pwd)
name=${1:-}
server_cpus=${SERVER_CPUS:-0-7}
# A large heap is first touched throughout a run, and on a virtual machine those page faults can
# take a third of a replica's CPU.
pretouch=--replica-java-option=-XX:+AlwaysPreTouch
three_replicas=(--latency none --keys "${KEYS:-100000}" --replica-heap 4g "$pretouch" --threads 4
  --replica-cpus "$server_cpus" --store-cpus "$server_cpus" --generator-cpus "${CLIENT_CPUS:-8-15}")
[[ $name != *-uniform ]] || three_replicas+=(--distribution uniform)
cpu=${FIRST_CPU:-0}
six_cores=(--latency none --keys "${KEYS:-100000}" "$pretouch" --threads 4
  --store-cpus "$((cpu + 6))-$((cpu + 7))" --generator-cpus "${CLIENT_CPUS:-8-15}")
[[ $name == *-batch ]] && six_cores+=(--saturate 60000 --batch 100) || six_cores+=(--saturate 4000)
# Otherwise each of the 16 JVMs would size its thread pools for the whole machine.
sixteen_replicas=(--replicas 16 --keys 80000 --shards 2 --threads 8
  --replica-java-option=-XX:ActiveProcessorCount=2)
saturated_sixteen=("${sixteen_replicas[@]}" --replica-heap 2g "$pretouch" --distribution uniform)
# The generator has its own cores, so that it can offer more than the replicas can save.
pinned_sixteen=("${saturated_sixteen[@]}" --batch 100
  --replica-cpus 0-15 --store-cpus 16-19 --generator-cpus 20-31)
warm_up=30s
duration=10s
# These rates fill the log after about 30 s. The checkpoints that then start are part of the cost.
[[ ! $name =~ ^(batch|client)(-uniform)?$|-batch$ ]] || warm_up=50s

case $name in
  single | single-uniform) flags=("${three_replicas[@]}" --saturate 4000) ;;
  batch | batch-uniform) flags=("${three_replicas[@]}" --saturate 60000 --batch 100) ;;
  client | client-uniform) flags=("${three_replicas[@]}" --saturate 60000 --interface client) ;;
  one-by-six | one-by-six-batch)
    flags=("${six_cores[@]}" --replicas 1 --replica-heap 12g --replica-cpus "$cpu-$((cpu + 5))")
    ;;
  three-by-two | three-by-two-batch)
    flags=("${six_cores[@]}" --replica-heap 4g
      --replica-cpus "$cpu-$((cpu + 1)):$((cpu + 2))-$((cpu + 3)):$((cpu + 4))-$((cpu + 5))")
    ;;
  steady) flags=("${sixteen_replicas[@]}" --rate 150000 --batch 100) ;;
  saturation) flags=("${saturated_sixteen[@]}" --saturate 400000 --batch 100) ;;
  client-saturation) flags=("${saturated_sixteen[@]}" --saturate 400000 --interface client) ;;
  hot-key)
    flags=("${sixteen_replicas[@]}" --rate 6000 --hot-key-rate 50000 --batch 100)
    # Cold JVMs fall behind this rate, and take up to 70 s to clear that backlog.
    warm_up=90s duration=5m
    ;;
  peak) flags=("${pinned_sixteen[@]}" --saturate 200000) ;;
  overload)
    # The scenario multiplies the rate by four.
    flags=("${pinned_sixteen[@]}" --rate $((${PEAK_RATE:-700000} / 2)) --scenario overload
      --fault-after 2s)
    duration=20s
    ;;
  *)
    echo "CASE must be one of $CASES; got '$name'" >&2
    exit 2
    ;;
esac
shift

"$root/benchmarks/bench.sh" --stack-trace "${flags[@]}" --key-size-scale "${KEY_SIZE_SCALE:-0.001}" \
  --warm-up "${WARM_UP:-$warm_up}" --duration "${DURATION:-$duration}" "$@" |
  awk -v name="$name" '
    /^(writes|counters|cpu|replicas|store|fault|latency_ms|problem:|result| +[a-z_]+) / { print }
    {
      for (i = 2; i <= NF; i++) {
        if ($i ~ /^(per_second|failed|failed_in_warm_up|writes_per_server_cpu_second|seals|peak_heap_after_gc_mb)=/) {
          summary = summary " " ($1 == "writes" ? "writes_" : "") $i
        } else if ($1 == "fault" && $i ~ /^(writes_per_second|recovery_s)=/) {
          summary = summary " overload_" $i
        }
      }
    }
    /^ +(write|refusal|hot_key|hot_key_neighbor) / { summary = summary " " $1 "_p99_ms=" $5 }
    $1 == "result" { result = $2 }
    END { print "case=" name summary " result=" (result == "" ? "missing" : result) }'
