#!/usr/bin/env bash
# Runs every step of a run on this machine, with a loopback address for each of nine machines, in about three minutes.
# Usage: rehearse.sh BINARY NEW_DIRECTORY [FLAG OF prepare]...
set -euo pipefail
scripts=$(dirname "$0") binary=$1 directory=$2
shift 2
machines=(shard:0 shard:1 worker:0 worker:1 worker:2 worker:3 generator:0 generator:1 verifier:0)

# Runs a command for all machines at once, and fails if it fails for any.
run_on_machines() {
  local command=$1 machine job jobs=() status=0
  shift
  for machine in "${machines[@]}"; do
    python3 "$scripts" "$command" "$directory/plan" "$binary" "${machine%:*}" "${machine#*:}" "$directory/data/$machine" "$@" &
    jobs+=($!)
  done
  for job in "${jobs[@]}"; do wait "$job" || status=$?; done
  return "$status"
}

python3 "$scripts" prepare "$directory/plan" --shards 127.0.1.1,127.0.1.2 --workers "$(seq -s , -f 127.0.2.%g 4)" \
  --generators 127.0.3.1,127.0.3.2 --verifiers 127.0.4.1 \
  --memory-limit 512MiB --worker-threads 2 --files 2000000 --rate 4800 --callers 120 --light-clients 60 \
  --phases cold:15,steady:15,tenth:10,rejoin:10,slow:20,rolling:10,zone:15,return:10,clients-10:10,clients-100:10 "$@"
trap 'run_on_machines stop' EXIT
run_on_machines start
python3 "$scripts" wait "$directory/plan"
python3 "$scripts" status "$directory/plan"
run_on_machines run "$directory/results" $(($(date +%s) + 12))
python3 "$scripts" table "$directory/plan" "$binary" "$directory" "$directory/results"
cat "$directory/table.md"
