#!/usr/bin/env bash
# Runs the searches of cases.txt with SPIN and a C compiler: check.sh quick|full|CASE_NAME
# A single case also prints its counterexample. JOBS is the number of searches that run at once.
set -euo pipefail
directory=$(dirname "$(realpath "$0")")
selection=${1:?usage: check.sh quick|full|CASE_NAME}
if [[ $selection == quick || $selection == full ]]; then
  awk -v tier="$selection" '$1 == "quick" || $1 == tier { print $2; if (tier == "full" && $3 == "violation") print $2 "-control" }' \
    "$directory/cases.txt" |
    IS_QUIET=1 xargs -P "${JOBS:-2}" -n 1 "$directory/check.sh"
  exit
fi

if ! read -r tier name expected overrides < <(awk -v name="${selection%-control}" '$2 == name' "$directory/cases.txt"); then
  echo "cases.txt has no case named $selection" >&2
  exit 2
fi
declare -A parameters=(
  [NODES]=3 [LEARNERS]=0 [SUSPENDED]=0 [REMOVED]=0 [SUSPENSION]=0 [MEMBERSHIP]=0 [SNAPSHOTS]=0 [LATE_REPORT]=1
  [MAX_TERM]=2 [MAX_ENTRIES]=1 [MAX_CAMPAIGNS]=1 [MAX_DISK_FAULTS]=1 [MAX_RESTARTS]=0 [SPECIFICATION]=recovery
  [RECOVERIES]=1 [IMAGES]=0 [PROMOTIONS]=0 [ENROLLMENTS]=0 [LOST_PINS]=0 [LOSSLESS]=0
)
for override in $overrides; do parameters[${override%=*}]=${override#*=}; done
if [[ $selection != "$name" ]]; then name=$selection expected=safe tier=full parameters[REMOVED]=0; fi
: "${parameters[VOTERS]:=${parameters[NODES]}}"
specification=${parameters[SPECIFICATION]}.pml
definitions=()
for parameter in "${!parameters[@]}"; do definitions+=("-D$parameter=${parameters[$parameter]}"); done

build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cp "$directory"/*.pml "$build_directory"
cd "$build_directory"
spin "${definitions[@]}" -o2 -a "$specification"
if [[ $tier == quick ]]; then optimization=-O0 table_bits=22; else optimization=-O2 table_bits=27; fi
cc -w "$optimization" -DSAFETY -DNOREDUCE -DNOFAIR -DHC4 -o pan pan.c
./pan -n -b -m5000 "-w$table_bits" >output.txt || true
if grep -q "^pan:1: assertion violated" output.txt && ! grep -q "invalid array index" output.txt; then
  actual=violation
elif grep -q "errors: 0" output.txt && ! grep -q "Search not completed" output.txt; then
  actual=safe
else
  actual=incomplete
  cat output.txt
fi
echo "$name: $actual, $(awk '/states, stored/ { printf "%d", $1 }' output.txt) states, $SECONDS s"
if [[ $actual == violation && ($expected == safe || -z ${IS_QUIET:-}) ]]; then
  spin "${definitions[@]}" -t -T -B "$specification" | grep -v "text of failed assertion"
fi
[[ $actual == "$expected" ]] || { echo "$name: expected $expected" >&2; exit 1; }
