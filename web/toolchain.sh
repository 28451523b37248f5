# shellcheck shell=bash
# Sourced by build.sh and test.sh. Finds or installs Node.js, and Rust and clang for WebAssembly.

source "$(dirname "${BASH_SOURCE[0]}")/../scripts/common.sh"

WASM_TARGET=wasm32-unknown-unknown
CONDA_RUST_VERSION=1.96.0

prepare_node() {
  node --eval 'process.exit(parseInt(process.versions.node) >= 20 ? 0 : 1)' 2>/dev/null ||
    use_conda_environment nodejs-22 nodejs=22
}

install_node_packages() {
  [[ web/node_modules/.package-lock.json -nt web/package-lock.json ]] || npm ci --prefix web --include=dev
}

# Zstandard is written in C, and gcc cannot compile to WebAssembly.
prepare_clang() {
  install_missing_commands clang:clang llvm-ar:llvm
  if [[ $(clang --print-targets) != *wasm32* ]]; then
    echo "error: $(command -v clang) has no wasm32 target; put LLVM's clang first on PATH." >&2
    return 1
  fi
}

run_with_wasm_toolchain() (
  [[ -d $(rustc --print target-libdir --target "$WASM_TARGET") ]] ||
    rustup target add "$WASM_TARGET" 2>/dev/null ||
    use_conda_environment "rust-$CONDA_RUST_VERSION" {rust,"rust-std-$WASM_TARGET"}"=$CONDA_RUST_VERSION"
  # Flags for the host, such as target-cpu=native, do not apply to WebAssembly.
  unset RUSTFLAGS CFLAGS
  export CC_wasm32_unknown_unknown=clang AR_wasm32_unknown_unknown=llvm-ar
  "$@"
)
