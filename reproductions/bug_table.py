#!/usr/bin/env python3
"""Validates and updates bugs.toml, and keeps the README's "Known issues" equal to its entries that are not fixed."""

import argparse
import re
import sys
import textwrap
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parent
TABLE_PATH = ROOT / "bugs.toml"
README_PATH = ROOT.parent / "README.md"
STATES = ("open", "unfixable", "fixed")
# Programs that no other file imports, and that reproduce no single bug.
TOOLS = {
    "clients/long_lived_clients.py",
    "faults/random_backlog_faults.py",
    "faults/random_faults.py",
    "faults/random_geometries.py",
    "page/browser_reader.mjs",
    "recovery/random_owner_procedures.py",
    "recovery/random_procedures.py",
    "storage/random_group_changes.py",
    "scale/generate_text_table.py",
}
SECTION_PATTERN = re.compile(r"(?<=^## Known issues\n).*?(?=^## )", re.MULTILINE | re.DOTALL)


@dataclass(frozen=True)
class Bug:
    """One entry of bugs.toml. README.md in this directory describes the fields."""

    id: str
    state: str
    summary: str
    scripts: list[str] = field(default_factory=list)
    fixed_scripts: list[str] = field(default_factory=list)
    attempts: int = 1
    ci: bool = False
    test: str = ""
    untestable: str = ""

    @property
    def is_fixed(self) -> bool:
        return self.state == "fixed"


def parse_bugs(text: str) -> list[Bug]:
    return [Bug(id=bug_id, **fields) for bug_id, fields in tomllib.loads(text).items()]


def load_bugs() -> list[Bug]:
    return parse_bugs(TABLE_PATH.read_text())


def has_test(test: str) -> bool:
    """Returns whether `test`, of the form `PATH::NAME`, names a file of the repository that contains NAME."""
    relative_path, _, name = test.partition("::")
    path = ROOT.parent / relative_path
    return bool(name) and path.is_file() and re.search(rf"\b{re.escape(name)}\b", path.read_text()) is not None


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
    if not bug.is_fixed and bug.test and not has_test(bug.test):
        errors.append(f"test {bug.test} does not exist")
    return [f"{bug.id}: {error}" for error in errors]


def list_unlisted_scripts(bugs: list[Bug]) -> list[str]:
    """Returns the files that are neither in an entry nor imported by a file of their directory."""
    listed_paths = TOOLS | {script.split()[0] for bug in bugs for script in bug.scripts + bug.fixed_scripts}
    sources = {path: path.read_text() for pattern in ("*/*.py", "*/*.mjs") for path in sorted(ROOT.glob(pattern))}

    def is_imported(path: Path) -> bool:
        pattern = re.compile(rf'(from|import) ("\./)?{path.stem}\b')
        return any(pattern.search(source) for other, source in sources.items() if other.parent == path.parent)

    relative_paths = (str(path.relative_to(ROOT)) for path in sources if not is_imported(path))
    return [path for path in relative_paths if path not in listed_paths]


def render_known_issues(bugs: list[Bug]) -> str:
    paragraphs = ["The [table of bugs](reproductions/) has a test for each of these, or the reason why none exists."]
    for state, heading in (("open", "Open:"), ("unfixable", "Shown to have no fix within the other promises:")):
        summaries = dict.fromkeys(bug.summary for bug in bugs if bug.state == state)
        wrapper = textwrap.TextWrapper(120, "- ", "  ", break_long_words=False, break_on_hyphens=False)
        if summaries:
            paragraphs += [heading, "\n".join(map(wrapper.fill, summaries))]
    return "\n" + "\n\n".join(paragraphs) + "\n\n"


def render_readme(bugs: list[Bug]) -> str:
    text, section_count = SECTION_PATTERN.subn(lambda _: render_known_issues(bugs), README_PATH.read_text())
    if section_count != 1:
        raise ValueError(f'{README_PATH} has {section_count} sections "Known issues"; expected 1')
    return text


def list_errors(bugs: list[Bug]) -> list[str]:
    errors = [error for bug in bugs for error in list_entry_errors(bug)]
    errors += [f"{path} is in no entry of bugs.toml" for path in list_unlisted_scripts(bugs)]
    if render_readme(bugs) != README_PATH.read_text():
        errors.append("README.md differs from bugs.toml; run `reproductions/bug_table.py update-readme`")
    return errors


def replace_state(text: str, bug_id: str, state: str) -> str:
    pattern = rf'^({re.escape(bug_id)} = {{ state = )"\w+"'
    text, entry_count = re.subn(pattern, rf'\1"{state}"', text, flags=re.MULTILINE)
    if entry_count != 1:
        raise ValueError(f"{TABLE_PATH} has {entry_count} entries for {bug_id}; expected 1")
    return text


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("check", help="validate the table, and compare the README with it")
    commands.add_parser("update-readme", help='rewrite the README\'s "Known issues"')
    mark_parser = commands.add_parser("mark", help="set the state of bugs, and update the README")
    mark_parser.add_argument("state", choices=STATES)
    mark_parser.add_argument("bug_ids", nargs="+")
    options = parser.parse_args()

    if options.command == "mark":
        text = TABLE_PATH.read_text()
        for bug_id in options.bug_ids:
            text = replace_state(text, bug_id, options.state)
        TABLE_PATH.write_text(text)
    bugs = load_bugs()
    if options.command != "check":
        README_PATH.write_text(render_readme(bugs))
    errors = list_errors(bugs)
    for error in errors:
        print(f"error: {error}", file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
