#!/usr/bin/env bash
# Makes the data sets of scenarios/peak.json's and scenarios/sleep.json's studios from real garment photos, with freehand sketches in 10 styles.
# Usage: scripts/make-peak-photos.sh SKETCHMIX_BINARY PHOTO_DIRECTORY OUTPUT_DIRECTORY
set -euo pipefail
styles=(brush double fineliner hatch marker pencil ruled stipple wash woodcut)
"$1" freehand pairs "$2" "$3/source" --seed 40 --styles "$(IFS=,; echo "${styles[*]}")"
for number in {01..99} {100..120}; do
  ln -s "source/studios/${styles[10#$number % ${#styles[@]}]}" "$3/studio-$number"
done
