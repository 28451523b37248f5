#!/usr/bin/env bash
# Writes the library, a Python wheel, and the Kotlin and Swift sources to bindings/dist.
# Usage: bindings/build.sh [LIBRARY]. Without LIBRARY, it first builds an optimised one for this host.
library=${1:+$(realpath "$1")}
source "$(dirname "$0")/toolchain.sh"

prepare_rust_build
prepare_python

if [[ -z $library ]]; then
  cargo build --package tpir-bindings --profile bindings
  library="$CARGO_TARGET_DIR/bindings/libtpir_bindings.$([[ $OSTYPE == darwin* ]] && echo dylib || echo so)"
fi

output_directory=$PWD/bindings/dist
rm -rf "$output_directory"
for language in kotlin swift python; do
  uniffi-bindgen generate --no-format --metadata-no-deps --language "$language" \
    --out-dir "$output_directory/$language" "$library"
done
cp "$library" "$output_directory"

TPIR_VERSION=$(cargo pkgid --package tpir-bindings)
export TPIR_VERSION=${TPIR_VERSION##*@}
cp -R bindings/python/* LICENSE "$output_directory/python"
cd "$output_directory/python"
mv tpir.py tpir/_generated.py
cp "$library" tpir
hatchling build --target wheel --directory "$output_directory" >/dev/null
wheel tags --remove --platform-tag "$(python -c 'import sysconfig; print(sysconfig.get_platform())' | tr .- _)" \
  "$output_directory"/*.whl
rm -r "$output_directory/python"
