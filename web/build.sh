#!/usr/bin/env bash
# Builds the npm package (web/lib, web/wasm) and the page (web/dist/site). Missing tools go into the user's cache.
source "$(dirname "$0")/toolchain.sh"

prepare_node
prepare_rust_build
prepare_clang

run_with_wasm_toolchain cargo build --package tpir-wasm --lib --example lookup_module --example search_module \
  --target "$WASM_TARGET" --profile wasm --target-dir "$CARGO_TARGET_DIR/web" \
  --config "target.$WASM_TARGET.rustflags = ['--remap-path-prefix=${CARGO_HOME:-$HOME/.cargo}=cargo', '--cfg=sha2_backend_soft=\"compact\"']"
rm -rf web/generated web/lib web/wasm web/dist/site
cargo run --package tpir-wasm --example generate_bindings \
  --target-dir "$CARGO_TARGET_DIR/web" --config profile.dev.opt-level=0 -- \
  web/wasm "$CARGO_TARGET_DIR/web/$WASM_TARGET"/wasm/{tpir_wasm,examples/lookup_module,examples/search_module}.wasm

install_node_packages
cd web
cp ../LICENSE .
node_modules/.bin/tsx scripts/build-package.ts
node_modules/.bin/tsx scripts/build-renderer.ts
node_modules/.bin/tsc --project tsconfig.package.json
node_modules/.bin/tsx scripts/build-site.ts
