//! Turns the links to a site's own pages into links to keys, which readers follow privately.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use fluent_uri::{Iri, IriRef};
use percent_encoding::percent_encode_byte;
use tpir_table::Record;

use super::TableFileArgs;
use super::fields::{Fields, require_field};
use crate::links::{decode_path, format_key_destination, replace_destinations};

pub(super) struct LinkMapping {
    /// The pairs of `--link-prefix`, with the longest URL first.
    pairs: Vec<PrefixPair>,
    url_field: Option<String>,
    ignored_parameters: Vec<String>,
}

struct PrefixPair {
    /// The URL without its scheme, such as `//example.org/guides/`.
    url_prefix: String,
    /// The offset of the path in `url_prefix`.
    path_offset: usize,
    key_prefix: String,
}

impl LinkMapping {
    /// Selects among the field `names` of a file.
    pub fn resolve(names: &[&str], arguments: &TableFileArgs) -> Result<Self> {
        let mut pairs = Vec::new();
        for [url, key_prefix] in arguments.link_prefixes.as_chunks().0 {
            let url_prefix = remove_scheme(url).unwrap_or_default();
            let path_offset = url_prefix.get(2..).and_then(|rest| rest.find('/')).map_or(0, |offset| offset + 2);
            ensure!(
                path_offset > 2 && !url.contains('#'),
                "--link-prefix {url:?} is not an http or https URL with a path, such as https://example.org/"
            );
            pairs.push(PrefixPair { url_prefix: url_prefix.into(), path_offset, key_prefix: key_prefix.clone() });
        }
        pairs.sort_by_key(|pair| usize::MAX - pair.url_prefix.len());
        let url_field =
            arguments.url_field.as_ref().map(|name| require_field(names, name, "--url-field")).transpose()?;
        Ok(Self { pairs, url_field, ignored_parameters: arguments.ignored_link_parameters.clone() })
    }

    /// Returns the value of `record` with mapped links, or `None` without an option that maps any. Only a value that
    /// `record` declares as Markdown or HTML has links.
    pub fn map_links(&self, record: &Record, fields: &impl Fields) -> Result<Option<Vec<u8>>> {
        let page_url = self.read_page_url(fields)?;
        if page_url.is_none() && self.pairs.is_empty() {
            return Ok(None);
        }
        let Ok(text) = str::from_utf8(&record.value) else { return Ok(None) };
        let mut result = Ok(());
        let value = replace_destinations(text, record.declaration.format, |destination| {
            let url = page_url.as_ref().and_then(|base| resolve_url(destination, base));
            let key = self.map_url(url.as_deref().unwrap_or(destination)).map_err(|error| result = Err(error)).ok()?;
            key.as_deref().map(format_key_destination).or(url.as_deref().map(escape_destination))
        });
        result.map(|()| Some(value.into()))
    }

    /// Returns `None` without `--url-field`, or if the row leaves that field empty.
    fn read_page_url(&self, fields: &impl Fields) -> Result<Option<Iri<String>>> {
        let Some(name) = &self.url_field else { return Ok(None) };
        let Some(text) = fields.get_label(name)?.filter(|text| !text.is_empty()) else { return Ok(None) };
        let url = Iri::parse(encode_invalid_characters(remove_fragment(&text))).ok();
        let url = url.filter(|_| remove_scheme(&text).is_some());
        url.map(Some).with_context(|| format!("--url-field {name:?} is {text:.80}; expected an http or https URL"))
    }

    /// Returns the key that `url` names. Fails if it has no host, and the prefixes of two hosts give different keys.
    fn map_url(&self, url: &str) -> Result<Option<String>> {
        let url = remove_fragment(url);
        let (url, query) = url.split_once('?').unwrap_or((url, ""));
        let is_significant = |parameter: &&str| {
            let name = parameter.split('=').next().unwrap_or_default();
            !parameter.is_empty() && !self.ignored_parameters.iter().any(|ignored_name| ignored_name == name)
        };
        let query = Vec::from_iter(query.split('&').filter(is_significant)).join("&");
        let url = &if query.is_empty() { url.into() } else { format!("{url}?{query}") };
        let matches = self.pairs.iter().filter_map(|PrefixPair { url_prefix, path_offset, key_prefix }| {
            let (host, path_prefix) = url_prefix.split_at(*path_offset);
            let path = match remove_scheme(url) {
                Some(rest) => rest.split_at_checked(host.len()).filter(|parts| parts.0.eq_ignore_ascii_case(host))?.1,
                None => url,
            };
            let name = path.strip_prefix(path_prefix)?.trim_end_matches('/');
            (!name.is_empty()).then(|| (host.to_ascii_lowercase(), format!("{key_prefix}{}", decode_path(name))))
        });
        // The longest prefix of each host is inserted last.
        let mut keys = BTreeMap::from_iter(matches.rev()).into_values();
        let Some(key) = keys.next() else { return Ok(None) };
        if let Some(other_key) = keys.find(|other_key| *other_key != key) {
            bail!(
                "the link {url:?} has no host, and --link-prefix maps it to both {key:?} and {other_key:?}; pass \
                 --url-field with the field that has the row's own URL, or import each site's rows separately"
            );
        }
        Ok(Some(key))
    }
}

/// Returns the part of `url` from `//`, or `None` if it is relative or has another scheme than http and https.
fn remove_scheme(url: &str) -> Option<&str> {
    let (scheme, rest) = url.split_at(url.find("//")?);
    ["", "http:", "https:"].iter().any(|expected| scheme.eq_ignore_ascii_case(expected)).then_some(rest)
}

fn remove_fragment(url: &str) -> &str {
    url.split('#').next().unwrap_or_default()
}

/// Applies RFC 3986. Returns `None` if `destination` is absolute, invalid, or only a fragment.
fn resolve_url(destination: &str, base: &Iri<String>) -> Option<String> {
    let reference = IriRef::parse(encode_invalid_characters(destination)).ok()?;
    let is_relative = !reference.has_scheme() && !remove_fragment(destination).is_empty();
    is_relative.then(|| reference.resolve_against(base).ok())?.map(Iri::into_string)
}

/// Browsers accept these characters in a URL, and RFC 3987 does not.
fn encode_invalid_characters(url: &str) -> String {
    " \"<>[]^`{|}".bytes().fold(url.into(), |url, byte| url.replace(char::from(byte), percent_encode_byte(byte)))
}

/// Markdown and HTML both decode these character references in a destination.
fn escape_destination(url: &str) -> String {
    url.replace('&', "&amp;").replace('(', "&#40;").replace(')', "&#41;")
}
