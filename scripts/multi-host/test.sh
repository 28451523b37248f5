#!/usr/bin/env bash
# Checks the format, lints and types of scripts/multi-host, and runs its unit tests.
source "$(dirname "$0")/../common.sh"
source bindings/toolchain.sh

prepare_python
export PYTHONDONTWRITEBYTECODE=1
cd scripts/multi-host
ruff format --no-cache --check
ruff check --no-cache
MYPYPATH=../../reproductions/scale mypy --cache-dir "$CARGO_TARGET_DIR/mypy-multi-host" --strict --exclude '^test_' .
python -m unittest --quiet test_verdicts
