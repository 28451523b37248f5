"""F287, E15 and E16: valid CSV files with a recognised header, which release 0.3.0 imports, are refused.

The first has the form of three MedQuAD documents. Without its quoting, its lines do not have the header's width, so
`--quoting none`, which the error offers, is refused too: the file has one reading.

--control passes the options that the errors name.
"""

import csv

from local_cluster import IS_CONTROL, Cluster, run_scenario

SYNDROME_TEXT = (
    "48,XXYY syndrome is a chromosomal condition that causes medical and behavioral problems in males.\n\n"
    "48,XXYY syndrome is estimated to affect 1 in 18,000 to 50,000 males.\n\n"
    "48,XXYY syndrome is related to the X and Y chromosomes. Females have 46,XX, and males 46,XY.\n\n"
    "This condition is not inherited."
)
DOSE_TEXT = "Dose\nAdults: at most 4,000 mg a day\nChildren: at most 2,000 mg a day\nAsk a doctor."
FILES = {
    "syndrome": ([["id", "title", "text"], ["1079", "48,XXYY syndrome", SYNDROME_TEXT]], ["--quoting", "standard"]),
    "dose": ([["key", "value"], ["paracetamol", DOSE_TEXT]], ["--quoting", "standard"]),
}


def import_valid_files() -> tuple[bool, str]:
    refused_names = []
    with Cluster([{"key": "news", "value": "week 1"}]) as cluster:
        for name, (rows, options) in FILES.items():
            path = cluster.create_file_path("csv")
            with open(path, "w", newline="") as file:
                csv.writer(file).writerows(rows)
            other_reading = cluster.run_as_editor("admin", "import", path, "--quoting=none", "--dry-run", check=False)
            result = cluster.run_as_editor("admin", "import", path, *(options if IS_CONTROL else []), check=False)
            if result.returncode != 0 and other_reading.returncode != 0:
                refused_names.append(name)
    return bool(refused_names), f"refused files that have only one reading: {refused_names}"


run_scenario(import_valid_files)
