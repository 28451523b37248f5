#!/usr/bin/env bash
# Times an import of new titled text records into a local cluster, until they are searchable.
# Usage: measure.sh TPIR CORPUS RECORD_COUNT NEW_RECORD_COUNT
set -euo pipefail

tpir=$1 directory=$(mktemp --directory --tmpdir=/dev/shm)
trap '"$tpir" cluster down --dir "$directory/cluster"; rm -r "$directory"' EXIT

PYTHONPATH=$(dirname "$0")/../../scripts/multi-host python3 -B - "$directory" "${@:2}" <<'PYTHON'
import sys
from pathlib import Path
from types import SimpleNamespace

from text_table import write_records

directory, corpus, record_count, new_count = Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4])
size = SimpleNamespace(record_bytes=4096)
write_records(directory / "table.jsonl", corpus, size, range(record_count), 0, True)
write_records(directory / "new.jsonl", corpus, size, range(record_count, record_count + new_count), 1, True)
PYTHON
"$tpir" cluster up --dir "$directory/cluster" --detach --import "$directory/table.jsonl" --timeout 600 2>/dev/null
# The leader allows a relayout only once every mirror has replied.
sleep 5
declare -i start_seconds=$SECONDS
"$tpir" import "$directory/new.jsonl" --config "$directory/cluster/editor.toml" --value-format text --json
echo "import took $((SECONDS - start_seconds)) s"
