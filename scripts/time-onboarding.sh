#!/usr/bin/env bash
# Times a studio with two slots from `studio join` to its first mix, from the deletion of a pair to the next mix, and until all its styles are trained.
# It needs Linux and five ports from PORT. It restores the deleted photos, and copies the logs to LOG_DIRECTORY if that is set.
# ARCHIVE has named styles in styles/NAME, as from make-onboarding-archive.py. PARTNER_DATA is another studio's data set, whose training is not timed.
# With FIRST_STYLE_ONLY=1, it does not wait for the other styles.
# Usage: scripts/time-onboarding.sh SKETCHMIX_BINARY ARCHIVE PARTNER_DATA [WORKER_COUNT WORKER_SLOT_COUNT]
set -euo pipefail
binary=$(realpath "$1") archive=$(realpath "$2") partner_data=$(realpath "$3") port=${PORT:-24400}
log_directory=${LOG_DIRECTORY:+$(realpath "$LOG_DIRECTORY")}
mapfile -t styles < <(ls "$archive/styles")
photo_directory=$archive/styles/${styles[0]}/photos
work_directory=$(mktemp -d)
cd "$work_directory"
mkdir deleted
clean_up() {
  jobs -p | xargs -r kill || true
  wait
  find deleted -type f -exec mv -t "$photo_directory" {} +
  [[ -z $log_directory ]] || cp ./*.log "$log_directory"
  rm -rf "$work_directory"
}
trap clean_up EXIT

run_quietly() { "$binary" "$@" >command.log 2>&1 || { cat command.log >&2 && return 1; }; }
wait_until() { until "$@" &>/dev/null; do sleep 0.1; done; }
has_trained() { (($(grep 'one-time training finished' "$1.log" | grep -o ' style=[^ ]*' | sort -u | wc -l) >= $2)); }
has_style() { [[ $("$binary" studio style list --home timed) == *"$1"* ]]; }
join_studio() { run_quietly studio join "$("$binary" admin invite "$1" --home cluster/admin 2>/dev/null)" --data "$2" --share-with all --home "$1"; }
print_usage() { awk 'NR == 1 { cpu = ($14 + $15) / 100 } /VmHWM/ { printf "  %d CPU-seconds, peak %d MiB\n", cpu, $2 / 1024 }' "/proc/$1/"{stat,status}; }
create_mix() { run_quietly mix create --style "${styles[0]}" --with partner --wait --home timed; }
create_partner_mix() { run_quietly mix create --with "timed/${styles[0]}" --wait --home partner; }
describe_style() { "$binary" studio style list --home timed | awk -v name="${styles[0]}" '$1 == name { print $2, $3 }'; }
has_changed_style() { [[ $(describe_style) != "$1" ]]; }
start_timer() { start_time=$EPOCHREALTIME && echo "time=$(date -u +%FT%T.%3NZ) $1" >>script.log; }
print_time() {
  echo "time=$(date -u +%FT%T.%3NZ) $1" >>script.log
  awk -v name="$1" -v start="${2:-$start_time}" -v end="$EPOCHREALTIME" 'BEGIN { printf "%s: %.1f s\n", name, end - start }'
}
# find_photo prints the first photo that a mix has learned from if $1 is 1, and the first other one if it is 0.
find_photo() {
  for photo in "$photo_directory"/*; do
    [[ $("$binary" studio uses "$photo" --json --home timed 2>/dev/null) == *partner* ]] && is_read=1 || is_read=0
    ((is_read == $1)) && echo "$photo" && return
  done
}

run_quietly cluster init --output cluster --node "node-1=127.0.0.1:$port:$((port + 1))"
"$binary" coordinator run --home cluster/node-1 2>node.log &
run_quietly cluster status --wait 1m --home cluster/admin
join_studio partner "$partner_data"
"$binary" studio run --slots 4 --listen "127.0.0.1:$((port + 2))" --home partner 2>partner.log &
wait_until has_trained partner 1

start_timer join
join_time=$start_time
join_studio timed "$archive"
"$binary" studio run --slots 2 --listen "127.0.0.1:$((port + 3))" --worker-listen "127.0.0.1:$((port + 4))" --log-level debug --home timed 2>timed.log &
process_ids=($!)
wait_until "$binary" studio worker list --home timed
for name in $(seq -f worker-%g "${4:-0}"); do
  token=$("$binary" studio worker add "$name" --home timed 2>/dev/null)
  SKETCHMIX_WORKER_TOKEN=$token "$binary" studio worker --slots "$5" --home "$name" 2>"$name.log" &
  process_ids+=($!)
  run_quietly studio worker allow-sketches "$name" --home timed
done
wait_until has_style "${styles[-1]}"
print_time "styles listed"
for style in "${styles[@]}"; do run_quietly studio share all --style "$style" --home timed; done
print_time "styles shared"
create_mix
print_time "first mix"
create_partner_mix
print_time "partner's first mix"
if [[ -z ${FIRST_STYLE_ONLY:-} ]]; then
  wait_until has_trained timed "${#styles[@]}"
  print_time "${#styles[@]} styles" "$join_time"
fi
for kind in unread read; do
  photo=$(find_photo "$([[ $kind == read ]] && echo 1 || echo 0)") || continue
  description=$(describe_style)
  start_timer "deletion of $photo"
  mv "$photo" deleted
  wait_until has_changed_style "$description"
  print_time "deletion noticed"
  create_mix
  create_partner_mix
  print_time "partner's mix after the deletion of one $kind pair"
done
echo "home: $(du -sm timed | cut -f1) MiB; the agent and each worker:"
for process_id in "${process_ids[@]}"; do print_usage "$process_id"; done
