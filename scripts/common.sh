# shellcheck shell=bash
# Sourced by the other scripts. Changes to the repository root.

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

PATH="$PATH:${CARGO_HOME:-$HOME/.cargo}/bin"
export CARGO_TARGET_DIR="${CARGO_TARGET_DIR:-$PWD/target}"
TOOL_DIRECTORY="${XDG_CACHE_HOME:-$HOME/.cache}/tpir"

# Takes the names of Debian packages.
install_packages() {
  local command_prefix=(env DEBIAN_FRONTEND=noninteractive)
  if ! command -v apt-get >/dev/null; then
    echo "error: install these packages first: $*" >&2
    return 1
  fi
  echo "Installing $* with apt-get." >&2
  [[ $EUID -eq 0 ]] || command_prefix=(sudo "${command_prefix[@]}")
  "${command_prefix[@]}" apt-get update -qq
  "${command_prefix[@]}" apt-get install -qq --yes --no-install-recommends "$@"
}

# Takes COMMAND:PACKAGE pairs, and installs the Debian package of each command that is not on PATH.
install_missing_commands() {
  local pair packages=()
  for pair in "$@"; do
    command -v "${pair%:*}" >/dev/null || packages+=("${pair#*:}")
  done
  [[ ${#packages[@]} -eq 0 ]] || install_packages "${packages[@]}"
}

# Takes an environment name and conda-forge packages. Installs them once, and puts the environment first on PATH.
use_conda_environment() {
  local prefix="$TOOL_DIRECTORY/$1"
  shift
  if [[ ! -e $prefix/.installed ]]; then
    if ! command -v micromamba >/dev/null; then
      echo "error: install these tools, or install micromamba so that this script can fetch them: $*" >&2
      return 1
    fi
    rm -rf "$prefix"
    micromamba create --quiet --yes --prefix "$prefix" --override-channels --channel conda-forge "$@" >&2
    touch "$prefix/.installed"
  fi
  PATH="$prefix/bin:$PATH"
}

prepare_rust_build() {
  if ! command -v cargo >/dev/null; then
    echo "error: tpir needs Rust 1.95 or later; see https://rustup.rs" >&2
    return 1
  fi
  install_missing_commands cc:build-essential
}

# Builds the libraries and binaries with the dependency features of `cargo test --workspace`, so that all share one build.
build_test_targets() {
  cargo build --workspace --lib --bins --tests --examples
}

# Builds the release at the given commit, and prints the path of its executable.
build_release() {
  local source_directory="$CARGO_TARGET_DIR/release-$1"
  mkdir -p "$source_directory" &&
    git archive "$1" | tar -x -C "$source_directory" &&
    (cd "$source_directory" && CARGO_TARGET_DIR=target cargo build --release -p tpir) &&
    echo "$source_directory/target/release/tpir"
}
