#!/usr/bin/env bash
# Builds web/, checks its format, lints and types, and tests it in Node.js, Chromium and Firefox against local clusters.
# Usage: web/test.sh [prepare | run [FILE...]]. `prepare` stops before the tests. `run` only runs them, with the binary
# in TPIR. Each FILE is relative to web/, and the default is every test file.
source "$(dirname "$0")/toolchain.sh"

prepare_node
[[ -n ${CHROMIUM:-} ]] || install_missing_commands chromium:chromium
[[ -n ${FIREFOX:-} ]] || command -v firefox >/dev/null || install_missing_commands firefox-esr:firefox-esr
install_missing_commands openssl:openssl ps:procps
[[ $OSTYPE != linux* || -n $(find /usr/share/fonts -name DejaVuSans.ttf) ]] || install_packages fonts-dejavu-core

mode=${1:-all}
if [[ $mode != run ]]; then
  web/build.sh
  npm run --prefix web --silent lint
fi
[[ $mode != prepare ]] || exit 0
[[ $mode == run ]] || cargo build

cd web
[[ $# -gt 1 ]] || set -- "$mode" test/*.test.ts
exec node --import tsx scripts/run-tests.ts "${@:2}"
