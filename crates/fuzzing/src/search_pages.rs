//! Index pages. The input is a level and an uncompressed body, so that mutations reach the item decoders.

use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec;
use tpir_search::{LOOKUPS_PER_LEVEL, MAX_HIT_COUNT, Search, SearchStep, build_index};

use crate::Target;

const FORMAT_VERSION: u8 = 1;

pub(crate) const SEARCH_PAGES: Target = Target { name: "search_pages", check_input, create_seeds };

fn check_input(input: &[u8]) {
    let Some((&root_level, body)) = input.split_first() else { return };
    for stream in [&compress_to_vec(body, 0), body] {
        let mut search = Search::new("heart a");
        for level in (0..=root_level).rev() {
            let page = [&[FORMAT_VERSION, level], stream].concat();
            let values = vec![Some(page); search.list_keys().len()];
            match search.advance(&values) {
                Ok(SearchStep::Continue(next)) => search = next,
                Ok(SearchStep::Done(results)) => {
                    assert!(level == 0 && results.hits.len() <= MAX_HIT_COUNT);
                    break;
                }
                Err(_) => break,
            }
            assert!(level > 0 && search.list_keys().len() == LOOKUPS_PER_LEVEL);
        }
    }
}

fn create_seeds() -> Vec<Vec<u8>> {
    let titles = ["Heart attack", "Ménière's disease"].map(|title| (title.as_bytes()[..1].to_vec(), title.to_owned()));
    let leaf_body = decompress_to_vec(&build_index(titles).unwrap()[0].value[2..]).unwrap();
    vec![[&[0], &leaf_body[..]].concat(), b"\x02\x02\x01a\x05heart".to_vec()]
}
