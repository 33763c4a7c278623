#!/usr/bin/env bash
# Times each feature through the command line, at the sizes in docs/performance.md. It needs bash 5 and 3 GB of disk.
# Usage: scripts/time-features.sh SKETCHMIX_BINARY
set -euo pipefail
sketchmix=$(realpath "$1")
directory=$(mktemp -d)
trap 'stop_processes; rm -rf "$directory"' EXIT
cd "$directory"
export TMPDIR=$directory

stop_processes() {
  jobs -p | xargs -r kill 2>/dev/null || true
  wait
}

# time_command LABEL COMMAND... prints the wall time, or the command's output if it fails.
time_command() {
  local label=$1 start=${EPOCHREALTIME/./}
  shift
  "$@" >command.log 2>&1 || { cat command.log; exit 1; }
  printf '%-44s %6d ms\n' "$label" $(((${EPOCHREALTIME/./} - start) / 1000))
}

# start_process READY_PATTERN ARGUMENT... runs sketchmix in the background, and returns when its log matches.
start_process() {
  local pattern=$1 log
  log=$(mktemp -p .)
  shift
  "$sketchmix" "$@" >"$log" 2>&1 &
  until grep -q "$pattern" "$log"; do
    kill -0 $! || { cat "$log"; return 1; }
    sleep 0.01
  done
}

# simulate_scenario NAME MIX_COUNT WINDOW_SECONDS FLAG... leaves the homes of one node and two studios in NAME/state-*.
# The links are unlimited, and studio-01 requests every mix.
simulate_scenario() {
  "$sketchmix" scenario generate --seed 3 --nodes 1 --studios 2 --mixes "$2" --window-seconds "$3" |
    sed -E 's/("(uplink_kbps|downlink_kbps|rtt_ms)": ?)[0-9]+/\10/g; s/("requester": ?)"studio-02"/\1"studio-01"/' >"$1.json"
  "$sketchmix" simulate "$1.json" --output "$1" --keep-state "${@:4}"
}

# start_agent SCENARIO_NAME FLAG... starts that simulation's node again, and then its first studio.
start_agent() {
  start_process . coordinator run --home "$1"/state-*/cluster/node-*/ || return
  export SKETCHMIX_HOME
  SKETCHMIX_HOME=$(echo "$1"/state-*/studios/studio-01)
  start_process 'data set loaded\|session synchronized' studio run --listen 127.0.0.1:0 "${@:2}"
}

for style in {0..9}; do
  "$sketchmix" dataset generate "style-$style" --style "$style" >/dev/null
  for kind in photos sketches; do
    mkdir -p "pairs-20000/$kind"
    mv "style-$style/$kind" "pairs-20000/$kind/$style"
  done
done
for kind in photos sketches; do
  mkdir -p "pairs-200000/$kind"
  for copy in {0..9}; do cp -r "pairs-20000/$kind" "pairs-200000/$kind/$copy" & done
done
wait

simulate_scenario trained 4 0 >/dev/null 2>&1
for count in 20000 200000; do
  time_command "dataset check, $count pairs" "$sketchmix" dataset check "pairs-$count"
  for start in first second; do
    time_command "studio run, $count pairs, $start start" start_agent trained --data "pairs-$count"
    stop_processes
  done
done
start_agent trained --data pairs-20000
mix=$("$sketchmix" mix list | awk 'NR == 2 { print $1 }')
time_command "draw, 1 photo" "$sketchmix" draw "$mix" pairs-20000/photos/0/000001.png --output one
mkdir photos && cp -r pairs-20000/photos/[0-4] photos
time_command "draw, 10000 photos" "$sketchmix" draw "$mix" photos --output many
stop_processes

unset SKETCHMIX_HOME
time_command "simulate, 10000 mixes of 2 studios in 30 s" simulate_scenario many-mixes 10000 30 --synthetic-delta-bytes 100
time_command "verify, their history" "$sketchmix" verify many-mixes/history.jsonl
time_command "studio run, with those mixes" start_agent many-mixes --synthetic
time_command "mix list, 10000 mixes" "$sketchmix" mix list
time_command "mix list --json" "$sketchmix" mix list --json
time_command "mix list --limit 20" "$sketchmix" mix list --limit 20
time_command "studio status" "$sketchmix" studio status
