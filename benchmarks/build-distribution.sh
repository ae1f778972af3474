#!/usr/bin/env bash
# Builds a distribution with the product of any commit, and the benchmark of this checkout. Two such
# distributions differ only in what is measured, although neither can talk to the other.
#
#   benchmarks/build-distribution.sh COMMIT|SOURCE_DIRECTORY OUTPUT_DIRECTORY
set -euo pipefail

if [[ $# != 2 || -e $2 ]]; then
  echo "usage: $0 COMMIT|SOURCE_DIRECTORY OUTPUT_DIRECTORY, where the output does not exist" >&2
  exit 2
fi
root=$(cd "$(dirname "$0")/.." && pwd)
output=$(realpath -m "$2")
temporary=$(mktemp -d)
trap 'rm -rf "$temporary"' EXIT

if [ -d "$1" ]; then
  tar -c -C "$1" --exclude=target --exclude=.git .
else
  git -C "$root" archive "$1"
fi | tar -x -C "$temporary"
(cd "$temporary" && mvn -B -q -Dquick -Dmaven.test.skip=true -pl cli -am package) </dev/null >&2
distribution=$temporary/cli/target/orgledger

# KeyGroups stays that of the product, since it uses the product's placement.
testkit=$root/tools/testkit/src/main/java/io/orgledger/testkit
mapfile -t sources < <(find "$testkit"/{bench,load} "$root/tools/emulator/src/main/java" -name '*.java' ! -name KeyGroups.java)
# The report needs the prices of zonal buckets, which older commits lack.
sources+=("$root/core/src/main/java/io/orgledger/api/StorePrices.java")
# The oldest commits have no harness module.
compgen -G "$distribution/lib/orgledger-harness-*.jar" >/dev/null ||
  sources+=("$root"/tools/harness/src/main/java/io/orgledger/harness/{ChildProcess,FrameFormat,FreePorts,LinkProxies,MessageFilter,SocketOwners,TcpProxy}.java)
commands=$temporary/benchmark-commands
mkdir "$commands"
cp "$root"/cli/src/main/java/io/orgledger/cli/tools/{Bench*,StoreCommand,{Cluster,Generator,Key,Report,StoreLimit,Traffic,Workload,Zonal}Options}.java "$commands"
# Up to release 0.2.0, these commands were in the package cli.
[ -d "$temporary/cli/src/main/java/io/orgledger/cli/tools" ] ||
  sed -i 's/^package io.orgledger.cli.tools;/package io.orgledger.cli;/' "$commands"/*.java
cluster=$temporary/benchmark-cluster
cp -R "$testkit/cluster" "$cluster"
# Up to release 0.2.0, StoreLocation had no zonal buckets and no direct access to MinIO.
grep -q getZonalBuckets "$temporary/core/src/main/java/io/orgledger/api/StoreLocation.java" ||
  sed -i -e 's/location.getZonalBuckets()/List.<StoreLocation.Shard>of()/' \
    -e 's/location.isDirectMinioAllowed()/false/' -e '/location.addZonalEndpoint(/d' \
    -e 's/location.addZonalUrl(.*/throw new IOException("--zonal needs release 0.3.0 or later");/' \
    "$cluster"/*.java
# Up to release 0.2.0, every shard was on S3, and the benchmark did not wait for the warm-up's end.
grep -q getUrl "$temporary/core/src/main/java/io/orgledger/api/StoreLocation.java" ||
  sed -i 's|shard.getUrl()|"s3://" + shard.bucket() + "/" + shard.prefix()|' "$cluster"/*.java
grep -rq 'boolean isRunning(String' "$temporary/cli/src/main/java" ||
  sed -i -e 's/!WarmUp.isRunning(log)/true/' -e '/^import .*\.WarmUp;/d' "$commands"/BenchCommand.java
classes=$temporary/benchmark-classes
javac -nowarn -proc:none -encoding UTF-8 -cp "$distribution/lib/*" -d "$classes" "${sources[@]}" "$cluster"/*.java "$commands"/*.java
jar -uf "$distribution"/lib/orgledger-core-*.jar -C "$classes" io/orgledger/api
jar -uf "$distribution"/lib/orgledger-emulator-*.jar -C "$classes" io/orgledger/emulator
jar -uf "$distribution"/lib/orgledger-testkit-*.jar -C "$classes" io/orgledger/testkit
[ ! -d "$classes/io/orgledger/harness" ] ||
  jar -uf "$distribution"/lib/orgledger-testkit-*.jar -C "$classes" io/orgledger/harness
jar -uf "$distribution/lib/orgledger.jar" -C "$classes" io/orgledger/cli

mkdir -p "$(dirname "$output")"
cp -R "$distribution" "$output"
"$output/orgledger" create-class-archive
echo "$output/orgledger"
