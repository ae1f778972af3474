#!/usr/bin/env bash
# Runs one step of the reference-scale benchmark on one machine; docs/benchmarking.md has the order.
# Run each step on all machines: those that have no part in it return at once.
#
# HOST_FILE has one host name per line, and MACHINE_INDEX counts its lines from 0. Generators come
# first, then emulators, then one-core replica machines, then optional four-core machines with four
# replicas each.
set -euo pipefail

: "${MACHINE_INDEX:?}" "${HOST_FILE:?}" "${RESULT_DIRECTORY:?}" "${WORK_DIRECTORY:?}"
mapfile -t hosts <"$HOST_FILE"
launcher=${LAUNCHER:-$(dirname "$0")/../orgledger}
generator_count=${GENERATORS:-20}
recorder_count=${RECORDERS:-2} # The last generators, which record histories for `check`.
store_count=${STORES:-40}
replica_count=${REPLICAS:-400}
shared_machine_count=${SHARED_MACHINES:-0}
key_count=${KEYS:-$((replica_count * 5000))}
rate=${RATE:-$((replica_count * 375))}

export AWS_ACCESS_KEY_ID=machine-$MACHINE_INDEX AWS_SECRET_ACCESS_KEY=${SECRET:?}
export AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true ORGLEDGER_API_TOKEN=$SECRET

first_replica_machine=$((generator_count + store_count))
first_shared_machine=$((first_replica_machine + replica_count))
replica_index=$((MACHINE_INDEX - first_replica_machine))
if ((MACHINE_INDEX < generator_count - recorder_count)); then
  role=generator
elif ((MACHINE_INDEX < generator_count)); then
  role=recorder
elif ((replica_index < 0)); then
  role=store
elif ((replica_index < replica_count)); then
  role=replica
else
  role=shared
fi

# Prints the URLs of port $3 on $2 machines from index $1.
print_urls() {
  for host in "${hosts[@]:$1:$2}"; do echo "http://$host:$3"; done
}

print_replica_urls() {
  print_urls "$first_replica_machine" "$replica_count" 8080
  for slot in 0 1 2 3; do
    print_urls "$first_shared_machine" "$shared_machine_count" $((8080 + slot))
  done
}

store_flags=(--store s3://ledger --endpoint
  "$(print_urls "$generator_count" "$store_count" 9000 | paste -sd,)")
key_flags=(--keys "$key_count" --key-size-scale "${KEY_SIZE_SCALE:-1}"
  --partition "$MACHINE_INDEX/$generator_count")

sleep_until() {
  sleep "$(awk -v time="$1" -v now="$EPOCHREALTIME" 'BEGIN { print (time > now ? time - now : 0) }')"
}

record_event() {
  echo "$EPOCHREALTIME $1 replica-$replica_index" >>"$RESULT_DIRECTORY/events.txt"
}

# Starts the replica that uses core $1 of this machine, and waits until it is ready.
start_replica() {
  local slot=${1:-0}
  record_event start
  touch "$RESULT_DIRECTORY/replica-$slot.log"
  JAVA_OPTS="-Xms512m -Xmx512m -Xlog:gc:file=$RESULT_DIRECTORY/gc-$slot.log:utctime ${JAVA_OPTS:-}" \
    taskset -c "$slot" "$launcher" replica "${store_flags[@]}" --name "replica-$replica_index-$slot" \
    --listen "0.0.0.0:$((7100 + slot))" --advertise "${hosts[MACHINE_INDEX]}:$((7100 + slot))" \
    --http "0.0.0.0:$((8080 + slot))" >>"$RESULT_DIRECTORY/replica-$slot.log" 2>&1 &
  local pid=$!
  echo "$pid" >"$WORK_DIRECTORY/replica-$slot.pid"
  # Polling /readyz would slow the start on a single core.
  grep -q -m1 ' is ready: ' <(tail --pid "$pid" -n0 -f "$RESULT_DIRECTORY/replica-$slot.log" 2>/dev/null)
  curl -sf --noproxy '*' -o /dev/null "http://127.0.0.1:$((8080 + slot))/readyz"
  record_event ready
}

signal_replicas() {
  record_event "$1"
  cat "$WORK_DIRECTORY"/replica-?.pid | xargs kill -s "$1" || record_event missing
}

stop_replicas() {
  signal_replicas "$1"
  for file in "$WORK_DIRECTORY"/replica-?.pid; do
    # The link disappears at the exit, even if the process is reaped much later.
    while [ -e "/proc/$(<"$file")/exe" ]; do sleep 0.1; done
    rm "$file"
  done
  record_event exit
}

# Executes this machine's lines of the schedule $2, whose times count from Unix time $1.
inject_faults() {
  local seconds action first step
  while read -r seconds action first step; do
    [[ $seconds =~ ^[0-9] ]] && ((replica_index % ${step:-replica_count} == first)) || continue
    sleep_until $(($1 + seconds))
    case $action in
      restart) stop_replicas TERM && start_replica ;;
      kill) stop_replicas KILL ;;
      start) start_replica ;;
      pause) signal_replicas STOP ;;
      resume) signal_replicas CONT ;;
    esac </dev/null
  done <"$2"
}

# Runs the command $3... with the load flags for seed $1 and $2 seconds.
send_load() {
  mkfifo "$WORK_DIRECTORY/start-$1"
  "$launcher" "${@:3}" "${store_flags[@]}" "${key_flags[@]}" --api-token "$SECRET" \
    --replica-url "$(print_replica_urls | paste -sd,)" --rate "$rate" --distribution uniform \
    --interface client --seed "$1" --start-file "$WORK_DIRECTORY/start-$1" --duration "$2s" \
    >"$RESULT_DIRECTORY/load-$1.log" 2>&1
}

mkdir -p "$RESULT_DIRECTORY" "$WORK_DIRECTORY"
case ${1:-}:$role in
  start-stores:store)
    JAVA_OPTS=-Xmx3g exec "$launcher" store --listen 0.0.0.0:9000 --bucket ledger \
      --data-dir "$WORK_DIRECTORY/store" >"$RESULT_DIRECTORY/store.log" 2>&1
    ;;
  preload:generator | preload:recorder)
    "$launcher" bench preload "${store_flags[@]}" "${key_flags[@]}"
    ;;
  start-replicas:replica) [ -f "$WORK_DIRECTORY/replica-0.pid" ] || start_replica ;;
  start-replicas:shared) for slot in 0 1 2 3; do start_replica "$slot" & done && wait ;;
  load:generator)
    send_load "$2" "$3" bench --no-preload --latency s3-standard \
      --result-file "$WORK_DIRECTORY/part-$2.json"
    gzip -c "$WORK_DIRECTORY/part-$2.json" >"$RESULT_DIRECTORY/part-$2.json.gz"
    ;;
  load:recorder) send_load "$2" "${4:-$3}" chaos --data-dir "$WORK_DIRECTORY/history-$2" ;;
  await-load:generator | await-load:recorder)
    until grep -qs 'Reading the start time' "$RESULT_DIRECTORY/load-$2.log"; do sleep 1; done
    ;;
  start-load:generator | start-load:recorder)
    date -u -d "@$3" +%FT%TZ >"$WORK_DIRECTORY/start-$2"
    ;;
  faults:replica) inject_faults "$2" "$3" ;;
  kill-replicas:replica | kill-replicas:shared)
    [ ! -f "$WORK_DIRECTORY/replica-0.pid" ] || stop_replicas KILL
    ;;
  verify:generator)
    "$launcher" bench report "${store_flags[@]}" --partial "$WORK_DIRECTORY/part-$2.json"
    ;;
  verify:recorder)
    "$launcher" chaos read-store "${store_flags[@]}" "$WORK_DIRECTORY/history-$2"
    "$launcher" check --partial "$WORK_DIRECTORY/history-$2"
    ;;
  start-stores:* | preload:* | start-replicas:* | kill-replicas:*) ;;
  load:* | await-load:* | start-load:* | faults:* | verify:*) ;;
  *)
    echo "usage: $0 start-stores | preload | start-replicas | load SEED SECONDS [RECORDER_SECONDS]" \
      "| await-load SEED | start-load SEED START | faults START SCHEDULE_FILE" \
      "| kill-replicas | verify SEED" >&2
    exit 2
    ;;
esac
