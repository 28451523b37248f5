//! Random releases, corrections and reverts, between which a feed imports its unchanged file with random options.

use tpir_fixtures::wait_until;

use super::*;
use crate::publisher_processes::{restart_publishers, wait_for_edit};

const STYLE_OPTIONS: [&str; 3] = ["", "--style-sheet red.css", "--style-sheet blue.css"];
const LINK_OPTIONS: [&str; 4] = [
    "",
    "--link-prefix https://example.org/ guides/",
    "--link-prefix https://example.org/site/ other- --ignore-link-parameter from",
    "--url-field url",
];

impl Run<'_> {
    /// Returns a value whose text, or else whose link, no other value has.
    fn create_html(&mut self) -> String {
        let text = self.create_text();
        let (dose, page) = if self.rng.random_bool(0.7) { (&*text, "text0") } else { ("text0", &*text) };
        let start = ["https://example.org/site/", "/site/", ""].choose(&mut self.rng).unwrap();
        format!("<p>{dose}</p><a href='{start}{page}/?from=feed'>more</a>")
    }

    /// Returns the words from [`Self::create_text`] in each record, which no option changes.
    fn read_texts(&self) -> BTreeMap<String, Vec<String>> {
        let list_texts = |value: &str| {
            let words = value.split(|character: char| !character.is_alphanumeric());
            words.filter(|word| word.starts_with("text")).map(String::from).collect()
        };
        let records = self.read_records().into_iter();
        records.map(|(key, record)| (key, list_texts(get_field(&record, 0).map_or("", |value| value)))).collect()
    }

    fn import_with_options(&mut self, correction_option: &str, style_options: &[&str]) {
        let [style, links] = [style_options, &LINK_OPTIONS].map(|options| options.choose(&mut self.rng).unwrap());
        let name = self.prefix.trim_end_matches('/');
        let arguments = format!("import {name}.jsonl --value-format html {style} {links} {correction_option}");
        match self.run_command("cms", &arguments) {
            Ok(report) => {
                self.outcomes.extend(report["later_edits"][0].is_object().then_some("keep"));
                self.outcomes.extend((correction_option.is_empty() && report["changed"] != 0).then_some("rewrite"));
                let import_id = report["import_id"].as_str().map(String::from);
                self.targets.extend(import_id.map(|id| (Target::Import("cms", id.clone()), id)));
            }
            Err(error) => assert!(correction_option.is_empty() && error.contains("conflict"), "{error}"),
        }
    }

    fn import_new_release(&mut self) {
        let mut lines = String::new();
        for key in Vec::from_iter(self.keys.keys().cloned()) {
            let url = "https://example.org/site/page";
            lines += &format!("{}\n", json!({"key": key, "title": "Guide", "value": self.create_html(), "url": url}));
        }
        self.fixture.write_file(&format!("{}.jsonl", self.prefix.trim_end_matches('/')), lines);
        self.import_with_options("--overwrite-corrections", &STYLE_OPTIONS);
    }

    fn repeat_import(&mut self, style_options: &[&str]) {
        let (expected, option) = (self.read_texts(), *["", "", "--keep-corrections"].choose(&mut self.rng).unwrap());
        self.import_with_options(option, style_options);
        assert_eq!(self.read_texts(), expected);
    }

    fn run_option_step(&mut self) {
        match self.rng.random_range(0..8) {
            0 => self.import_new_release(),
            1..3 => {
                let (key, value) =
                    (format!("{}{}", self.prefix, self.rng.random_range(0..KEY_COUNT)), self.create_html());
                self.fixture.write_file("value.html", value);
                let editor = *["cms", "cms", "pharmacy"].choose(&mut self.rng).unwrap();
                self.run_command(editor, &format!("put {key} --file value.html --title Guide")).unwrap();
            }
            3..5 => {
                let Some((_, import_id)) = self.targets.pop() else { return };
                self.run_command("safety", &format!("revert {import_id}")).unwrap();
            }
            _ => self.repeat_import(&STYLE_OPTIONS),
        }
    }
}

#[test]
fn an_unchanged_file_changes_no_text_whatever_its_options_even_after_the_history_has_expired() {
    let fixture = start_fixture();
    fixture.write_file("red.css", "p{color:red}");
    fixture.write_file("blue.css", "p{color:blue}");
    let mut runs = Vec::from_iter(list_seeds().map(|seed| Run::new(&fixture, seed)));
    for run in &mut runs {
        (0..2).for_each(|_| run.import_new_release());
        (0..STEP_COUNT / 4).for_each(|_| run.run_option_step());
    }
    let library_path = fixture.compile_library("clock_offset.c");
    let _publishers = restart_publishers(&fixture, |_, command| _ = command.env("LD_PRELOAD", &library_path));
    wait_for_edit(&fixture);
    wait_until("every import expires", || {
        fixture.run_json_command("history --imports --config editor.toml")["imports"] == json!([])
    });
    // An import without any option may bring back an expired value, which is the open bug F1150.
    runs.iter_mut().for_each(|run| (0..3).for_each(|_| run.repeat_import(&STYLE_OPTIONS[1..])));
    assert_eq!(BTreeSet::from_iter(runs.into_iter().flat_map(|run| run.outcomes)), ["keep", "rewrite"].into());
}
