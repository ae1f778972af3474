#!/usr/bin/env bash
# Runs one case of the throughput table in docs/performance.md, and prints its main figures.
#
#   benchmarks/throughput.sh CASE [further flags of orgledger bench]
#
#   SERVER_CPUS, CLIENT_CPUS  the cores of the cases single, batch and client (0-7 and 8-15)
#   KEY_SIZE_SCALE            1 preloads 16 to 20 GB; the default gives most keys 1 KB
#   WARM_UP, DURATION         override the times of the case
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
server_cpus=${SERVER_CPUS:-0-7}
jvm=--replica-java-option=-XX:
# The launcher's 20 ms pause goal shrinks the young generation at saturation (journal/throughput.md).
saturation_jvm=("${jvm}MaxGCPauseMillis=100" "${jvm}+UseTransparentHugePages")
three_replicas=(--latency none --keys 100000 --replica-heap 4g "${saturation_jvm[@]}" --threads 4
  --replica-cpus "$server_cpus" --store-cpus "$server_cpus" --generator-cpus "${CLIENT_CPUS:-8-15}")
# Otherwise each of the 16 JVMs would size its thread pools for the whole machine.
sixteen_replicas=(--replicas 16 --keys 80000 --shards 2 --threads 8 "${jvm}ActiveProcessorCount=2")
saturated_sixteen=("${sixteen_replicas[@]}" --replica-heap 2g "${saturation_jvm[@]}"
  --distribution uniform)
warm_up=20s
duration=10s

case ${1:-} in
  single) flags=("${three_replicas[@]}" --saturate 4000) ;;
  batch) flags=("${three_replicas[@]}" --saturate 30000 --batch 100) ;;
  client) flags=("${three_replicas[@]}" --saturate 30000 --interface client) ;;
  steady) flags=("${sixteen_replicas[@]}" --rate 150000 --batch 100) ;;
  saturation) flags=("${saturated_sixteen[@]}" --saturate 200000 --batch 100) ;;
  client-saturation) flags=("${saturated_sixteen[@]}" --saturate 200000 --interface client) ;;
  hot-key) flags=("${sixteen_replicas[@]}" --rate 6000 --hot-key-rate 50000 --batch 100) duration=5m ;;
  overload)
    flags=("${saturated_sixteen[@]}" --rate 350000 --batch 100 --scenario overload --fault-after 2s
      --replica-cpus 0-15 --store-cpus 16-19 --generator-cpus 20-31)
    duration=20s
    ;;
  *)
    echo "CASE must be single, batch, client, steady, saturation, client-saturation, hot-key or" \
      "overload, got '${1:-}'" >&2
    exit 2
    ;;
esac
shift

"$root/orgledger" bench "${flags[@]}" --key-size-scale "${KEY_SIZE_SCALE:-0.001}" \
  --warm-up "${WARM_UP:-$warm_up}" --duration "${DURATION:-$duration}" "$@" |
  grep -E '^(writes|counters|cpu|replicas|store|fault|latency_ms|problem:|result| +[a-z_]+) '
