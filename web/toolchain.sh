# shellcheck shell=bash
# Sourced by build.sh and test.sh. Finds or installs Node.js, and Rust and clang for WebAssembly.

source "$(dirname "${BASH_SOURCE[0]}")/../scripts/common.sh"

WASM_TARGET=wasm32-unknown-unknown
CONDA_RUST_VERSION=1.96.0
TOOL_DIRECTORY="${XDG_CACHE_HOME:-$HOME/.cache}/tpir"

# Takes an environment name and conda-forge packages. Installs them once, and puts the environment first on PATH.
use_conda_environment() {
  local prefix="$TOOL_DIRECTORY/$1"
  shift
  if [[ ! -e $prefix/.installed ]]; then
    if ! command -v micromamba >/dev/null; then
      echo "error: the browser client needs Node.js 20 or later and Rust's $WASM_TARGET target." >&2
      echo "Install them, or install micromamba so that this script can fetch: $*" >&2
      return 1
    fi
    rm -rf "$prefix"
    micromamba create --quiet --yes --prefix "$prefix" --override-channels --channel conda-forge "$@" >&2
    touch "$prefix/.installed"
  fi
  PATH="$prefix/bin:$PATH"
}

prepare_node() {
  node --eval 'process.exit(parseInt(process.versions.node) >= 20 ? 0 : 1)' 2>/dev/null ||
    use_conda_environment nodejs-22 nodejs=22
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
