"""Writes TOML files, which the standard library can only read."""

import json
from pathlib import Path
from typing import Any


def format_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return json.dumps(value)


def write_toml(path: Path, document: dict[str, Any]) -> None:
    path.write_text("".join(f"{key} = {format_value(value)}\n" for key, value in document.items()))


def merge_tables(base: dict[str, Any], changes: dict[str, Any]) -> dict[str, Any]:
    merged = dict(base)
    for key, value in changes.items():
        merged[key] = merge_tables(base.get(key, {}), value) if isinstance(value, dict) else value
    return merged
