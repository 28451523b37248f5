#!/usr/bin/env bash
# Builds the page once without each of its optimisations, into a directory each for TPIR_WEB_ASSETS of `npm run measure`.
# Usage: build-variants.sh OUTPUT_DIRECTORY, after web/build.sh. See journal/phone-latency.md.
set -euo pipefail
output_directory=$(realpath "$1")
cd "$(dirname "$0")/../../web"

# Applies the sed script $3 to the file $2 during the build of the variant $1.
build_variant() {
  cp "$2" "$output_directory/original"
  sed -i "$3" "$2"
  if cmp --silent "$2" "$output_directory/original"; then
    echo "error: the variant $1 does not change $2" >&2
    return 1
  fi
  node_modules/.bin/tsx scripts/build-site.ts || true
  mv "$output_directory/original" "$2"
  mv dist/site "$output_directory/$1"
}

mv dist/site "$output_directory/all"
build_variant gzip scripts/build-site.ts '/\.br`/d'
build_variant unhashed scripts/build-site.ts 's/NAME_HASH_LENGTH = 16/NAME_HASH_LENGTH = 8/'
build_variant whole-module scripts/build-site.ts 's|wasm/lookup_module|wasm/tpir_wasm|'
build_variant no-parts page/prefetch.ts 's/_PART_COUNT = [24]/_PART_COUNT = 0/'
build_variant no-view page/startup.ts '/prefetchedView/d'
build_variant two-connections src/workers/fetch-transport.ts 's/body, "same-origin"/body, "omit"/'
build_variant five-masks page/startup.ts '/sendsMasksEarly/d'
build_variant fixed-deadlines src/workers/device-allowance.ts 's/STEP_MS = 20/STEP_MS = 100/'
cp -r "$output_directory/all" dist/site
