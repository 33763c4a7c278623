#!/usr/bin/env bash
# Usage: scripts/collect-licenses.sh OUTPUT_FILE, from the repository's root.
# Writes the licences of all third-party code in the executable, for every released platform. It fails if a module has no
# licence file, or if NOTICE does not name the version of a library that is embedded as WebAssembly.
set -euo pipefail
output_file=${1:?usage: $0 OUTPUT_FILE}

# print_licenses NAME DIRECTORY [FIND_OPTION...]
print_licenses() {
  local paths path
  paths=$(cd "$2" && find . "${@:3}" -type f \( -iname '*licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' -o -name PATENTS \
    -o -ipath '*licenses/*' \) ! -name '*.go' ! -name '*.sh' ! -path '*/testdata/*' ! -path '*/.*' | LC_ALL=C sort)
  [[ -n $paths ]] || { echo "$1 has no licence file in $2" >&2; exit 1; }
  while read -r path; do
    printf '\n======== %s: %s\n\n' "$1" "${path#./}"
    cat "$2/$path"
  done <<< "$paths"
}

modules=$(for system in linux darwin windows; do
  CGO_ENABLED=0 GOOS=$system go list -deps \
    -f '{{with .Module}}{{if not (or .Main .Replace)}}{{.Path}}@{{.Version}} {{.Dir}}{{end}}{{end}}' ./cmd/sketchmix || exit
done | LC_ALL=C sort -u)

mkdir -p "$(dirname "$output_file")"
{
  print_licenses Go "$(go env GOROOT)" -maxdepth 1
  while read -r module directory; do
    print_licenses "$module" "$directory"
    [[ $module == github.com/gen2brain/* ]] || continue
    for version in $(sed -n 's/^LIB[A-Z0-9_]*_VERSION = v//p' "$directory"/lib/Makefile*); do
      grep -qF " $version" NOTICE || { echo "NOTICE does not name version $version of a library in $module" >&2; exit 1; }
    done
  done <<< "$modules"
} > "$output_file"
