#!/bin/sh
# Creates the services' users. It enables no service, because each needs its home first.
set -e
if command -v systemd-sysusers > /dev/null; then systemd-sysusers sketchmix.conf; fi
if [ -d /run/systemd/system ]; then systemctl daemon-reload; fi
