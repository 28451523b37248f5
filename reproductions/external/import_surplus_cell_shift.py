"""`tpir import` exits 0 after shifting the cells of a CSV row that has more fields than the header.

Promises: E11 (the whole file is validated first), E15 (an ambiguous file is refused), B9 (no wrong bytes).
Cause: DelimitedDecoder::decode_row (crates/owner/editor/src/table_file/delimited.rs) accepts surplus cells if they are
empty. If the row's last column is empty, an unquoted delimiter moves that empty cell past the header's width, so every
cell after the delimiter is read as the next column. Every other row of the file has exactly the header's width.

With --control, the two cells that contain a comma are quoted.
"""

import json

from local_cluster import IS_CONTROL, SetupError, run_main, start_cluster

EXPECTED_VALUES = {"paracetamol": "Take at most 4,000 mg a day.", "diabetes-2": "Check your blood sugar."}


def check_import():
    quote = '"' if IS_CONTROL else ""
    lines = [
        "key,title,value,keywords",
        "asthma,Asthma,Keep your inhaler with you.,lungs",
        f"paracetamol,Paracetamol,{quote}Take at most 4,000 mg a day.{quote},",
        "flu,Influenza,Rest and drink fluids.,",
        f"diabetes-2,{quote}Diabetes, type 2{quote},Check your blood sugar.,",
    ]
    with start_cluster() as cluster:
        path = cluster.root_directory / "guides.csv"
        path.write_text("\n".join(lines) + "\n")
        result = cluster.run_editor("import", path, "--json")
        if result.returncode == 2 and not IS_CONTROL:
            return False, f"the import refused the file: {result.stderr.strip().splitlines()[-1].strip()}"
        if result.returncode != 0:
            raise SetupError(f"the import exited with {result.returncode}: {result.stderr}")
        version = json.loads(result.stdout)["version"]
        values = {key: cluster.get_value(key, version) for key in EXPECTED_VALUES}
        return values != EXPECTED_VALUES, f"the import exited with 0, and lookups return {values}"


run_main(check_import)
