# Sourced by fleet.sh: barriers, failures and results, as objects in an emulator on machine 0. It is
# apart from the measured store, whose request counts therefore stay exact.

# Machines get lost. A replica machine that is this much later than the others is left out.
readonly LATE_MACHINE_SECONDS=60
coordinator_url=http://${hosts[0]}:9100/fleet
present_count=$machine_count

send_request() {
  curl -sf --noproxy '*' --connect-timeout 5 --max-time 60 --aws-sigv4 aws:amz:us-east-1:s3 \
    --user "$AWS_ACCESS_KEY_ID:$SECRET" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@"
}

put_object() {
  send_request -X PUT --data-binary "$2" "$coordinator_url/$command_name/$1"
}

get_object() {
  send_request "$coordinator_url/$command_name/$1"
}

# Prints the indexes of the machines that have put an object in the directory $1, in order.
list_machines() {
  send_request "$coordinator_url?list-type=2&prefix=$command_name%2F$1%2F" |
    grep -oE '[0-9]+</Key>' | cut -d'<' -f1 | sort -n || true
}

# Stops what an earlier command has left, and makes the end of this one stop its own processes.
begin_command() {
  command_name=$1
  run_directory=$RESULT_DIRECTORY/$1
  mkdir -p "$run_directory" "$WORK_DIRECTORY"
  stop_all_processes
  : >"$run_directory/machine.txt"
  trap end_command EXIT
  trap 'fail "stopped by a signal"' INT TERM
  if ((MACHINE_INDEX == 0)); then
    rm -rf "$WORK_DIRECTORY/coordinator"
    JAVA_OPTS=-Xmx512m start_process coordinator "$launcher" store --listen "$listen_address:9100" \
      --bucket fleet --data-dir "$WORK_DIRECTORY/coordinator" --secret-key "$SECRET"
    wait_for_line coordinator '^Serving '
  fi
}

end_command() {
  local exit_code=$?
  ((exit_code == 0)) ||
    put_object failure "${failure_message:-$host: fleet.sh exited with $exit_code}" || true
  # Lets the other machines read the last release or the failure.
  ((MACHINE_INDEX != 0)) || sleep 3
  stop_all_processes
}

check_other_machines() {
  local message
  if message=$(get_object failure); then
    failure_message=$message
    print_progress "$message"
    exit 1
  fi
}

# Returns when all machines have reached the phase $1, and sets release_time to the same Unix time
# on each. Only the first $2 machines, by default the generators and emulators, are required.
wait_for_machines() {
  local contact_seconds=$SECONDS
  ((MACHINE_INDEX != 0)) || release_machines "$1" "${2:-$first_replica_machine}"
  # Repeats the put, since the first may have reached the coordinator of an earlier command.
  while true; do
    ! put_object "$1/$MACHINE_INDEX" '' || contact_seconds=$SECONDS
    ! release_time=$(get_object "$1.released") || return 0
    check_other_machines
    ((SECONDS - contact_seconds < LATE_MACHINE_SECONDS)) ||
      fail "$coordinator_url has not answered for $LATE_MACHINE_SECONDS s"
    sleep 1
  done
}

release_machines() {
  local indexes deadline=$((SECONDS + timeout_seconds)) late_deadline=
  put_object "$1/0" ''
  while mapfile -t indexes < <(list_machines "$1"); do
    if [ "${indexes[$2 - 1]:-}" = $(($2 - 1)) ]; then
      : "${late_deadline:=$((SECONDS + LATE_MACHINE_SECONDS))}"
      ((${#indexes[@]} < present_count && SECONDS < late_deadline)) || break
    elif ((SECONDS >= deadline)); then
      fail "$(print_missing_hosts "${indexes[@]}") did not reach $1 within TIMEOUT=$timeout_seconds s"
    fi
    check_other_machines
    sleep 0.5
  done
  ((${#indexes[@]} >= present_count)) ||
    write_log warning "$(print_missing_hosts "${indexes[@]}") did not reach the phase $1"
  present_count=${#indexes[@]}
  put_object "$1.released" "$EPOCHSECONDS"
  print_progress "$1 on $present_count of $machine_count machines"
}

print_missing_hosts() {
  local index missing=("${hosts[@]}")
  for index; do unset "missing[index]"; done
  echo "${missing[*]}"
}

upload_results() {
  # tar exits with 1 if a log grows meanwhile.
  tar -czf "$WORK_DIRECTORY/results.tar.gz" -C "$run_directory" --exclude='report.*' \
    --exclude='*.tar.gz' . || (($? == 1))
  put_object "results/$MACHINE_INDEX" "@$WORK_DIRECTORY/results.tar.gz"
}

# Puts the uploaded files of each of the first $2 machines into a subdirectory of $1.
download_results() {
  local index
  for index in $(list_machines results); do
    ((index < $2)) || break
    mkdir -p "$1/$index"
    get_object "results/$index" | tar -xzf - -C "$1/$index"
  done
}
