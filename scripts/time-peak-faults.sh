#!/usr/bin/env bash
# Runs a peak without faults, with each fault of its busiest studio, and with a leader crash. Each line has the p99 of the other
# requesters' mixes, and the p99 of all mixes with its bound.
# The run with a lost studio waits 5 minutes for its own mixes, unless --timeout ends it earlier.
# Usage: scripts/time-peak-faults.sh SKETCHMIX_BINARY PEAK_SCENARIO OUTPUT_DIRECTORY [SIMULATE_FLAG...]
set -euo pipefail
binary=$1 output_directory=$3
mkdir -p "$output_directory"
cp "$2" "$output_directory/peak.json"
cp "$(dirname "$0")"/../scenarios/peak-{busiest-*,leader-crash}.json "$output_directory"
for name in peak peak-busiest-{lost,throttled,flapping} peak-leader-crash; do
  results=$output_directory/$name
  "$binary" simulate "$results.json" --output "$results" "${@:4}" >"$results.log" 2>&1 || tail -n 1 "$results.log"
  jq -r --arg name "$name" --slurpfile peak "$output_directory/peak.json" '
    def format: if . == null or isinfinite then "infinite" else . * 10 | round / 10 end;
    ([.mixes[] | select($peak[0].mixes[.index].requester != "studio-01") | .duration_s // infinite] | sort) as $others
    | "\($name): others \($others[($others | length) * 0.99 | ceil - 1] | format) s, all \(.mix_duration_s.p99 | format) s,"
      + " bound \(.lower_bound.p99_s | format) s, studio-01 sent \(.studios[0].uplink_bytes) bytes, \(.violations | length) violations"' "$results/report.json"
done
