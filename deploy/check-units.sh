#!/usr/bin/env bash
# Verifies the systemd units and bounds their exposure score. Needs systemd-analyze and bin/tuvalo.
set -euo pipefail
cd "$(dirname "$0")/.."

unit_directory=$(mktemp -d)
trap 'rm -rf "$unit_directory"' EXIT
cp -r deploy/systemd/. "$unit_directory"
# systemd-analyze requires the program of ExecStart to exist.
sed -i "s|/usr/local/bin/tuvalo|$PWD/bin/tuvalo|" "$unit_directory"/*.service

for role in registry keyper gateway opener; do
  unit=$unit_directory/tuvalo-$role@example.service
  # An unknown key is only a warning, so any output is a failure.
  if ! warnings=$(systemd-analyze verify "$unit" 2>&1) || [[ -n $warnings ]]; then
    echo "$warnings" >&2
    exit 1
  fi
  systemd-analyze security --offline=true --threshold=20 "$unit" | tail -n 1
done
