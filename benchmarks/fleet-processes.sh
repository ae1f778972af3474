# Sourced by fleet.sh: the named background processes of one machine, and its log.

fail() {
  failure_message="$host: $*"
  echo "$failure_message" >&2
  exit 1
}

print_progress() {
  ((MACHINE_INDEX != 0)) || echo "$SECONDS s: $*" >&2
}

# Appends a line of the format that `orgledger bench report --machine-log` reads.
write_log() {
  echo "$EPOCHREALTIME $*" >>"$run_directory/machine.txt"
}

sleep_until() {
  local micros=$(($1 * 1000000 - ${EPOCHREALTIME/./})) seconds
  printf -v seconds %d.%06d $((micros / 1000000)) $((micros % 1000000))
  ((micros <= 0)) || sleep "$seconds"
}

# Prints the start time of the running process $1, which tells it from a later one with that id.
print_start_ticks() {
  local fields
  { read -ra fields <"/proc/$1/stat"; } 2>/dev/null && [ "${fields[2]}" != Z ] &&
    echo "${fields[21]}"
}

# Runs the command $2... under the name $1, with its output in $1.log.
start_process() {
  "${@:2}" </dev/null >"$run_directory/$1.log" 2>&1 &
  echo "$! $(print_start_ticks $!)" >"$WORK_DIRECTORY/$1.pid"
}

is_running() {
  local pid ticks
  [ -f "$WORK_DIRECTORY/$1.pid" ] && read -r pid ticks <"$WORK_DIRECTORY/$1.pid" &&
    [[ -n $ticks && $(print_start_ticks "$pid") == "$ticks" ]]
}

signal_process() {
  local pid
  read -r pid _ <"$WORK_DIRECTORY/$1.pid"
  ! is_running "$1" || kill -s "$2" "$pid" 2>/dev/null || true
}

# Sends the signal $2, or SIGKILL, to the process $1, and waits for its exit.
stop_process() {
  local pid
  read -r pid _ <"$WORK_DIRECTORY/$1.pid"
  signal_process "$1" "${2:-KILL}"
  # Only a process of an earlier command is no child, and must be polled.
  wait "$pid" 2>/dev/null || true
  while is_running "$1"; do sleep 0.1; done
  rm "$WORK_DIRECTORY/$1.pid"
}

stop_all_processes() {
  local file
  for file in "$WORK_DIRECTORY"/*.pid; do
    [ ! -f "$file" ] || stop_process "$(basename "$file" .pid)"
  done
}

# Waits until the output of the process $1 matches $2, and fails if it exits first.
wait_for_line() {
  local deadline=$((SECONDS + timeout_seconds))
  until grep -qs "$2" "$run_directory/$1.log"; do
    is_running "$1" || fail "$1 exited: $(tail -n 5 "$run_directory/$1.log")"
    ((SECONDS < deadline)) || fail "$1 did not print '$2' within TIMEOUT=$timeout_seconds s"
    check_other_machines
    sleep 0.5
  done
}

# Waits up to $2 seconds for the process $1 to exit, and returns its status.
wait_for_status() {
  local pid deadline=$((SECONDS + ${2:-$timeout_seconds}))
  read -r pid _ <"$WORK_DIRECTORY/$1.pid"
  while is_running "$1"; do
    ((SECONDS < deadline)) || fail "$1 did not exit within ${2:-$timeout_seconds} s"
    check_other_machines
    sleep 1
  done
  wait "$pid"
}

# Waits up to $2 seconds for the process $1 to exit with 0, or after it has written the file $3.
wait_for_exit() {
  wait_for_status "$@" || [ -f "${3:-}" ] || fail "$1 failed: $(tail -n 5 "$run_directory/$1.log")"
}
