#!/usr/bin/env bash
# Times a studio with two slots from `studio join` to its first mix, and until all its styles are trained. It needs Linux and five ports from PORT.
# ARCHIVE has named styles in styles/NAME. PARTNER_DATA is another studio's data set, whose training is not timed.
# Usage: scripts/time-onboarding.sh SKETCHMIX_BINARY ARCHIVE PARTNER_DATA [WORKER_COUNT WORKER_SLOT_COUNT]
set -euo pipefail
binary=$(realpath "$1") archive=$(realpath "$2") partner_data=$(realpath "$3") port=${PORT:-24400}
mapfile -t styles < <(ls "$archive/styles")
work_directory=$(mktemp -d)
cd "$work_directory"
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work_directory"' EXIT

run_quietly() { "$binary" "$@" >command.log 2>&1 || { cat command.log >&2 && return 1; }; }
wait_until() { until "$@" &>/dev/null; do sleep 0.3; done; }
has_trained() { (($(grep -c 'one-time training finished' "$1.log") >= $2)); }
has_style() { [[ $("$binary" studio style list --home timed) == *"$1"* ]]; }
join_studio() { run_quietly studio join "$("$binary" admin invite "$1" --home cluster/admin 2>/dev/null)" --data "$2" --share-with all --home "$1"; }
print_usage() { awk 'NR == 1 { cpu = ($14 + $15) / 100 } /VmHWM/ { printf "  %d CPU-seconds, peak %d MiB\n", cpu, $2 / 1024 }' "/proc/$1/"{stat,status}; }

run_quietly cluster init --output cluster --node "node-1=127.0.0.1:$port:$((port + 1))"
"$binary" coordinator run --home cluster/node-1 2>node.log &
run_quietly cluster status --wait 1m --home cluster/admin
join_studio partner "$partner_data"
"$binary" studio run --slots 4 --listen "127.0.0.1:$((port + 2))" --home partner 2>partner.log &
wait_until has_trained partner 1

SECONDS=0
join_studio timed "$archive"
"$binary" studio run --slots 2 --listen "127.0.0.1:$((port + 3))" --worker-listen "127.0.0.1:$((port + 4))" --home timed 2>timed.log &
process_ids=($!)
wait_until "$binary" studio worker list --home timed
for name in $(seq -f worker-%g "${4:-0}"); do
  token=$("$binary" studio worker add "$name" --home timed 2>/dev/null)
  SKETCHMIX_WORKER_TOKEN=$token "$binary" studio worker --slots "$5" --home "$name" 2>"$name.log" &
  process_ids+=($!)
  run_quietly studio worker allow-sketches "$name" --home timed
done
wait_until has_style "${styles[-1]}"
for style in "${styles[@]}"; do run_quietly studio share all --style "$style" --home timed; done
run_quietly mix create --style "${styles[0]}" --with partner --wait --home timed
echo "first mix: $SECONDS s"
wait_until has_trained timed "${#styles[@]}"
echo "${#styles[@]} styles: $SECONDS s; home: $(du -sm timed | cut -f1) MiB; the agent and each worker:"
for process_id in "${process_ids[@]}"; do print_usage "$process_id"; done
