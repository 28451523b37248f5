"""Builds a Rust program against the checkout's tpir-client, with the dev profile."""

import json
import os
import shutil
import subprocess
from pathlib import Path

MANIFEST_TEMPLATE = """
[package]
name = "{name}"
edition = "2024"

[dependencies]
libc = "0.2"
tokio = {{ version = "1", features = ["macros", "rt-multi-thread", "time"] }}
tpir-client = {{ path = {client_path} }}

[profile.dev]
debug = false

[workspace]
"""


def build_rust_program(name: str, source: str, build_directory: Path) -> Path:
    """Returns the path of the executable. CARGO_TARGET_DIR keeps the dependencies between runs."""
    checkout = Path(os.environ["TPIR_CHECKOUT"]).resolve()
    (build_directory / "src").mkdir(parents=True)
    (build_directory / "src/main.rs").write_text(source)
    client_path = json.dumps(str(checkout / "crates/client/client"))
    (build_directory / "Cargo.toml").write_text(MANIFEST_TEMPLATE.format(name=name, client_path=client_path))
    shutil.copy(checkout / "Cargo.lock", build_directory)
    target_directory = Path(os.environ.get("CARGO_TARGET_DIR", build_directory / "target")).resolve()
    command = ["cargo", "build", "--quiet", "--offline", "--target-dir", str(target_directory)]
    subprocess.run(command, cwd=build_directory, check=True, timeout=1200)
    return target_directory / "debug" / name
