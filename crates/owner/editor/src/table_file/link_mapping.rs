//! Turns the links to a site's own pages into links to keys, which readers follow privately.

use anyhow::{Result, ensure};
use tpir_table::Record;

use crate::links::{decode_path, format_key_destination, replace_destinations};

/// The pairs of `--link-prefix`, with the longest URL first.
pub(super) struct LinkMapping(Vec<PrefixPair>);

struct PrefixPair {
    /// The URL without its scheme, such as `//example.org/guides/`.
    url_prefix: String,
    /// The offset of the path in `url_prefix`.
    path_offset: usize,
    key_prefix: String,
}

impl LinkMapping {
    /// `arguments` alternate between the prefix of a URL and that of a key.
    pub fn new(arguments: &[String]) -> Result<Self> {
        let mut pairs = Vec::new();
        for [url, key_prefix] in arguments.as_chunks().0 {
            let url_prefix = remove_scheme(url).unwrap_or_default();
            let path_offset = url_prefix.get(2..).and_then(|rest| rest.find('/')).map_or(0, |offset| offset + 2);
            ensure!(
                path_offset > 2 && !url.contains('#'),
                "--link-prefix {url:?} is not an http or https URL with a path, such as https://example.org/"
            );
            pairs.push(PrefixPair { url_prefix: url_prefix.into(), path_offset, key_prefix: key_prefix.clone() });
        }
        pairs.sort_by_key(|pair| usize::MAX - pair.url_prefix.len());
        Ok(Self(pairs))
    }

    /// Changes only a value that `record` declares as Markdown or HTML.
    pub fn map_links(&self, record: &mut Record) {
        if !self.0.is_empty()
            && let Ok(text) = str::from_utf8(&record.value)
        {
            record.value = replace_destinations(text, record.declaration.format, |url| self.map_url(url)).into();
        }
    }

    fn map_url(&self, url: &str) -> Option<String> {
        let url = url.split('#').next().unwrap_or_default();
        self.0.iter().find_map(|PrefixPair { url_prefix, path_offset, key_prefix }| {
            let (host, path_prefix) = url_prefix.split_at(*path_offset);
            let path = match remove_scheme(url) {
                Some(rest) => rest.split_at_checked(host.len()).filter(|parts| parts.0.eq_ignore_ascii_case(host))?.1,
                None => url,
            };
            let name = path.strip_prefix(path_prefix)?.trim_end_matches('/');
            (!name.is_empty()).then(|| format_key_destination(&format!("{key_prefix}{}", decode_path(name))))
        })
    }
}

/// Returns the part of `url` from `//`, or `None` if it is relative or has another scheme than http and https.
fn remove_scheme(url: &str) -> Option<&str> {
    let (scheme, rest) = url.split_at(url.find("//")?);
    ["", "http:", "https:"].iter().any(|expected| scheme.eq_ignore_ascii_case(expected)).then_some(rest)
}
