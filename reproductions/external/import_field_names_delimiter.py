"""`tpir import --field-names` splits a semicolon- or tab-delimited file at its commas, and exits 0.

Promises: E15 (an ambiguous file is refused, and the error names the deciding option), E16, B9.
Cause: with --field-names, HeaderReader::select_dialect (crates/owner/editor/src/table_file/header.rs) counts the
delimiters of the first data row, and a comma wins a tie. `paracetamol;0,5`, as a spreadsheet with a decimal comma saves
it, becomes the key `paracetamol;0` with the value `5`. Both delimiters give every row two fields, but nothing is refused.

With --control, the file has a header row and --field-names is omitted.
"""

import json

from local_cluster import IS_CONTROL, SetupError, run_main, start_cluster

EXPECTED_VALUES = {"paracetamol": "0,5 g", "ibuprofen": "0,4 g", "levothyroxine": "0,05 mg"}


def check_import():
    lines = ["key;value"] * IS_CONTROL + [f"{key};{value}" for key, value in EXPECTED_VALUES.items()]
    with start_cluster() as cluster:
        path = cluster.root_directory / "doses.csv"
        path.write_text("\r\n".join(lines) + "\r\n")
        result = cluster.run_editor("import", path, "--json", *([] if IS_CONTROL else ["--field-names", "key,value"]))
        if result.returncode == 2 and not IS_CONTROL:
            return False, f"the import refused the file: {result.stderr.strip().splitlines()[-1].strip()}"
        if result.returncode != 0:
            raise SetupError(f"the import exited with {result.returncode}: {result.stderr}")
        lookup_value = cluster.get_value("paracetamol", json.loads(result.stdout)["version"])
        values = {key: record["value"] for key, record in cluster.export_records().items() if key != "seed"}
        message = (
            f"the import exited with 0; the table has {values}; the lookup of 'paracetamol' returns {lookup_value!r}"
        )
        return values != EXPECTED_VALUES, message


run_main(check_import)
