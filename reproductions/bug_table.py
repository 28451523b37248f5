#!/usr/bin/env python3
"""Validates and updates bugs.toml, and generates the README's known issues and docs/known-issues.md from it."""

import argparse
import json
import re
import sys
import tomllib
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

ROOT = Path(__file__).resolve().parent
TABLE_PATH = ROOT / "bugs.toml"
KNOWN_ISSUES_PATH = ROOT.parent / "docs/known-issues.md"
README_PATH = ROOT.parent / "README.md"
README_SECTION_PATTERN = re.compile(r"^## Known issues\n.*?(?=^## )", re.MULTILINE | re.DOTALL)
STATES = ("open", "unfixable", "fixed")
# The values of `harm`, worst first, with their headings in the known issues.
HARM_HEADINGS = {
    "leak": "Leaks",
    "loss": "Lost edits or history",
    "wrong-answer": "Wrong, stale or misleading answers",
    "security": "Security holes",
    "outage": "Lookups or edits stop",
    "delay": "Delays and passing refusals",
    "inconvenience": "Inconveniences",
}
KNOWN_ISSUES_INTRODUCTION = """\
# Limits without a fix

No fix exists for these within the other [promises](threat-model.md#promises). The most harmful kind comes first. The README
lists the [open bugs](../README.md#known-issues), and the [table of bugs](../reproductions/) names the tests of both.

<!-- reproductions/bug_table.py generates this page from reproductions/bugs.toml. -->
"""
README_INTRODUCTION = """\
## Known issues

The most harmful kind comes first. The [table of bugs](reproductions/) names the test that shows each one.

<!-- reproductions/bug_table.py generates this section from reproductions/bugs.toml. -->
"""
# These directories belong to no single bug.
SHARED_DIRECTORIES = ("checkers", "fixture")


@dataclass(frozen=True)
class Bug:
    """One entry of bugs.toml. README.md in this directory describes the fields."""

    id: str
    state: str
    summary: str
    harm: str = ""
    scripts: list[str] = field(default_factory=list)
    fixed_scripts: list[str] = field(default_factory=list)
    attempts: int = 1
    ci: bool = False
    test: str = ""
    covered_by: list[str] = field(default_factory=list)
    untested: str = ""
    untestable: str = ""

    @property
    def is_fixed(self) -> bool:
        return self.state == "fixed"


def parse_bugs(text: str) -> list[Bug]:
    return [Bug(id=bug_id, **fields) for bug_id, fields in tomllib.loads(text).items()]


def load_bugs() -> list[Bug]:
    return parse_bugs(TABLE_PATH.read_text())


def has_test(test: str, allows_ignored: bool = False) -> bool:
    """Returns whether `test`, of the form `PATH::NAME`, names a test that the file defines.

    CI skips a Rust test with `#[ignore]`, so one counts only with `allows_ignored`, or if scripts/test runs it.
    In a file of `promtool` tests, the name is that of an alert.
    """
    relative_path, _, name = test.partition("::")
    path = ROOT.parent / relative_path
    if not name or not path.is_file():
        return False
    source, name = path.read_text(), re.escape(name)
    if path.suffix == ".rs":
        match = re.search(rf"((?:^\s*#\[.*\n)+)\s*(?:async )?fn {name}\(", source, re.MULTILINE)
        attributes = match[1] if match else ""
        is_skipped = "#[ignore" in attributes and "scripts/test runs it" not in attributes
        return "test" in attributes and (allows_ignored or not is_skipped)
    if path.suffix == ".yml":
        return re.search(rf"\balertname: {name}\b", source) is not None
    pattern = rf"\b(?:it|test)\(\s*([\"'`]){name}\1" if path.suffix == ".ts" else rf"\b(?:def|fun) {name}\("
    return re.search(pattern, source) is not None


def list_entry_errors(bug: Bug) -> list[str]:
    paths = [script.split()[0] for script in bug.scripts + bug.fixed_scripts]
    errors = [f"script {path} does not exist" for path in paths if not (ROOT / path).is_file()]
    if bug.state not in STATES:
        errors.append(f"state is {bug.state!r}; expected one of {STATES}")
    if bug.attempts < 1:
        errors.append(f"attempts is {bug.attempts}; expected at least 1")
    if bug.ci and (not bug.scripts or bug.attempts > 1):
        errors.append("`ci` requires `scripts` and one attempt")
    if not bug.is_fixed and not (bug.scripts or bug.test or bug.untestable):
        errors.append("a bug that is not fixed requires `scripts`, `test` or `untestable`")
    if bug.is_fixed and not (bug.scripts or bug.covered_by or bug.untested):
        errors.append("a fixed bug requires `covered_by`, `scripts` or `untested`")
    if bug.harm not in HARM_HEADINGS and (bug.harm or not bug.is_fixed):
        errors.append(f"harm is {bug.harm!r}; expected one of {tuple(HARM_HEADINGS)}")
    if bug.test and not has_test(bug.test, allows_ignored=True):
        errors.append(f"test {bug.test} does not exist")
    errors += [f"test {test} does not exist or is ignored" for test in bug.covered_by if not has_test(test)]
    return [f"{bug.id}: {error}" for error in errors]


def list_unlisted_scripts(bugs: list[Bug]) -> list[str]:
    """Returns the files that are neither in an entry nor imported by a file of their directory."""
    listed_paths = {script.split()[0] for bug in bugs for script in bug.scripts + bug.fixed_scripts}
    sources = {path: path.read_text() for path in sorted(ROOT.glob("*/*.py"))}

    def is_imported(path: Path) -> bool:
        pattern = re.compile(rf"(from|import) {path.stem}\b")
        return any(pattern.search(source) for other, source in sources.items() if other.parent == path.parent)

    scripts = (path for path in sources if path.parent.name not in SHARED_DIRECTORIES and not is_imported(path))
    relative_paths = (str(path.relative_to(ROOT)) for path in scripts)
    return [path for path in relative_paths if path not in listed_paths]


def render_bug_list(bugs: list[Bug], state: str, heading_marker: str) -> str:
    """Returns the bugs in `state`, under one heading for each harm that has any."""
    sections = []
    for harm, heading in HARM_HEADINGS.items():
        if items := [f"- {bug.summary} ({bug.id})\n" for bug in bugs if (bug.state, bug.harm) == (state, harm)]:
            sections.append(f"\n{heading_marker} {heading}\n\n{''.join(items)}")
    return "".join(sections)


def render_documents(bugs: list[Bug]) -> dict[Path, str]:
    """Returns the expected text of each file that is generated from `bugs`, wholly or in part."""
    readme_section = f"{README_INTRODUCTION}{render_bug_list(bugs, 'open', '###')}\n"
    readme, match_count = README_SECTION_PATTERN.subn(lambda _: readme_section, README_PATH.read_text())
    if match_count != 1:
        raise ValueError(f"{README_PATH} has {match_count} sections named 'Known issues'; expected 1")
    limits = KNOWN_ISSUES_INTRODUCTION + render_bug_list(bugs, "unfixable", "##")
    return {README_PATH: readme, KNOWN_ISSUES_PATH: limits}


def list_errors(bugs: list[Bug]) -> list[str]:
    errors = [error for bug in bugs for error in list_entry_errors(bug)]
    errors += [f"{path} is in no entry of bugs.toml" for path in list_unlisted_scripts(bugs)]
    for path, text in render_documents(bugs).items():
        if text != path.read_text():
            errors.append(f"{path.name} differs from bugs.toml; run `reproductions/bug_table.py update-docs`")
    return errors


def format_entry(bug: Bug) -> str:
    """Returns the line of `bug` in bugs.toml, without the fields that have their default values."""
    defaults = asdict(Bug(bug.id, "", ""))
    fields = {"state": bug.state, "harm": bug.harm} | asdict(bug)
    pairs = (
        f"{key} = {json.dumps(value, ensure_ascii=False)}" for key, value in fields.items() if value != defaults[key]
    )
    return f"{bug.id} = {{ {', '.join(pairs)} }}"


def replace_entry(text: str, bug: Bug) -> str:
    return re.sub(rf"^{re.escape(bug.id)} = .*", lambda _: format_entry(bug), text, flags=re.MULTILINE)


def mark_bug(bug: Bug, state: str, covered_by: list[str]) -> Bug:
    """Tests in `covered_by` replace those scripts of `bug` that have been deleted."""
    bug = replace(bug, state=state)
    if bug.is_fixed:
        bug = replace(bug, scripts=bug.scripts + bug.fixed_scripts, fixed_scripts=[], test="", ci=False)
        bug = replace(bug, untestable="")
    if covered_by:
        scripts = [script for script in bug.scripts if (ROOT / script.split()[0]).is_file()]
        bug = replace(bug, covered_by=covered_by, scripts=scripts, attempts=bug.attempts if scripts else 1)
    return bug


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("check", help="validate the table, and compare the known issues with it")
    commands.add_parser("update-docs", help="rewrite the known issues")
    mark_parser = commands.add_parser("mark", help="set the state of bugs, and update the known issues")
    mark_parser.add_argument("state", choices=STATES)
    mark_parser.add_argument("bug_ids", nargs="+")
    mark_parser.add_argument(
        "--covered-by", action="append", default=[], metavar="PATH::NAME", help="a test in CI that covers the fix"
    )
    options = parser.parse_args()

    if options.command == "mark":
        text = TABLE_PATH.read_text()
        bugs_by_id = {bug.id: bug for bug in parse_bugs(text)}
        for bug_id in options.bug_ids:
            if bug_id not in bugs_by_id:
                parser.error(f"{TABLE_PATH} has no entry for {bug_id}")
            text = replace_entry(text, mark_bug(bugs_by_id[bug_id], options.state, options.covered_by))
        TABLE_PATH.write_text(text)
    bugs = load_bugs()
    if options.command != "check":
        for path, text in render_documents(bugs).items():
            path.write_text(text)
    errors = list_errors(bugs)
    for error in errors:
        print(f"error: {error}", file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
