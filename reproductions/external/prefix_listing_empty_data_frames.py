"""`tpir import --prefix`, `tpir export --prefix`, and both with a prefixed credential, always fail on a large table.

Promises: E12 (--prefix confines an import or an export), E25, E17, E11; at an eighth of the size in B10. There is no fault.
Cause: send_lines (crates/owner/publisher/src/api/scans.rs) sends one body chunk for each MiB of rows, also if no key in
it matches. hyper writes an empty chunk as an empty DATA frame, and h2 closes a connection with ENHANCE_YOUR_CALM
("too_many_data_frames") after 100 of those. A matrix of over about 100 MiB with few keys under the prefix is enough.

Needs 1.3 GB of temporary disk space. With --control, the table has a third of the records.
"""

from local_cluster import IS_CONTROL, require_success, run_main, run_tpir, start_cluster

RECORD_COUNT = 40_000 if IS_CONTROL else 120_000


def check_prefix_commands():
    with start_cluster("--synthetic", f"{RECORD_COUNT}x1024") as cluster:
        directory = cluster.root_directory
        feed_path, feed_config = directory / "es.csv", directory / "es.toml"
        feed_path.write_text("key,title,value\nes/asma,Asma,Lleve siempre el inhalador.\n")
        require_success(
            run_tpir(
                "editor",
                "add",
                "es",
                "--prefix",
                "es/",
                "--output",
                feed_config,
                "--config",
                cluster.directory / "publisher-0" / "config.toml",
            )
        )
        results = {
            "import with a prefixed credential": run_tpir("import", feed_path, "--config", feed_config),
            "export with a prefixed credential": run_tpir("export", directory / "a.jsonl", "--config", feed_config),
            "import --prefix": cluster.run_editor("import", feed_path, "--prefix", "es/"),
            "export --prefix": cluster.run_editor("export", directory / "b.jsonl", "--prefix", "es/"),
        }
        errors = {name: result.stderr.strip().splitlines()[-1] for name, result in results.items() if result.returncode}
        if not errors:
            return False, f"all {len(results)} commands succeeded with {RECORD_COUNT} records"
        return True, f"{list(errors)} failed with {RECORD_COUNT} records: {next(iter(errors.values()))}"


run_main(check_prefix_commands)
