#!/usr/bin/env bash
# Times each feature through the command line and the page's API. It needs bash 5, curl and 3 GB of disk.
# Usage: scripts/time-features.sh SKETCHMIX_BINARY [PHOTO_DIRECTORY]
# The largest model draws the photos of PHOTO_DIRECTORY, or else 200 generated ones.
set -euo pipefail
sketchmix=$(realpath "$1")
photo_directory=${2:+$(realpath "$2")}
directory=$(mktemp -d)
process_ids=()
trap 'stop_processes; rm -rf "$directory"' EXIT
cd "$directory"
export TMPDIR=$directory

# stop_processes stops the processes that start_process has started.
stop_processes() {
  for pid in "${process_ids[@]}"; do
    kill "$pid" 2>/dev/null && wait "$pid" || true
  done
  process_ids=()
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
  process_ids=($! "${process_ids[@]}")
  until grep -q "$pattern" "$log"; do
    kill -0 $! || { cat "$log"; return 1; }
    sleep 0.01
  done
}

# write_scenario NAME MIX_COUNT WINDOW_SECONDS writes NAME.json, with one node and two studios.
# The links are unlimited, each studio has 256 pairs, and studio-01 requests every mix.
write_scenario() {
  "$sketchmix" scenario generate --seed 3 --nodes 1 --studios 2 --mixes "$2" --window-seconds "$3" |
    sed -E 's/("(uplink_kbps|downlink_kbps|rtt_ms)": ?)[0-9]+/\10/g; s/("pairs": ?)[0-9]+/\1256/' |
    sed -E 's/("requester": ?)"studio-02"/\1"studio-01"/' >"$1.json"
}

# start_agent SCENARIO_NAME READY_PATTERN FLAG... starts that simulation's node again, and then its first studio.
start_agent() {
  start_process . coordinator run --home "$1"/state-*/cluster/node-*/ || return
  export SKETCHMIX_HOME
  SKETCHMIX_HOME=$(echo "$1"/state-*/studios/studio-01)
  start_process "$2" studio run --listen 127.0.0.1:0 "${@:3}"
}

get_first_mix_id() {
  "$sketchmix" mix list | awk 'NR == 2 { print $1 }'
}

# write_slider_requests PHOTO... writes the page's requests for 11 positions of a slider, and sets page_link.
write_slider_requests() {
  local photo position encoded=
  page_link=$("$sketchmix" studio page | grep -om 1 'http://[^ ]*')
  for photo; do
    encoded+=,\"$(base64 <"$photo" | tr -d '\n')\"
  done
  for position in {0..10}; do
    printf '{"mix": "%s", "format": {"size": 384}, "photos": [%s], "weights": [%s, {"studio": "studio-02", "weight": %d}]}' \
      "$mix" "${encoded#,}" '{"studio": "studio-01", "weight": 5}' $((position + 1)) >"slider-$position.json"
  done
}

# move_slider POSITION... sends those requests in turn.
move_slider() {
  local position
  for position; do
    curl --silent --fail-with-body --header "Authorization: Bearer ${page_link##*=}" --json "@slider-$position.json" \
      "${page_link%%/#*}/sketchmix.v1.AgentService/Draw" || return
  done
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
  seq 0 9 | xargs -P 10 -I INDEX cp -r "pairs-20000/$kind" "pairs-200000/$kind/INDEX"
done

write_scenario trained 4 0
time_command "simulate, one-time training and 4 mixes" "$sketchmix" simulate trained.json --output trained --keep-state
for count in 20000 200000; do
  time_command "dataset check, $count pairs" "$sketchmix" dataset check "pairs-$count"
  for start in first second; do
    time_command "studio run, $count pairs, $start start" start_agent trained 'data set loaded' --data "pairs-$count"
    stop_processes
  done
done
start_agent trained 'data set loaded' --data pairs-20000
"$sketchmix" studio pause >/dev/null
mix=$(get_first_mix_id)
time_command "draw, 1 photo" "$sketchmix" draw "$mix" pairs-20000/photos/0/000001.png --output one
mkdir photos && cp -r pairs-20000/photos/[0-4] photos
time_command "draw, 10000 photos" "$sketchmix" draw "$mix" photos --output many
stop_processes

unset SKETCHMIX_HOME
write_scenario many-mixes 10000 30
time_command "simulate, 10000 mixes of 2 studios in 30 s" \
  "$sketchmix" simulate many-mixes.json --output many-mixes --keep-state --synthetic-delta-bytes 100
time_command "verify, their history" "$sketchmix" verify many-mixes/history.jsonl
time_command "studio run, with those mixes" start_agent many-mixes 'session synchronized' --synthetic
time_command "mix list, 10000 mixes" "$sketchmix" mix list
time_command "mix list --json" "$sketchmix" mix list --json
time_command "mix list --limit 20" "$sketchmix" mix list --limit 20
for command in status mixes ledger events uses; do
  time_command "studio $command" "$sketchmix" studio "$command"
done
for command in audit usage; do
  time_command "admin $command" "$sketchmix" admin "$command" --home many-mixes/state-*/cluster/admin
done
echo "a passphrase for timing" >passphrase
time_command "studio backup" "$sketchmix" studio backup backup.age --passphrase-file passphrase
time_command "studio restore" "$sketchmix" studio restore backup.age --passphrase-file passphrase --home restored
stop_processes

unset SKETCHMIX_HOME
write_scenario largest 1 0
time_command "simulate, one-time training at 256 pixels" \
  "$sketchmix" simulate largest.json --output largest --keep-state --model sketch256-v2
if [[ -z $photo_directory ]]; then
  photo_directory=generated-photos
  mkdir "$photo_directory" && cp pairs-20000/photos/0/000[01]*.png "$photo_directory"
fi
photos=("$photo_directory"/*)
start_agent largest 'data set loaded' --data pairs-20000
"$sketchmix" studio pause >/dev/null
mix=$(get_first_mix_id)
time_command "draw at 256 pixels, 1 photo" "$sketchmix" draw "$mix" "${photos[0]}" --output largest-one
time_command "draw at 256 pixels, 1 photo as SVG" "$sketchmix" draw "$mix" "${photos[1]}" --output largest-svg --format svg
time_command "draw at 256 pixels, ${#photos[@]} photos" "$sketchmix" draw "$mix" "$photo_directory" --output largest-many
write_slider_requests "${photos[@]:0:6}"
time_command "page, 6 new tiles" move_slider 0
time_command "page, 10 slider moves with those tiles" move_slider {1..10}
time_command "mix export at 256 pixels" "$sketchmix" mix export "$mix" largest.safetensors
time_command "draw from that file, 1 photo" "$sketchmix" draw largest.safetensors "${photos[0]}" --output largest-exported
