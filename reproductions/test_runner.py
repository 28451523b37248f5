import contextlib
import io
import tempfile
import unittest
from pathlib import Path
from unittest import mock

import bug_table
import run
from bug_table import Bug


def check_script(source, state, attempts=1):
    with tempfile.TemporaryDirectory() as directory, contextlib.redirect_stdout(io.StringIO()):
        path = Path(directory, "script.py")
        path.write_text(source)
        (case,) = run.list_cases([Bug("F1", state, "Summary.", [str(path)], attempts=attempts)])
        return run.check_case(case, run.Job([], run.FIRST_PORT), Path(directory))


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

    def test_race_counts_if_any_attempt_shows(self):
        source = "import os\nif os.path.exists(__file__ + '.ran'): print('BUG'); exit(1)\nopen(__file__ + '.ran', 'w').close()"
        self.assertFalse(check_script(source, "open"))
        self.assertTrue(check_script(source, "open", attempts=2))
        self.assertFalse(check_script(source, "fixed", attempts=2))

    def test_shared_script_shows_until_every_bug_is_fixed(self):
        bugs = [Bug("K1", "open", "", ["a.py"], ["b.py"]), Bug("F1", "fixed", "", ["a.py"])]
        self.assertEqual([case.expected_outcome for case in run.list_cases(bugs)], [run.SHOWS, run.PASSES])


class TableTest(unittest.TestCase):
    def test_open_bug_needs_a_test_that_exists(self):
        for fields in ({}, {"scripts": ["missing.py"]}, {"test": "README.md::missing_test"}):
            self.assertEqual(len(bug_table.list_entry_errors(Bug("F1", "open", "Summary.", **fields))), 1)

    def test_script_without_an_entry_is_reported(self):
        self.assertIn("page/double_tap_opens_next_hit.mjs", bug_table.list_unlisted_scripts([]))
        self.assertNotIn("page/support.mjs", bug_table.list_unlisted_scripts([]))

    def test_readme_lists_exactly_the_bugs_that_are_not_fixed(self):
        text = 'F1 = { state = "open", summary = "First.", untestable = "Reason." }\n'
        with tempfile.NamedTemporaryFile("w") as file, mock.patch("bug_table.README_PATH", Path(file.name)):
            bug_table.README_PATH.write_text("## Known issues\n## Next\n")
            bug_table.README_PATH.write_text(bug_table.render_readme(bug_table.parse_bugs(text)))
            self.assertIn("- First.\n", bug_table.README_PATH.read_text())
            for state, is_outdated in (("open", False), ("unfixable", True), ("fixed", True)):
                errors = bug_table.list_errors(bug_table.parse_bugs(bug_table.replace_state(text, "F1", state)))
                self.assertEqual(any("README.md differs" in error for error in errors), is_outdated)
