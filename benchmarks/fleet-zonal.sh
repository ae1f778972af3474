# Sourced by fleet.sh: the zonal buckets, the zones of the replicas, and the faults of a zone.

readonly ZONE_COUNT=3 FAULTY_ZONE=0 ZONAL_FAULT_SECONDS=35
read -ra zonal_store_flags <<<"${ZONAL_STORE_FLAGS:-}"
zone=$(((MACHINE_INDEX < first_zonal_machine ? replica_index : MACHINE_INDEX - first_zonal_machine)
  % ZONE_COUNT))

print_zonal_bucket() {
  echo "ledger--fleet-az$1--x-s3"
}

# Gives all processes of a run the zonal buckets, and this machine's replicas their zone.
add_zonal_flags() {
  local index
  ((zonal_machine_count == ZONE_COUNT)) ||
    fail "ZONAL=1 needs ZONAL_MACHINES=$ZONE_COUNT, got $zonal_machine_count"
  for ((index = 0; index < ZONE_COUNT; index++)); do
    store_flags+=(--zonal-store "s3://$(print_zonal_bucket "$index")"
      --zonal-endpoint "$(print_urls $((first_zonal_machine + index)) 1 9000)")
  done
  replica_flags+=(--zone "fleet-az$zone")
  # An emulator takes a client's zone from the last number of its name.
  replica_name_suffix=-az$zone
}

start_zonal_store() {
  rm -rf "$WORK_DIRECTORY/store"
  start_store "$(print_zonal_bucket "$zone")" "$WORK_DIRECTORY/store" --latency s3-express \
    --zone "$zone/$ZONE_COUNT" "${zonal_store_flags[@]}"
}

# A store that a release before 0.3.0 has preloaded would be measured without its zonal buckets.
check_feature_level() {
  ! grep -qs 'unused below feature level' "$run_directory"/replica-*.log ||
    fail "ZONAL=1 needs a preload at feature level 3"
}

# Executes this machine's part of the scenario zonal-outage, zonal-slow or zone-loss.
inject_zonal_fault() {
  local rule='{"action": "TIMEOUT"}'
  ((zone == FAULTY_ZONE)) || return 0
  sleep_until $((start_time + steady_seconds))
  if [ "$role" = zonal-store ]; then
    [ "$scenario" != zonal-slow ] || rule='{"action": "DELAY", "delay_millis": 200}'
    [ "$scenario" = zone-loss ] || write_log fault "$scenario"
    send_request --data-binary "$rule" "http://$host:9000/_admin/faults" >/dev/null ||
      fail "the zonal bucket refused the fault rule $rule"
  elif [ "$scenario" = zone-loss ]; then
    # SIGKILL would reset the connections, which a machine without power does not.
    signal_replicas STOP
  fi
}
