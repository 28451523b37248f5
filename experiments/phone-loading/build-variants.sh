#!/usr/bin/env bash
# Builds the page once without each of its optimisations, into a directory each for TPIR_WEB_ASSETS of `npm run measure`.
# Usage: build-variants.sh OUTPUT_DIRECTORY, after web/build.sh. See journal/phone-latency.md.
set -euo pipefail
output_directory=$(realpath "$1")
cd "$(dirname "$0")/../../web"

# Applies the sed script $2 to the files $3... during the build of the variant $1. They must have no uncommitted change.
build_variant() {
  git diff --exit-code --stat -- "${@:3}"
  sed -i "$2" "${@:3}"
  if git diff --quiet -- "${@:3}"; then
    echo "error: the variant $1 does not change ${*:3}" >&2
    return 1
  fi
  node_modules/.bin/tsx scripts/build-site.ts || true
  git restore -- "${@:3}"
  mv dist/site "$output_directory/$1"
}

mv dist/site "$output_directory/all"
build_variant gzip '/\.br`/d' scripts/build-site.ts
build_variant unhashed 's/NAME_HASH_LENGTH = 16/NAME_HASH_LENGTH = 8/' scripts/build-site.ts
build_variant no-parts 's/_PART_COUNT = [24]/_PART_COUNT = 0/' page/prefetch.ts
build_variant no-view '/prefetchedView/d' page/startup.ts
build_variant two-connections 's/CREDENTIALS = "same-origin"/CREDENTIALS = "omit"/' src/workers/fetch-transport.ts
build_variant five-masks '/sendsMasksEarly/d' page/startup.ts
build_variant fixed-deadlines 's/STEP_MS = 20/STEP_MS = 100/' src/workers/device-allowance.ts
build_variant no-deferral 's/if (!relayUrl) warmCache/warmCache/' page/prefetch.ts
build_variant no-packing 's/\(un\)\?packModule(/(/' page/prefetch.ts scripts/build-site.ts
build_variant no-stream 's/"https:"/"none:"/' src/workers/browser-main.ts
build_variant no-parts-header '/requestParts(readPageParts/d' page/prefetch.ts
build_variant no-preload 's/rel="preload" //' page/index.html
build_variant no-spare-workers '/options.module) spawnSpare/d' src/browser.ts
cp -r "$output_directory/all" dist/site
