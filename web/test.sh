#!/usr/bin/env bash
# Builds web/, checks its format, lints and types, and tests it in Node.js, Chromium and Firefox against local clusters.
source "$(dirname "$0")/toolchain.sh"

prepare_node
[[ -n ${CHROMIUM:-} ]] || install_missing_commands chromium:chromium
[[ -n ${FIREFOX:-} ]] || command -v firefox >/dev/null || install_missing_commands firefox-esr:firefox-esr
install_missing_commands openssl:openssl

web/build.sh
cargo build

cd web
npm run --silent lint
node --import tsx --test --test-concurrency=3 test/*.test.ts
