import contextlib
import io
import tempfile
import unittest
from pathlib import Path
from unittest import mock

import bug_table
import run
from bug_table import Bug


def run_script(source, state, attempts=1):
    with tempfile.TemporaryDirectory() as directory, contextlib.redirect_stdout(io.StringIO()):
        path = Path(directory, "script.py")
        path.write_text(source)
        (case,) = run.list_cases([Bug("F1", state, "Summary.", scripts=[str(path)], attempts=attempts)])
        return run.check_case(case, run.Job([], run.FIRST_PORT), Path(directory))


def check_script(source, state, attempts=1):
    return run_script(source, state, attempts) == "ok"


class RunnerTest(unittest.TestCase):
    def test_open_bug_must_show_and_fixed_bug_must_not(self):
        showing_source = "print('BUG: wrong'); exit(1)"
        self.assertTrue(check_script(showing_source, "open"))
        self.assertTrue(check_script(showing_source, "unfixable"))
        self.assertFalse(check_script(showing_source, "fixed"))
        self.assertFalse(check_script("", "open"))
        self.assertTrue(check_script("", "fixed"))

    def test_broken_script_fails_in_every_state(self):
        for source in ("exit(2)", "import missing_module"):
            for state in bug_table.STATES:
                self.assertFalse(check_script(source, state))

    def test_script_that_lacks_a_requirement_is_skipped(self):
        source = (
            "from fixture.cluster import Cluster, run_scenario\n"
            "from fixture.scenario import require_commands\n"
            "run_scenario(lambda _: require_commands('missing-command'), Cluster())"
        )
        for state in bug_table.STATES:
            self.assertEqual(run_script(source, state), run.SKIPPED)

    def test_race_counts_if_any_attempt_shows(self):
        source = "import os\nif os.path.exists(__file__ + '.ran'): print('BUG'); exit(1)\nopen(__file__ + '.ran', 'w').close()"
        self.assertFalse(check_script(source, "open"))
        self.assertTrue(check_script(source, "open", attempts=2))
        self.assertFalse(check_script(source, "fixed", attempts=2))

    def test_shared_script_shows_until_every_bug_is_fixed(self):
        bugs = [Bug("K1", "open", "", "delay", ["a.py"], ["b.py"]), Bug("F1", "fixed", "", "", ["a.py"])]
        self.assertEqual([case.expected_outcome for case in run.list_cases(bugs)], [run.SHOWS, run.PASSES])


class TableTest(unittest.TestCase):
    def test_open_bug_needs_a_test_that_exists(self):
        for fields in ({}, {"scripts": ["missing.py"]}, {"test": "README.md::missing_test"}):
            self.assertEqual(len(bug_table.list_entry_errors(Bug("F1", "open", "Summary.", "delay", **fields))), 1)

    def test_script_without_an_entry_is_reported(self):
        self.assertIn("editing/restore_reply_exceeds_size_limit.py", bug_table.list_unlisted_scripts([]))
        self.assertNotIn("editing/upgrade_step.py", bug_table.list_unlisted_scripts([]))

    def test_fixed_bug_needs_a_test_or_the_reason_for_none(self):
        for fields, error_count in (({}, 1), ({"scripts": ["run.py"]}, 0), ({"untested": "Reason."}, 0)):
            self.assertEqual(len(bug_table.list_entry_errors(Bug("F1", "fixed", "Summary.", **fields))), error_count)

    def test_open_bug_needs_a_known_harm(self):
        for harm, error_count in (("", 1), ("other", 1), ("leak", 0)):
            bug = Bug("F1", "open", "Summary.", harm, untestable="Reason.")
            self.assertEqual(len(bug_table.list_entry_errors(bug)), error_count)

    def test_covering_test_must_be_an_enabled_test_with_that_name(self):
        sources = {
            "a.rs": "#[test]\nfn enabled() {}\n\n#[test]\n#[ignore]\nfn disabled() {}\n\nfn helper() {}\n",
            "a.ts": 'it("enabled", f);\nit.skip("disabled", f);\nit("helper of a test", f);\n',
        }
        with tempfile.TemporaryDirectory() as directory:
            for file_name, source in sources.items():
                Path(directory, file_name).write_text(source)
                for name, error_count in (("enabled", 0), ("disabled", 1), ("helper", 1), ("missing", 1)):
                    bug = Bug("F1", "fixed", "Summary.", covered_by=[f"{directory}/{file_name}::{name}"])
                    self.assertEqual(len(bug_table.list_entry_errors(bug)), error_count, bug)

    def test_every_entry_is_formatted_without_a_change(self):
        bugs = bug_table.load_bugs()
        self.assertEqual(bug_table.parse_bugs("\n".join(map(bug_table.format_entry, bugs))), bugs)

    def test_covering_test_replaces_only_deleted_scripts(self):
        bug = Bug("F1", "open", "Summary.", "delay", ["deleted.py --flag"], ["run.py"])
        self.assertEqual(bug_table.mark_bug(bug, "fixed", []).scripts, ["deleted.py --flag", "run.py"])
        self.assertEqual(bug_table.mark_bug(bug, "fixed", ["a.rs::b"]).scripts, ["run.py"])


class KnownIssuesTest(unittest.TestCase):
    def test_readme_lists_open_bugs_by_harm_and_the_page_lists_the_unfixable(self):
        bugs = [
            Bug("F1", "open", "A.", "delay"),
            Bug("F2", "unfixable", "B.", "loss"),
            Bug("F3", "fixed", "C.", "leak"),
            Bug("F4", "open", "D.", "leak"),
        ]
        documents = bug_table.render_documents(bugs)
        section = bug_table.README_SECTION_PATTERN.search(documents[bug_table.README_PATH])[0]
        for text, expected in (
            (section, ["- D. (F4)", "- A. (F1)"]),
            (documents[bug_table.KNOWN_ISSUES_PATH], ["- B. (F2)"]),
        ):
            self.assertEqual([line for line in text.splitlines() if line.startswith("- ")], expected)

    def test_outdated_documents_are_reported(self):
        with (
            tempfile.TemporaryDirectory() as directory,
            mock.patch("bug_table.KNOWN_ISSUES_PATH", Path(directory, "known-issues.md")),
            mock.patch("bug_table.README_PATH", Path(directory, "README.md")),
        ):
            bug_table.README_PATH.write_text("## Known issues\n\n## Documentation\n")
            for path, text in bug_table.render_documents([Bug("F1", "open", "A.", "delay")]).items():
                path.write_text(text)
            for state, expected in (
                ("open", []),
                ("unfixable", ["README.md", "known-issues.md"]),
                ("fixed", ["README.md"]),
            ):
                errors = bug_table.list_errors([Bug("F1", state, "A.", "delay")])
                self.assertEqual([error.split()[0] for error in errors if "differs" in error], expected)
