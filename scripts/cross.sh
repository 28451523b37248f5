# shellcheck shell=bash
# Sourced by package and test-aarch64. Finds or installs the toolchain for 64-bit ARM Linux.

source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

readonly AARCH64_TARGET=aarch64-unknown-linux-gnu

prepare_aarch64_build() {
  prepare_rust_build
  # The compiler's package only recommends the C library.
  install_missing_commands aarch64-linux-gnu-gcc:{gcc-aarch64-linux-gnu,libc6-dev-arm64-cross}
  [[ -d $(rustc --print target-libdir --target "$AARCH64_TARGET") ]] || rustup target add "$AARCH64_TARGET"
  export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc
}
