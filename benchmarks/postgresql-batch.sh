#!/usr/bin/env bash
# Measures fenced, idempotent counter increments on PostgreSQL, 100 in each transaction.
# Needs initdb, pg_ctl, psql and pgbench on PATH, and a user other than root.
#
#   benchmarks/postgresql-batch.sh zipf|uniform [CLIENT_COUNT...]
#
#   SERVER_CPUS, CLIENT_CPUS  the cores of PostgreSQL and of pgbench (0-7 and 8-15)
#   DURATION_SECONDS          the time for each client count (10)
set -euo pipefail

readonly KEY_COUNT=100000 BATCH_SIZE=100
case ${1:-} in
  # 1.001 is the lowest exponent that pgbench accepts.
  zipf) key_expression="random_zipfian(1, $KEY_COUNT, 1.001)" ;;
  uniform) key_expression="random(1, $KEY_COUNT)" ;;
  *) echo "the distribution must be zipf or uniform, got '${1:-}'" >&2 && exit 2 ;;
esac
distribution=$1
shift
(($# > 0)) || set -- 4 8 16

directory=$(mktemp -d)
export PGDATA=$directory/data PGHOST=127.0.0.1 PGPORT=${PGPORT:-20400} PGUSER=bench PGDATABASE=postgres
trap 'pg_ctl -s -m immediate stop || true; rm -rf "$directory"' EXIT

start_server() {
  initdb -U "$PGUSER" -A trust --no-locale >/dev/null
  taskset -c "${SERVER_CPUS:-0-7}" pg_ctl -s -l "$directory/log" start -o "-h $PGHOST -k '' \
    -c shared_buffers=8GB -c wal_buffers=64MB -c max_wal_size=8GB -c jit=off -c enable_seqscan=off"
  psql -q -v ON_ERROR_STOP=1 <<SQL
CREATE TABLE totals (org integer PRIMARY KEY, round bigint NOT NULL, total bigint NOT NULL)
  WITH (fillfactor = 50);
CREATE TABLE event_ids (org integer, id bigint, PRIMARY KEY (org, id));
INSERT INTO totals SELECT generate_series(1, $KEY_COUNT), 1, 0;
VACUUM ANALYZE totals;
SQL
}

# Rows are locked after the inserts and in one order, hottest last, which avoids deadlocks and
# shortens the contended locks. A higher stored round violates NOT NULL and aborts the batch.
write_script() {
  local index orgs=() ids=()
  for ((index = 0; index < BATCH_SIZE; index++)); do
    echo "\\set org$index $key_expression"
    echo "\\set id$index random(1, 9000000000000000000)"
    orgs+=(":org$index::integer") ids+=(":id$index::bigint")
  done
  local IFS=,
  cat <<SQL
WITH new_events AS (
  INSERT INTO event_ids SELECT * FROM unnest(ARRAY[${orgs[*]}], ARRAY[${ids[*]}])
  ON CONFLICT DO NOTHING RETURNING org
), locked AS (
  SELECT org, added FROM (SELECT org, count(*) AS added FROM new_events GROUP BY org) AS sums
  JOIN totals USING (org) ORDER BY org DESC FOR NO KEY UPDATE OF totals
)
UPDATE totals SET total = total + added, round = CASE WHEN round <= 1 THEN 1 END
FROM locked WHERE totals.org = locked.org;
SQL
}

# Prints the user and system clock ticks of the postmaster and its live and reaped children.
get_cpu_ticks() {
  local postmaster pid
  postmaster=$(head -n 1 "$PGDATA/postmaster.pid")
  for pid in "$postmaster" $(pgrep -P "$postmaster"); do cat "/proc/$pid/stat" 2>/dev/null || true; done |
    awk '{ ticks += $14 + $15 + $16 + $17 } END { print ticks }'
}

start_server
write_script >"$directory/batch.sql"
duration_seconds=${DURATION_SECONDS:-10}
acknowledged_count=0
for client_count; do
  start_ticks=$(get_cpu_ticks)
  batch_count=$(taskset -c "${CLIENT_CPUS:-8-15}" pgbench -n -M prepared -f "$directory/batch.sql" \
    -c "$client_count" -j "$client_count" -T "$duration_seconds" | awk '/actually processed/ { print $NF }')
  sleep 0.5 # Lets the postmaster reap the backends.
  write_count=$((batch_count * BATCH_SIZE))
  acknowledged_count=$((acknowledged_count + write_count))
  echo "distribution=$distribution clients=$client_count" \
    "writes_per_second=$((write_count / duration_seconds))" \
    "writes_per_cpu_second=$((write_count * $(getconf CLK_TCK) / ($(get_cpu_ticks) - start_ticks)))"
done

stored_count=$(psql -Atc 'SELECT sum(total) FROM totals')
echo "acknowledged=$acknowledged_count stored=$stored_count"
((stored_count == acknowledged_count))
