#!/usr/bin/env bash
# Checks the format, lints and types of reproductions/ and the table of bugs, and runs CI's scripts and checkers.
# Usage: reproductions/test.sh [lint | run]. `run` needs the binary in TPIR.
source "$(dirname "$0")/../bindings/toolchain.sh"
source web/toolchain.sh

prepare_python
prepare_node
export PYTHONDONTWRITEBYTECODE=1

lint_sources() (
  install_node_packages
  cd reproductions
  ruff format --no-cache --check
  ruff check --no-cache
  mypy --cache-dir "$CARGO_TARGET_DIR/mypy" --strict bug_table.py run.py fixture
  mypy --cache-dir "$CARGO_TARGET_DIR/mypy" ./*/*.py
  ../web/node_modules/.bin/biome check --error-on-warnings
  ../web/node_modules/.bin/tsc
  python -m unittest --quiet test_runner
  python bug_table.py check
)

mode=${1:-all}
[[ $mode == run ]] || lint_sources
[[ $mode != lint ]] || exit 0
if [[ $mode != run ]]; then
  cargo build
  export TPIR=$CARGO_TARGET_DIR/debug/tpir
fi
install_missing_commands ip:iproute2 nft:nftables
python reproductions/run.py --ci --cores-per-job 2
