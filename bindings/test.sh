#!/usr/bin/env bash
# Builds the bindings, lints and type-checks their tests, and runs those against a local cluster.
# Python runs from the built wheel, and Kotlin on the JVM. The Swift source is generated but not compiled.
# Usage: bindings/test.sh [prepare]. `prepare` only installs the tools.
source "$(dirname "$0")/toolchain.sh"

prepare_rust_build
prepare_python
prepare_kotlin
install_missing_commands jq:jq
[[ ${1:-} != prepare ]] || exit 0

build_test_targets
bindings/build.sh "$CARGO_TARGET_DIR/debug/libtpir_bindings.so"

export TPIR="$CARGO_TARGET_DIR/debug/tpir"
TEST_DIRECTORY=$(mktemp --directory)
export TEST_DIRECTORY
cluster_directory="$TEST_DIRECTORY/cluster"
trap '"$TPIR" cluster down --dir "$cluster_directory" &>/dev/null || true; rm -rf "$TEST_DIRECTORY"' EXIT

cd bindings
pip install --quiet --disable-pip-version-check --no-index --target "$TEST_DIRECTORY/packages" dist/*.whl
export PYTHONPATH="$TEST_DIRECTORY/packages"
ruff format --no-cache --check python tests
ruff check --no-cache python tests
mypy --strict --cache-dir /dev/null --follow-imports silent tests "$PYTHONPATH"/tpir/{__init__,_copying}.py
ktlint 'tests/*.kt'
kotlinc -J-XX:TieredStopAtLevel=1 -classpath "$KOTLIN_CLASSPATH" -d "$TEST_DIRECTORY/classes" dist/kotlin tests/*.kt

"$TPIR" cluster up --dir "$cluster_directory" --import tests/table.jsonl --detach >/dev/null

# The owner replaces two operators, which a client with the first configuration does not follow.
export OUTDATED_CONFIG_FILE="$cluster_directory/client.toml" CONFIG_FILE="$cluster_directory/keys/owner/client.toml"
for id in 6 7; do
  # The new operator's CA differs, so the servers at these addresses no longer authenticate.
  mapfile -t addresses < <("$TPIR" cluster status --dir "$cluster_directory" --json | jq --raw-output --argjson id "$id" \
    '("mirror", "scan") as $role | first(.processes[] | select(.operator == $id and .role == $role)).address')
  "$TPIR" operator init --keys "$TEST_DIRECTORY/operator-$id" --id "$id" --name "New operator $id" \
    --mirror "${addresses[0]}" --endpoint "${addresses[1]}" >/dev/null
  "$TPIR" owner update --keys "$cluster_directory/keys/owner" "$TEST_DIRECTORY/operator-$id/descriptor.toml" >/dev/null
done
"$TPIR" owner publish --keys "$cluster_directory/keys/owner" >/dev/null

timeout 120 python -m unittest discover --start-directory tests
timeout 120 java -classpath "$KOTLIN_CLASSPATH:$TEST_DIRECTORY/classes" -Djna.library.path=dist ClientTestKt
