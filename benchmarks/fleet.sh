#!/usr/bin/env bash
# Runs the benchmark on separate machines. Give all machines the same command, at about the same
# time and by any means; they wait for each other. Machine 0 prints the report.
#
#   fleet.sh preload              stores the keys, once; every run starts from a copy of them
#   fleet.sh run SEED SCENARIO    steady, rolling-restart, rolling-replace, or a file of faults;
#                                 with ZONAL=1 also zonal-outage, zonal-slow or zone-loss
#
# HOST_FILE has one host name per line, and MACHINE_INDEX counts its lines from 0. Generators come
# first, then emulators, machines with one replica, spares, four-core machines that replicas share,
# and last the machines of the zonal buckets. benchmarks/README.md has all variables.
set -euo pipefail
export LC_ALL=C.UTF-8

: "${MACHINE_INDEX:?}" "${HOST_FILE:?}" "${RESULT_DIRECTORY:?}" "${WORK_DIRECTORY:?}" "${SECRET:?}"
script_directory=$(cd "$(dirname "$0")" && pwd)
mapfile -t hosts <"$HOST_FILE"
host=${hosts[MACHINE_INDEX]}
launcher=${LAUNCHER:-$script_directory/../orgledger}
replica_count=${REPLICAS:-400}
generator_count=${GENERATORS:-$(((replica_count + 11) / 12))}
recorder_count=${RECORDERS:-0} # The last generators, which record histories for `check`.
store_count=${STORES:-$(((replica_count + 7) / 8))}
spare_count=${SPARES:-5}
shared_machine_count=${SHARED_MACHINES:-0}
zonal_machine_count=${ZONAL_MACHINES:-0}
is_zonal=${ZONAL:-0}
cores_per_replica=${REPLICA_CORES:-$((is_zonal ? 2 : 1))}
timeout_seconds=${TIMEOUT:-900}
restart_count=${RESTARTS:-36}
# The default stays below the rate of a cold start; see check_restart_interval.
restart_interval=${RESTART_INTERVAL:-$((replica_count > 64 && replica_count < 100 ? 10 : 6))}
steady_seconds=${STEADY_SECONDS:-25}
# The optimizing compiler's work in the first half minute is visible at the zonal tier's latency.
warm_up_seconds=${WARM_UP_SECONDS:-$((is_zonal ? 50 : 15))}
readonly LAST_JOIN_SECONDS=55
read -ra history_flags <<<"${HISTORY_FLAGS:-}"
read -ra load_flags <<<"${LOAD_FLAGS:---interface client --distribution uniform}"
read -ra replica_flags <<<"${REPLICA_FLAGS:-}"

export AWS_ACCESS_KEY_ID=machine-$MACHINE_INDEX AWS_SECRET_ACCESS_KEY=$SECRET
export AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true ORGLEDGER_API_TOKEN=$SECRET

first_replica_machine=$((generator_count + store_count))
first_shared_machine=$((first_replica_machine + replica_count + spare_count))
first_zonal_machine=$((first_shared_machine + shared_machine_count))
machine_count=$((first_zonal_machine + zonal_machine_count))
mapfile -t shared_slots < <(seq 0 $((${SHARED_REPLICAS:-4 / cores_per_replica} - 1)))
replica_index=$((MACHINE_INDEX - first_replica_machine))
if ((MACHINE_INDEX < generator_count)); then
  role=generator
elif ((replica_index < 0)); then
  role=store
elif ((MACHINE_INDEX < first_zonal_machine)); then
  role=replica
elif ((is_zonal)); then
  role=zonal-store
else
  role=unused
fi

listen_address=0.0.0.0 first_core=0
if [[ $host == 127.* ]]; then
  # A rehearsal, in which the machines are addresses of one.
  listen_address=$host first_core=$((MACHINE_INDEX * cores_per_replica))
  replica_flags+=(--single-host)
fi

source "$script_directory/fleet-processes.sh"
source "$script_directory/fleet-coordination.sh"
source "$script_directory/fleet-replicas.sh"
source "$script_directory/fleet-zonal.sh"

# Prints the URLs of port $3 on $2 machines from index $1.
print_urls() {
  local name
  for name in "${hosts[@]:$1:$2}"; do echo "http://$name:$3"; done
}

print_replica_urls() {
  local slot
  print_urls "$first_replica_machine" $((replica_count + used_spare_count)) 8080
  for slot in "${shared_slots[@]}"; do
    print_urls "$first_shared_machine" "$shared_machine_count" $((8080 + slot))
  done
}

store_flags=(--store s3://ledger --endpoint
  "$(print_urls "$generator_count" "$store_count" 9000 | paste -sd,)")
key_flags=(--keys "${KEYS:-$((replica_count * 5000))}" --key-size-scale "${KEY_SIZE_SCALE:-1}")

# Starts this machine's emulator of the bucket $1 on the data directory $2, with the flags $3...
start_store() {
  # A read from the disk blocks its HTTP thread, and by default three cores have only one.
  JAVA_OPTS=-Xmx3g start_process store "$launcher" store --listen "$listen_address:9000" \
    --threads 4 --bucket "$1" --data-dir "${@:2}"
  wait_for_line store '^Serving '
}

start_preload() {
  JAVA_OPTS=-XX:TieredStopAtLevel=4 start_process preload "$launcher" bench preload \
    "${store_flags[@]}" "${key_flags[@]}" "${history_flags[@]}" \
    --partition "$1/$((machine_count - store_count))"
}

preload_keys() {
  begin_command preload
  # Every machine but the emulators takes a partition, since request ids cost much CPU time.
  local index=$((MACHINE_INDEX < generator_count ? MACHINE_INDEX : MACHINE_INDEX - store_count))
  # A failed preload leaves its keys in `preloading`, and the next one continues it.
  rm -rf "$WORK_DIRECTORY"/{preloaded,store}
  [ "$role" != store ] || start_store ledger "$WORK_DIRECTORY/preloading"
  wait_for_machines stores-started
  if [ "$role" != store ]; then
    start_preload "$index"
    # An emulator whose machine stalls for 30 s ends the first attempt.
    if ! wait_for_status preload; then
      mv "$run_directory/preload.log" "$run_directory/preload-failed.log"
      start_preload "$index"
      wait_for_exit preload
    fi
  fi
  wait_for_machines preloaded "$machine_count"
  if [ "$role" = store ]; then
    stop_process store
    mv "$WORK_DIRECTORY/preloading" "$WORK_DIRECTORY/preloaded"
  fi
  wait_for_machines finished
}

is_recorder() {
  ((MACHINE_INDEX >= generator_count - recorder_count))
}

# Starts this machine's generator, and returns when it has written to each of its keys.
start_load() {
  local command=(bench --no-preload --latency s3-standard "${history_flags[@]}"
    --duration "${duration_seconds}s" --warm-up "${warm_up_seconds}s"
    --shared-keys "${SHARED_KEYS:-0}" --result-file "$run_directory/part.json")
  ! is_recorder || command=(chaos --duration "${RECORDER_SECONDS:-$duration_seconds}s"
    --data-dir "$WORK_DIRECTORY/history-$seed")
  mkfifo "$run_directory/start"
  start_process load "$launcher" "${command[@]}" "${store_flags[@]}" "${key_flags[@]}" \
    --partition "$MACHINE_INDEX/$generator_count" --api-token "$SECRET" \
    --replica-url "$(print_replica_urls | paste -sd,)" --rate "${RATE:-$((replica_count * 375))}" \
    "${load_flags[@]}" --seed "$seed" --start-file "$run_directory/start"
  wait_for_line load 'Reading the start time'
}

finish_load() {
  date -u -d "@$start_time" +%FT%TZ | timeout 10 tee "$run_directory/start" >/dev/null
  rm "$run_directory/start"
  sleep_until "$start_time"
  # A generator that saw wrong answers exits with 1, and the report must show them.
  wait_for_exit load $((duration_seconds + timeout_seconds)) "$run_directory/part.json"
}

# Logs the ticks of this machine's cores, and the bytes that its busiest network interface has sent,
# at every second of the measured period.
sample_cpu() {
  local time line fields sent_bytes
  for ((time = start_time; time <= start_time + duration_seconds; time++)); do
    sleep_until "$time"
    read -r line </proc/stat
    write_log cpu "$role/$host" "$line"
    sent_bytes=0
    while IFS=' :' read -ra fields; do
      [[ ${fields[9]:-} =~ ^[0-9]+$ ]] && ((fields[9] > sent_bytes)) && sent_bytes=${fields[9]}
    done <<<"$(</proc/net/dev)"
    write_log sent "$role/$host" "$sent_bytes"
  done
}

verify_totals() {
  local history=$WORK_DIRECTORY/history-$seed log=$run_directory/verify.log
  if is_recorder; then
    { "$launcher" chaos read-store "${store_flags[@]}" "$history" &&
      "$launcher" check --partial "$history"; } >"$log" 2>&1 ||
      write_log problem "the history of $host failed its check"
    return
  fi
  timeout "$timeout_seconds" "$launcher" bench report "${store_flags[@]}" --partial \
    "$run_directory/part.json" >"$log" 2>&1 || write_log problem "the verification on $host failed"
  write_log verified "$(sed -En '/^verification/{s/[a-z_]+=//g;s/^verification +//p}' "$log" |
    grep . || echo 0 0 0)"
}

# Merges the downloaded files. They are kept, so that `bench report` can select other periods.
write_report() {
  local flags=() log exit_code=0
  for log in "$machines_directory"/*/{machine,timing}.txt; do
    [ ! -f "$log" ] || flags+=(--machine-log "$log")
  done
  JAVA_OPTS="-XX:MaxRAMPercentage=50 ${JAVA_OPTS:-}" "$launcher" bench report --partial --no-verify \
    --json-file "$run_directory/report.json" "${flags[@]}" "$machines_directory"/*/part.json \
    >"$WORK_DIRECTORY/report.txt" || exit_code=$?
  mv "$WORK_DIRECTORY/report.txt" "$run_directory/report.txt"
  return "$exit_code"
}

# The verification of many keys takes minutes, and the figures must not depend on its end.
write_unverified_report() {
  rm -rf "$machines_directory"
  download_results "$machines_directory" "$machine_count"
  write_report || true
  print_progress "wrote the unverified $run_directory/report.txt"
  archive_files logs -name '*.log' ! -name 'gc-*'
  archive_files inputs -name part.json -o -name machine.txt
  archive_files timing -name timing.txt
  archive_files gc -name 'gc-*'
}

print_verified_report() {
  local exit_code=0
  download_results "$machines_directory" "$generator_count"
  rm -f "$run_directory/part.json"
  write_report || exit_code=$?
  cat "$run_directory/report.txt"
  return "$exit_code"
}

# Puts the files that match the arguments $2... of `find` into the archive $1.tar.gz. That goes to the
# results while they stay below MAX_RESULT_MB, and else stays in WORK_DIRECTORY.
archive_files() {
  local archive=$WORK_DIRECTORY/$1-$seed.tar.gz kilobytes
  (cd "$machines_directory" && find . "${@:2}" | tar -czf "$archive" -T -)
  kilobytes=$(du -cks "$run_directory" "$archive" | tail -n 1 | cut -f1)
  if ((kilobytes < ${MAX_RESULT_MB:-19} * 1000)); then
    mv "$archive" "$run_directory/$1.tar.gz"
  else
    print_progress "$archive is too large for $run_directory"
  fi
}

# At c3e1efa, a fleet of over 64 replicas takes more joins in a minute than an eighth of its size
# for a cold start, and then routes differently from a deploy.
check_restart_interval() {
  ((replica_count <= 64 || (60 / restart_interval + 1) * 8 <= replica_count)) ||
    fail "RESTART_INTERVAL=$restart_interval s would look like a cold start to $replica_count" \
      "replicas; it must be at least $((60 / (replica_count / 8) + 1)) s"
}

run_scenario() {
  seed=$1 scenario=$2 used_spare_count=0 machines_directory=$WORK_DIRECTORY/machines-$1
  duration_seconds=$((steady_seconds + (restart_count - 1) * restart_interval + LAST_JOIN_SECONDS))
  case $scenario in
    steady) duration_seconds=$steady_seconds ;;
    rolling-restart) check_restart_interval ;;
    rolling-replace)
      check_restart_interval
      ((spare_count > 0)) || fail "rolling-replace needs SPARES of at least 1"
      used_spare_count=$spare_count
      ;;
    zonal-outage | zonal-slow | zone-loss)
      ((is_zonal)) || fail "$scenario needs ZONAL=1"
      duration_seconds=$((steady_seconds + ZONAL_FAULT_SECONDS))
      ;;
    *)
      [ -f "$scenario" ] || fail "SCENARIO must be steady, rolling-restart, rolling-replace," \
        "zonal-outage, zonal-slow, zone-loss or a file of faults, got '$scenario'"
      duration_seconds=$(awk '/^[0-9]/ { last = $1 } END { print last + 35 }' "$scenario")
      ;;
  esac
  [ ! -d "$RESULT_DIRECTORY/$seed" ] || fail "$RESULT_DIRECTORY/$seed exists; use a new SEED"
  ((!is_zonal)) || add_zonal_flags
  begin_command "$seed"
  [ "$role" != replica ] || check_core_count
  [ "$role" != replica ] || install_distribution
  # The copies of a store share their peer secret, so no replica of an earlier run may be left.
  wait_for_machines reset

  if [ "$role" = store ]; then
    [ -d "$WORK_DIRECTORY/preloaded" ] || fail "run 'fleet.sh preload' first"
    rm -rf "$WORK_DIRECTORY/store"
    # The emulator never changes a file of an earlier process.
    cp -al "$WORK_DIRECTORY/preloaded" "$WORK_DIRECTORY/store"
    start_store ledger "$WORK_DIRECTORY/store" --audit
  fi
  [ "$role" != zonal-store ] || start_zonal_store
  wait_for_machines stores-started
  if [ "$role" = replica ]; then
    sleep $((replica_index * ${START_SPREAD_SECONDS:-0} / (machine_count - first_replica_machine)))
    start_initial_replicas
  fi
  wait_for_machines replicas-started
  [ "$role" != generator ] || start_load
  wait_for_machines keys-held
  ((!is_zonal)) || check_feature_level

  start_time=$((release_time + 5 + warm_up_seconds))
  print_progress "measuring $duration_seconds s from $(date -u -d "@$start_time" +%FT%TZ)"
  start_process cpu sample_cpu
  [ "$role" != generator ] || finish_load
  [[ $role == generator || $role == unused ]] || run_schedule
  sleep_until $((start_time + duration_seconds + 1))
  wait_for_machines load-sent

  [ "$role" != replica ] || stop_replicas KILL
  [ "$role" != store ] || send_request -X PUT "http://$host:9000/_admin/latency/none" >/dev/null
  wait_for_machines replicas-killed
  [ "$role" != store ] ||
    "$launcher" bench moves "$WORK_DIRECTORY/store" >>"$run_directory/machine.txt"
  [ "$role" != generator ] || start_process verification verify_totals
  upload_results
  wait_for_machines uploaded
  if [ "$role" = generator ]; then
    ((MACHINE_INDEX != 0)) || write_unverified_report
    wait_for_exit verification $((timeout_seconds + 10))
    upload_results
  fi
  wait_for_machines verified
  ((MACHINE_INDEX != 0)) || print_verified_report
}

((${#hosts[@]} == machine_count)) ||
  fail "$HOST_FILE has ${#hosts[@]} hosts, but needs $generator_count GENERATORS, $store_count" \
    "STORES, $replica_count REPLICAS, $spare_count SPARES, $shared_machine_count SHARED_MACHINES" \
    "and $zonal_machine_count ZONAL_MACHINES"
if [ "$*" = preload ]; then
  preload_keys
elif [[ $# == 3 && $1 == run && $2 =~ ^[0-9]+$ ]]; then
  run_scenario "$2" "$3"
else
  fail "usage: $0 preload | run SEED SCENARIO"
fi
