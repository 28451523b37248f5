"""E15, B2: `tpir import` exits 0 and stores other records than the file has. These are further cases of F6 and K1.

1. With --field-names, a quote at the start of a cell in the first row makes that row malformed for the right
   delimiter. Only the comma then fits, and "0,5 g" is split.
2. Two stray quotes merge four rows if one row between them has a space after its delimiter.
3. The same in a TSV file with a quoted header, although no prose has a tab before a space.

--control leaves out the quotes of the first file, and that space in the others. Each file is then refused.
"""

from local_cluster import IS_CONTROL, Cluster, run_scenario

QUOTE, SPACE = ("", "") if IS_CONTROL else ('"', " ")
# The extension, the content, the options and the keys of each file.
CASES = [
    (
        "csv",
        f"aspirin;{QUOTE}Forte{QUOTE} 0,5 g\nibuprofen;0,4 g\nparacetamol;1,5 g\n",
        ["--field-names", "key,value"],
        {"aspirin", "ibuprofen", "paracetamol"},
    ),
    (
        "csv",
        f'key,value\ngauze,"Sterile\nsaline,rinse once\niodine,{SPACE}apply twice\ntape,width 2"\n',
        [],
        {"gauze", "saline", "iodine", "tape"},
    ),
    ("tsv", f'"key"\t"value"\npad\t"Sterile\ngel\t{SPACE}apply twice\nstrip\twidth 2"\n', [], {"pad", "gel", "strip"}),
]


def import_files() -> tuple[bool, str]:
    failures = []
    with Cluster([{"key": "seed", "value": "seed"}]) as cluster:
        for extension, content, options, expected_keys in CASES:
            path = cluster.create_file_path(extension)
            with open(path, "w") as file:
                file.write(content)
            previous_keys = set(cluster.export_records()[1])
            result = cluster.run_as_editor("admin", "import", path, *options, check=False)
            added_keys = set(cluster.export_records()[1]) - previous_keys
            if result.returncode == 0 and added_keys != expected_keys:
                failures.append(f"added {sorted(added_keys)}, expected {sorted(expected_keys)}")
    return bool(failures), "; ".join(failures) or "each file was refused or read correctly"


run_scenario(import_files)
