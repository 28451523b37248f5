# shellcheck shell=bash
# Sourced by the other scripts. Changes to the repository root.

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

PATH="$PATH:${CARGO_HOME:-$HOME/.cargo}/bin"
export CARGO_TARGET_DIR="${CARGO_TARGET_DIR:-$PWD/target}"

# Takes COMMAND:PACKAGE pairs, and installs the Debian package of each command that is not on PATH.
install_missing_commands() {
  local pair packages=() command_prefix=(env DEBIAN_FRONTEND=noninteractive)
  for pair in "$@"; do
    command -v "${pair%:*}" >/dev/null || packages+=("${pair#*:}")
  done
  [[ ${#packages[@]} -gt 0 ]] || return 0
  if ! command -v apt-get >/dev/null; then
    echo "error: install these packages first: ${packages[*]}" >&2
    return 1
  fi
  echo "Installing ${packages[*]} with apt-get." >&2
  [[ $EUID -eq 0 ]] || command_prefix=(sudo "${command_prefix[@]}")
  "${command_prefix[@]}" apt-get update -qq
  "${command_prefix[@]}" apt-get install -qq --yes --no-install-recommends "${packages[@]}"
}

prepare_rust_build() {
  if ! command -v cargo >/dev/null; then
    echo "error: tpir needs Rust 1.95 or later; see https://rustup.rs" >&2
    return 1
  fi
  install_missing_commands cc:build-essential
}
