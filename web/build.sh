#!/usr/bin/env bash
# Builds the npm package (web/lib, web/wasm) and the page (web/dist/site). Missing tools go into the user's cache.
source "$(dirname "$0")/toolchain.sh"

prepare_node
prepare_rust_build

run_with_wasm_toolchain cargo build --package tpir-wasm --target "$WASM_TARGET" --profile wasm \
  --target-dir "$CARGO_TARGET_DIR/web" \
  --config "target.$WASM_TARGET.rustflags = ['--remap-path-prefix=${CARGO_HOME:-$HOME/.cargo}=cargo']"
rm -rf web/lib web/wasm web/dist/site
run_wasm_bindgen --target web --remove-name-section --remove-producers-section --out-dir web/wasm \
  "$CARGO_TARGET_DIR/web/$WASM_TARGET/wasm/tpir_wasm.wasm"

cd web
[[ node_modules/.package-lock.json -nt package-lock.json ]] || npm ci --include=dev
cp ../LICENSE .
node_modules/.bin/tsc --project tsconfig.package.json
node_modules/.bin/tsx scripts/build-site.ts
