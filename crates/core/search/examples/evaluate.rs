//! Measures the index of one or more tables: `evaluate TABLE.jsonl... [--searches SEARCHES.jsonl...]`.
//!
//! It prints only aggregates, so that held-out searches stay unseen.

#[path = "../tests/common/mod.rs"]
mod common;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Instant;

use common::{MemoryIndex, read_records, read_searches};
use rand::prelude::*;
use rayon::prelude::*;
use tpir_search::{split_words, train_index_dictionary};
use tpir_table::{Blob, Record};

const SAMPLE_COUNT: usize = 1000;
/// The second byte of a pair page's key.
const PAIR_PAGE_KIND: u8 = 6;

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let mut path_groups = arguments.split(|argument| argument == "--searches");
    let table_paths = path_groups.next().unwrap_or_default();
    let records: Vec<Record> = table_paths.iter().flat_map(|path| read_records(Path::new(path))).collect();
    let start = Instant::now();
    let mut index = MemoryIndex::build(&records);
    println!("{} records, built in {:.2?}", records.len(), start.elapsed());
    report_sizes(&index);
    path_groups.flatten().for_each(|path| report_success(&index, Path::new(path)));
    let mut rng = StdRng::seed_from_u64(1);
    let sample: Vec<Record> = records.sample(&mut rng, SAMPLE_COUNT).cloned().collect();
    report_times(&index, &sample);
    report_recall(&index, &records, &sample, &mut rng);

    index.delete_records(&sample);
    let start = Instant::now();
    let edit_count: usize = sample.chunks(1).map(|record| index.insert_records(record).len()).sum();
    println!("index records rewritten per new record: {:.1}", edit_count as f64 / sample.len() as f64);
    println!("time per new record: {:.2?}", start.elapsed() / sample.len() as u32);
}

fn report_sizes(index: &MemoryIndex) {
    let records = Vec::from_iter(index.values.iter().map(|(key, value)| Record::new(key.clone(), value.clone())));
    let dictionary = train_index_dictionary(&records);
    let measure_record = |record| dictionary.encode_record(record).unwrap().encoded_bytes();
    let sizes: Vec<usize> = records.par_iter().map(measure_record).collect();
    let page_sizes = index.values.keys().zip(&sizes).filter(|(key, _)| key[1] == PAIR_PAGE_KIND);
    println!("pair pages: {:.1} MB", page_sizes.map(|(_, &size)| size).sum::<usize>() as f64 / 1e6);
    println!(
        "{} index records, {:.1} MB stored, largest {} B; public page {} B; dictionary {} B",
        sizes.len(),
        sizes.iter().sum::<usize>() as f64 / 1e6,
        sizes.iter().max().unwrap_or(&0),
        Blob::pack(&index.public_page).unwrap().byte_count(),
        dictionary.as_blob().byte_count(),
    );
}

fn report_success(index: &MemoryIndex, path: &Path) {
    let mut counts: BTreeMap<String, (usize, usize)> = BTreeMap::new();
    for search in read_searches(path) {
        let is_successful = index.is_successful(&search);
        let strength = if index.run_search(&search.query).is_weak { "all weak" } else { "all others" };
        for kind in ["all".to_owned(), strength.to_owned(), search.kind] {
            let (success_count, search_count) = counts.entry(kind).or_default();
            *success_count += usize::from(is_successful);
            *search_count += 1;
        }
    }
    println!("fitting record in the top five, {}:", path.display());
    for (kind, (success_count, search_count)) in counts {
        let percentage = 100.0 * success_count as f64 / search_count as f64;
        println!("  {kind}: {success_count} of {search_count}, {percentage:.1}%");
    }
}

fn report_times(index: &MemoryIndex, sample: &[Record]) {
    let time_search = |record: &Record| {
        let start = Instant::now();
        index.run_search(record.title.as_deref().unwrap_or_default());
        start.elapsed()
    };
    let mut times = Vec::from_iter(sample.iter().map(|record| time_search(record).min(time_search(record))));
    times.sort();
    println!("search for a whole title: median {:.2?}, slowest {:.2?}", times[times.len() / 2], times[times.len() - 1]);
}

/// Searches for words of sampled titles, and compares the first ten hits with a scan of all titles.
fn report_recall(index: &MemoryIndex, records: &[Record], sample: &[Record], rng: &mut StdRng) {
    let get_title = |record: &Record| record.title.clone().unwrap_or_default();
    let is_first_hit = |record: &&Record| {
        let title = get_title(record);
        index.run_search(&title).hits.first().is_some_and(|hit| split_words(&hit.title) == split_words(&title))
    };
    println!("whole title is the first hit: {} of {}", sample.iter().filter(is_first_hit).count(), sample.len());
    let fold_title = |title: &str| format!(" {}", split_words(title).join(" "));
    let folded_titles: Vec<String> = records.par_iter().map(|record| fold_title(&get_title(record))).collect();
    for (word_count, prefix_length) in [(1, usize::MAX), (1, 4), (2, usize::MAX), (2, 5), (3, usize::MAX)] {
        let (mut recall_sum, mut found_count, mut term_count) = (0.0, 0, 0);
        for record in sample {
            let mut words = split_words(&get_title(record));
            words.retain(|word| word.len() > 4);
            if words.len() < word_count {
                continue;
            }
            let shorten_word = |word: &String| format!(" {}", word.chars().take(prefix_length).collect::<String>());
            let prefixes: Vec<String> = words.sample(rng, word_count).map(shorten_word).collect();
            let is_match = |title: &str| prefixes.iter().all(|prefix| title.contains(prefix));
            let expected_count = folded_titles.par_iter().filter(|title| is_match(title)).take_any(10).count();
            let hits = index.run_search(&prefixes.concat()).hits;
            let match_count = hits.iter().filter(|hit| is_match(&fold_title(&hit.title))).count().min(10);
            recall_sum += match_count as f64 / expected_count as f64;
            found_count += hits.iter().take(5).any(|hit| is_match(&fold_title(&hit.title))) as usize;
            term_count += 1;
        }
        let form = if prefix_length == usize::MAX { "whole".to_owned() } else { format!("{prefix_length} letters") };
        let [recall, found] = [recall_sum, found_count as f64].map(|sum| 100.0 * sum / term_count as f64);
        println!("{word_count} words, {form}: recall at ten {recall:.1}%, a full match in the top five {found:.1}%");
    }
}
