#!/usr/bin/env bash
# Builds web/, checks its format, lints and types, and tests it in Node.js and Chromium against local clusters.
source "$(dirname "$0")/toolchain.sh"

prepare_node
[[ -n ${CHROMIUM:-} ]] || install_missing_commands chromium:chromium

web/build.sh
cargo build

cd web
npm run --silent lint
node --import tsx --test --test-concurrency=1 test/*.test.ts
