# Sourced by fleet.sh: the replicas of one machine, and its part of a deploy or of a fault schedule.

readonly START_TIMEOUT_SECONDS=60
readonly HOLDER_LEAD_SECONDS=2
replica_names=() # Of the running replicas, by slot.
replica_name_suffix=
mapfile -t allowed_cores < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' |
  awk -F- '{ for (core = $1; core <= $NF; core++) print core }')

check_core_count() {
  ((${#allowed_cores[@]} >= cores_per_replica)) ||
    fail "REPLICA_CORES=$cores_per_replica, but this machine has ${#allowed_cores[@]}"
}

# Prints the cores of the replica in slot $1, as a list for taskset.
print_cores() {
  local index
  for ((index = $1 * cores_per_replica; index < ($1 + 1) * cores_per_replica; index++)); do
    echo "${allowed_cores[(first_core + index) % ${#allowed_cores[@]}]}"
  done | paste -sd,
}

# Gives the replicas a class data archive, which is valid only for the jars at one path.
install_distribution() {
  local source target
  source=$(dirname "$launcher")
  # The launcher of a checkout creates its own.
  [ -d "$source/lib" ] || return 0
  target=$WORK_DIRECTORY/distribution-$(cat "$source"/lib/orgledger*.jar | cksum | tr ' ' -)
  launcher=$target/orgledger
  if [ ! -f "$target/lib/orgledger.jsa" ]; then
    rm -rf "$target"
    cp -R "$source" "$target"
    rm -f "$target/lib/orgledger.jsa"
    # It fails after two minutes if an outgoing connection takes one of its ports.
    timeout 30 "$launcher" create-class-archive || "$launcher" create-class-archive
  fi
}

# Starts a replica called $1 in slot $2 of this machine. Its access key id is its name, by which the
# store's audit trail shows the moves of keys.
launch_replica() {
  local name=$1$replica_name_suffix slot=$2 heap_size=$((512 * cores_per_replica))m
  replica_names[slot]=$name
  [ ! -f "$run_directory/$name.log" ] ||
    mv "$run_directory/$name.log" "$run_directory/$name-$EPOCHSECONDS.log"
  write_log start "$name"
  AWS_ACCESS_KEY_ID=$name ORGLEDGER_TIMING_LOG=$run_directory/timing.txt \
    JAVA_OPTS="-Xms$heap_size -Xmx$heap_size \
    -Xlog:gc:file=$run_directory/gc-%p.log:utctime ${JAVA_OPTS:-}" \
    start_process "$name" taskset -c "$(print_cores "$slot")" "$launcher" replica \
    "${store_flags[@]}" --name "$name" --listen "$listen_address:$((7100 + slot))" \
    --advertise "$host:$((7100 + slot))" --http "$listen_address:$((8080 + slot))" \
    "${replica_flags[@]}"
}

# Follows the log of the replica $1, since polling /readyz would slow its start on a single core.
wait_until_ready() {
  local pid log=$run_directory/$1.log
  read -r pid _ <"$WORK_DIRECTORY/$1.pid"
  touch "$log"
  if grep -q -m1 ' is ready: ' <(timeout "$START_TIMEOUT_SECONDS" tail --pid "$pid" -n+1 -f "$log" \
    2>/dev/null); then
    write_log ready "$1"
  elif [ -n "${start_time:-}" ] || is_running "$1"; then
    # A failure would end the run on all machines, without a report.
    write_log problem "$1 on $host was not ready within $START_TIMEOUT_SECONDS s"
  else
    fail "$1 did not become ready: $(tail -n 5 "$log")"
  fi
}

start_replica() {
  launch_replica "$1" 0
  wait_until_ready "${replica_names[0]}"
}

start_initial_replicas() {
  local slot name slots=(0)
  if ((MACHINE_INDEX >= first_shared_machine)); then
    slots=("${shared_slots[@]}")
  elif ((replica_index >= replica_count)); then
    slots=()
  fi
  for slot in "${slots[@]}"; do launch_replica "replica-$replica_index-$slot" "$slot"; done
  for name in "${replica_names[@]}"; do wait_until_ready "$name"; done
}

signal_replicas() {
  local name
  for name in "${replica_names[@]}"; do
    is_running "$name" || write_log problem "$name on $host exited by itself"
    write_log "${1,,}" "$name"
    signal_process "$name" "$1"
  done
}

stop_replicas() {
  local name
  signal_replicas "$1"
  for name in "${replica_names[@]}"; do
    stop_process "$name" 0
    write_log exit "$name"
  done
  replica_names=()
}

# Stops a replica and starts it again in place, on one machine after another.
restart_replicas() {
  local step
  ((replica_index < replica_count)) || return 0
  for ((step = replica_index; step < restart_count; step += replica_count)); do
    sleep_until $((start_time + steady_seconds + step * restart_interval))
    stop_replicas TERM
    start_replica "replica-$replica_index-0"
  done
}

# Starts a replica with a new name on a free machine, and once it is ready stops the oldest, whose
# machine is then free. The machines, with the spares, form a ring.
replace_replicas() {
  local step time ring_size=$((replica_count + spare_count))
  for ((step = 0; step < restart_count; step++)); do
    time=$((start_time + steady_seconds + step * restart_interval))
    if (((replica_count + step) % ring_size == replica_index)); then
      ((EPOCHSECONDS <= time)) || write_log warning "replacement $step began late; add SPARES"
      sleep_until "$time"
      start_replica "replacement-$step"
      put_object "replacement-$step" ''
    elif ((step % ring_size == replica_index)); then
      sleep_until $((time + 1))
      until get_object "replacement-$step" || ((EPOCHSECONDS > time + START_TIMEOUT_SECONDS)); do
        sleep 0.5
      done
      stop_replicas TERM
    fi
  done
}

# Returns whether a replica of this machine holds the key $1.
is_holder() {
  local name answer
  ((${#replica_names[@]} > 0)) || return 1
  answer=$(curl -sf --noproxy '*' --max-time "$HOLDER_LEAD_SECONDS" \
    -H "Authorization: Bearer $SECRET" "http://$host:8080/v1/orgs/$1/owner") || return 1
  for name in "${replica_names[@]}"; do
    [[ $answer != *"\"replica\":\"$name\""* ]] || return 0
  done
  return 1
}

# Executes this machine's lines of the file of faults.
inject_faults() {
  local seconds action first step
  local -A is_selected_by_key
  ((${#replica_names[@]} > 0)) || return 0
  while read -r seconds action first step; do
    [[ $seconds =~ ^[0-9] && $action != *-store ]] || continue
    if [[ $first =~ ^[0-9]+$ ]]; then
      ((replica_index % ${step:-machine_count} == first)) || continue
    else
      # A start or a resume continues the key's previous line, whose machine has lost the key.
      if [[ $action != start && $action != resume ]]; then
        is_selected_by_key[$first]=0
        ((EPOCHSECONDS < start_time + seconds)) || continue
        sleep_until $((start_time + seconds - HOLDER_LEAD_SECONDS))
        ! is_holder "$first" || is_selected_by_key[$first]=1
      fi
      ((${is_selected_by_key[$first]:-0})) || continue
      echo "$action at $seconds s: $host (${replica_names[*]}), for $first" >&2
    fi
    sleep_until $((start_time + seconds))
    case $action in
      restart)
        stop_replicas TERM
        start_initial_replicas
        ;;
      kill) stop_replicas KILL ;;
      start) start_initial_replicas ;;
      pause) signal_replicas STOP ;;
      resume) signal_replicas CONT ;;
      *) fail "$scenario has the unknown action '$action'" ;;
    esac </dev/null
  done <"$scenario"
}

# Executes this emulator's lines of the file of faults.
inject_store_faults() {
  local seconds action index url=http://$host:9000/_admin/faults
  while read -r seconds action index; do
    [[ $seconds =~ ^[0-9] && $action == *-store ]] || continue
    ((MACHINE_INDEX - generator_count == index)) || continue
    sleep_until $((start_time + seconds))
    case $action in
      slow-store)
        write_log fault slow-shard
        send_request --data-binary '{"action": "DELAY", "delay_millis": 600}' "$url"
        ;;
      restore-store) send_request -X DELETE "$url" ;;
      *) fail "$scenario has the unknown action '$action'" ;;
    esac </dev/null >/dev/null || write_log problem "the emulator on $host refused $action"
  done <"$scenario"
}

run_schedule() {
  case $role/$scenario in
    store/*) [ ! -f "$scenario" ] || inject_store_faults ;;
    */zonal-outage | */zonal-slow | */zone-loss) inject_zonal_fault ;;
    */steady | zonal-store/*) ;;
    */rolling-restart) restart_replicas ;;
    */rolling-replace) replace_replicas ;;
    *) inject_faults ;;
  esac
}
