//! Measures the index on a file of `key<TAB>title` lines: size, build time, cost of an edit and recall.
//!
//! Run with `cargo run --release -p tpir-search --example evaluate -- FILE`.

#[path = "../tests/common/mod.rs"]
mod common;

use std::collections::BTreeMap;
use std::error::Error;
use std::time::{Duration, Instant};

use common::MemoryIndex;
use rand::prelude::*;
use tpir_search::{TitleChange, select_indexed_words, split_words};

const SAMPLE_COUNT: usize = 1000;

/// Each word and the sorted indexes of the titles that have it: the exhaustive search that recall is relative to.
type Postings = BTreeMap<String, Vec<u32>>;

type TermGenerator = fn(Vec<&str>, &mut StdRng) -> String;

const TERM_KINDS: [(&str, TermGenerator); 7] = [
    ("one word", |words, rng| pick_words(words, 1, usize::MAX, rng)),
    ("4-letter prefix", |words, rng| pick_words(words, 1, 4, rng)),
    ("two adjacent words", |words, rng| words.windows(words.len().min(2)).choose(rng).unwrap().join(" ")),
    ("two words, any order", |words, rng| pick_words(words, 2, usize::MAX, rng)),
    ("two 5-letter prefixes", |words, rng| pick_words(words, 2, 5, rng)),
    ("three words, any order", |words, rng| pick_words(words, 3, usize::MAX, rng)),
    ("all words, any order", |words, rng| pick_words(words, usize::MAX, usize::MAX, rng)),
];

fn main() -> Result<(), Box<dyn Error>> {
    let text = std::fs::read_to_string(std::env::args().nth(1).ok_or("usage: evaluate FILE")?)?;
    let titles: Vec<(String, String)> = text
        .lines()
        .filter_map(|line| line.trim().split_once('\t'))
        .map(|(key, title)| (key.into(), title.into()))
        .collect();
    let mut rng = StdRng::seed_from_u64(1);
    let sample: Vec<&(String, String)> = titles.sample(&mut rng, SAMPLE_COUNT).collect();
    if sample.is_empty() {
        return Err("the file has no key<TAB>title line".into());
    }

    let start = Instant::now();
    let mut index = MemoryIndex::build(&titles);
    println!("{} titles built in {:.2?}", titles.len(), start.elapsed());
    let byte_count: usize = index.records.iter().map(|(key, value)| key.len() + value.len()).sum();
    println!("{} records, {byte_count} bytes, {} per title", index.records.len(), byte_count / titles.len());
    println!("lookups per round: {:?}", index.run_search("").1);

    let mut durations: Vec<Duration> = Vec::new();
    let mut found_count = 0;
    for (_, title) in &sample {
        let start = Instant::now();
        let hits = index.run_search(title).0?.hits;
        durations.push(start.elapsed());
        found_count += usize::from(hits.first().is_some_and(|hit| split_words(&hit.title) == split_words(title)));
    }
    durations.sort();
    println!("reader time: median {:.2?}, maximum {:.2?}", durations[sample.len() / 2], durations[sample.len() - 1]);
    println!("whole title is the first hit: {found_count} of {}", sample.len());

    let postings = build_postings(&titles);
    for (name, generate_term) in TERM_KINDS {
        let mut recall_sum = 0.0;
        for (_, title) in &sample {
            let term = generate_term(select_indexed_words(&split_words(title)), &mut rng);
            let results = index.run_search(&term).0?;
            let hit_count = if results.is_approximate { 0 } else { results.hits.len() };
            recall_sum += if hit_count >= 10 {
                1.0
            } else {
                hit_count as f64 / count_matches(&postings, &term).clamp(1, 10) as f64
            };
        }
        println!("recall at 10, {name}: {:.1}%", 100.0 * recall_sum / sample.len() as f64);
    }

    let start = Instant::now();
    let mut edit_count = 0;
    for (key, title) in &sample {
        let change = TitleChange { key: format!("{key}+").into(), old_title: None, new_title: Some(title.clone()) };
        edit_count += index.apply_changes(&[change])?;
    }
    let duration = start.elapsed() / sample.len() as u32;
    println!("one new title: {:.1} records, {duration:.2?}", edit_count as f64 / sample.len() as f64);
    Ok(())
}

fn pick_words(mut words: Vec<&str>, word_count: usize, prefix_length: usize, rng: &mut StdRng) -> String {
    words.shuffle(rng);
    let prefixes = words.iter().take(word_count).map(|word| word.chars().take(prefix_length).collect());
    prefixes.collect::<Vec<String>>().join(" ")
}

fn build_postings(titles: &[(String, String)]) -> Postings {
    let mut postings = Postings::new();
    for (title_index, (_, title)) in (0..).zip(titles) {
        for word in split_words(title) {
            postings.entry(word).or_default().push(title_index);
        }
    }
    postings
}

fn count_matches(postings: &Postings, term: &str) -> usize {
    let list_titles = |prefix: &str| {
        let lists = postings.range(prefix.to_owned()..).take_while(|(word, _)| word.starts_with(prefix));
        let mut indexes: Vec<u32> = lists.flat_map(|(_, indexes)| indexes).copied().collect();
        indexes.sort();
        indexes.dedup();
        indexes
    };
    let intersect =
        |left: Vec<u32>, right: Vec<u32>| left.into_iter().filter(|index| right.binary_search(index).is_ok()).collect();
    select_indexed_words(&split_words(term))
        .into_iter()
        .map(list_titles)
        .reduce(intersect)
        .map_or(0, |indexes| indexes.len())
}
