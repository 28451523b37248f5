//! A non-private baseline for the labelled searches: `tantivy-baseline TABLE.jsonl... --searches SEARCHES.jsonl...`.
//!
//! It indexes whole titles and texts with English stop words and stemming, and prints only aggregates.

use std::fs::File;
use std::io::{BufRead, BufReader};

use anyhow::{Context, Result};
use serde_json::Value as Json;
use tantivy::collector::TopDocs;
use tantivy::query::{BooleanQuery, BoostQuery, FuzzyTermQuery, Query, TermQuery};
use tantivy::schema::{Field, IndexRecordOption, STORED, Schema, TextFieldIndexing, TextOptions, Value};
use tantivy::tokenizer::{Language, LowerCaser, SimpleTokenizer, Stemmer, StopWordFilter, TextAnalyzer};
use tantivy::{Index, IndexWriter, TantivyDocument, Term, doc};

/// The boosts of BM25 on the title and on the text, and the constant score of a fuzzy term in the title.
const CONFIGURATIONS: [[f32; 3]; 6] =
    [[1.0, 0.0, 0.0], [1.0, 0.0, 3.0], [2.0, 1.0, 0.0], [1.0, 1.0, 3.0], [2.0, 1.0, 3.0], [2.0, 1.0, 6.0]];

fn read_objects(path: &str) -> Result<impl Iterator<Item = Result<Json>>> {
    Ok(BufReader::new(File::open(path)?).lines().map(|line| Ok(serde_json::from_str(&line?)?)))
}

fn build_query(text: &str, analyzer: &mut TextAnalyzer, [title, body]: [Field; 2], boosts: [f32; 3]) -> BooleanQuery {
    let mut clauses: Vec<Box<dyn Query>> = Vec::new();
    analyzer.token_stream(text).process(&mut |token| {
        let create_term = |field| Term::from_field_text(field, &token.text);
        let distance = u8::from(token.text.len() > 3) + u8::from(token.text.len() > 5);
        let queries: [Box<dyn Query>; 3] = [
            Box::new(TermQuery::new(create_term(title), IndexRecordOption::WithFreqs)),
            Box::new(TermQuery::new(create_term(body), IndexRecordOption::WithFreqs)),
            Box::new(FuzzyTermQuery::new(create_term(title), distance, true)),
        ];
        for (query, boost) in queries.into_iter().zip(boosts).filter(|(_, boost)| *boost > 0.0) {
            clauses.push(Box::new(BoostQuery::new(query, boost)));
        }
    });
    BooleanQuery::union(clauses)
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let mut path_groups = arguments.split(|argument| argument == "--searches");
    let indexing = TextFieldIndexing::default().set_tokenizer("english").set_index_option(IndexRecordOption::WithFreqs);
    let options = TextOptions::default().set_indexing_options(indexing);
    let mut schema = Schema::builder();
    let key = schema.add_text_field("key", STORED);
    let [title, body] = ["title", "body"].map(|name| schema.add_text_field(name, options.clone()));
    let index = Index::create_in_ram(schema.build());
    let mut analyzer = TextAnalyzer::builder(SimpleTokenizer::default())
        .filter(LowerCaser)
        .filter(StopWordFilter::new(Language::English).context("no English stop words")?)
        .filter(Stemmer::new(Language::English))
        .build();
    index.tokenizers().register("english", analyzer.clone());

    let mut writer: IndexWriter = index.writer(2_000_000_000)?;
    for path in path_groups.next().unwrap_or_default() {
        for object in read_objects(path)? {
            let object = object?;
            let get_field = |names: [&str; 2]| names.iter().find_map(|name| object[name].as_str()).unwrap_or_default();
            let fields = [["key", "id"], ["title", "question"], ["value", "answer"]].map(get_field);
            writer.add_document(doc!(key => fields[0], title => fields[1], body => fields[2]))?;
        }
    }
    writer.commit()?;
    let searcher = index.reader()?.searcher();

    for path in path_groups.flatten() {
        let searches: Vec<Json> = read_objects(path)?.collect::<Result<_>>()?;
        for boosts in CONFIGURATIONS {
            let mut success_count = 0;
            for search in &searches {
                let query =
                    build_query(search["query"].as_str().context("no query")?, &mut analyzer, [title, body], boosts);
                let fitting_keys = search["fitting_keys"].as_array().context("no fitting_keys")?;
                let mut is_successful = false;
                for (_, address) in searcher.search(&query, &TopDocs::with_limit(5))? {
                    let document: TantivyDocument = searcher.doc(address)?;
                    let hit_key = document.get_first(key).and_then(|value| value.as_str());
                    is_successful |= fitting_keys.iter().any(|fitting_key| fitting_key.as_str() == hit_key);
                }
                success_count += usize::from(is_successful);
            }
            println!("{path}, boosts {boosts:?}: {success_count} of {}", searches.len());
        }
    }
    Ok(())
}
