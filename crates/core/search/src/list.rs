//! Posting lists: their keys and their encoding.

use std::ops::RangeInclusive;

use serde::Deserialize;
use tpir_table::INDEX_KEY_PREFIX;

use crate::error::IndexError;
use crate::parameters::Parameters;
use crate::text::get_prefix;

const PAIR_LIST_COUNT: u64 = 1 << 16;

/// Inner words are also listed under this many characters, for terms shorter than a prefix.
const SHORT_PREFIX_LENGTH: usize = 3;

/// Longer terms share the list of their first bytes.
const MAX_KEY_TERM_BYTES: usize = 64;

/// The `text_strength` of a keyword.
pub(crate) const KEYWORD_STRENGTH: u8 = 10;
/// Those of a word of lay phrases. Readers of revision 6 and earlier take each for the best word of a text.
pub(crate) const LAY_STRENGTHS: RangeInclusive<u8> = 11..=14;
/// The `text_strength` of an abbreviation of words of the title.
pub(crate) const ABBREVIATION_STRENGTH: u8 = 9;

/// The second byte of a list's key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ListKind {
    /// Records whose title, keywords or text have a stem.
    Term = 1,
    /// Records with a title word, a keyword or an inner word of one that has a prefix.
    Prefix,
    /// Records with a title word or keyword that has a first character, and is not a title word of the vocabulary.
    Initial,
    /// Records that have two frequent terms. Several pairs share a list.
    Pair,
    /// Records with a set of title terms. Several sets share a list.
    Title,
    /// A [`crate::pair_page`], which has another encoding.
    PairPage,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct ListKey(pub Vec<u8>);

impl ListKey {
    pub fn for_term(stem: &str) -> Self {
        Self::new(ListKind::Term, stem.as_bytes())
    }

    /// Returns `None` if `word` is shorter than a prefix.
    pub fn for_prefix(word: &str, parameters: &Parameters) -> Option<Self> {
        let prefix = get_prefix(word, parameters.prefix_length.into());
        (prefix.chars().count() == parameters.prefix_length.into())
            .then(|| Self::new(ListKind::Prefix, prefix.as_bytes()))
    }

    /// A `word` of two characters shares its list only with equal inner words, so the list is not complete for it.
    pub fn for_short_inner_word(word: &str) -> Self {
        Self::new(ListKind::Prefix, get_prefix(word, SHORT_PREFIX_LENGTH).as_bytes())
    }

    /// Returns the list with every inner word that starts with `word`, if there is one.
    pub fn for_inner_word(word: &str, parameters: &Parameters) -> Option<Self> {
        let is_long_enough = word.chars().count() >= SHORT_PREFIX_LENGTH;
        Self::for_prefix(word, parameters).or_else(|| is_long_enough.then(|| Self::for_short_inner_word(word)))
    }

    pub fn for_initial(word: &str) -> Self {
        Self::new(ListKind::Initial, get_prefix(word, 1).as_bytes())
    }

    /// The order of `stems` has no effect.
    pub fn for_pair(stems: [&str; 2]) -> Self {
        Self::new(ListKind::Pair, &((hash_terms(&stems) % PAIR_LIST_COUNT) as u16).to_le_bytes())
    }

    /// The order of `stems` has no effect.
    pub fn for_title(stems: &[&str], parameters: &Parameters) -> Self {
        let index = (hash_terms(stems) % u64::from(parameters.title_list_count)) as u32;
        Self::new(ListKind::Title, &index.to_le_bytes())
    }

    pub fn for_pair_page(page_id: u64) -> Self {
        Self::new(ListKind::PairPage, &page_id.to_le_bytes())
    }

    #[cfg(not(target_family = "wasm"))]
    pub fn get_page_id(&self) -> Option<u64> {
        self.0[2..].try_into().ok().map(u64::from_le_bytes).filter(|_| self.has_kind(ListKind::PairPage))
    }

    /// Returns `None` for the key of a record of the index matrix that is no list.
    #[cfg(not(target_family = "wasm"))]
    pub fn parse(key: Vec<u8>) -> Option<Self> {
        (ListKind::Term as u8..=ListKind::PairPage as u8).contains(key.get(1)?).then_some(Self(key))
    }

    fn new(kind: ListKind, name: &[u8]) -> Self {
        Self([&[INDEX_KEY_PREFIX, kind as u8], &name[..name.len().min(MAX_KEY_TERM_BYTES)]].concat())
    }

    pub fn has_kind(&self, kind: ListKind) -> bool {
        self.0[1] == kind as u8
    }
}

pub(crate) fn hash_terms(terms: &[&str]) -> u64 {
    let hash_term = |term: &&str| {
        u64::from_le_bytes(*blake3::hash(term.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    };
    terms.iter().map(hash_term).fold(0, u64::wrapping_add)
}

/// What a reader needs to rank and show a record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Entry<'a> {
    pub title: &'a str,
    pub key: &'a [u8],
    /// The first keywords, in pieces that white space separates. An empty line marks the first piece that did not fit.
    pub keywords: &'a str,
    pub rank: i16,
}

/// The owner of an [`Entry`].
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct OwnedEntry {
    pub title: Box<str>,
    pub key: Box<[u8]>,
    pub keywords: Box<str>,
    pub rank: i16,
}

impl OwnedEntry {
    pub fn to_ref(&self) -> Entry<'_> {
        Entry { title: &self.title, key: &self.key, keywords: &self.keywords, rank: self.rank }
    }
}

/// How a record relates to one list.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Relevance {
    /// A full list drops its lowest weights.
    pub weight: u8,
    /// A full list divides its capacity evenly among groups: the words of a prefix list, the sets of terms of a pair list.
    pub group: u8,
    /// How well the list's term describes the record, in tenths. It is 0 for a term of the title.
    pub text_strength: u8,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Posting<'a> {
    pub entry: Entry<'a>,
    pub relevance: Relevance,
}

#[derive(Default, PartialEq, Eq)]
pub(crate) struct PostingList<'a> {
    /// Whether a posting of a title or keyword was dropped since the index was built.
    pub is_truncated: bool,
    pub postings: Vec<Posting<'a>>,
}

impl<'a> PostingList<'a> {
    /// An absent record is an empty list.
    pub fn decode(value: Option<&'a [u8]>) -> Result<Self, IndexError> {
        value.map_or(Ok(Self::default()), |value| Self::decode_columns(value).ok_or(IndexError::MalformedRecord))
    }

    fn decode_columns(mut remainder: &'a [u8]) -> Option<Self> {
        fn take_field<'a, T: Deserialize<'a>>(remainder: &mut &'a [u8]) -> Option<T> {
            let field;
            (field, *remainder) = postcard::take_from_bytes(remainder).ok()?;
            Some(field)
        }
        let (is_truncated, posting_count): (bool, u8) = take_field(&mut remainder)?;
        let mut postings = Vec::new();
        for _ in 0..posting_count {
            let entry = Entry { title: take_field(&mut remainder)?, key: &[], keywords: "", rank: 0 };
            postings.push(Posting { entry, relevance: Relevance::default() });
        }
        for posting in &mut postings {
            posting.entry.key = take_field(&mut remainder)?;
        }
        for Posting { entry, relevance } in &mut postings {
            (entry.keywords, entry.rank, relevance.text_strength) = take_field(&mut remainder)?;
        }
        for Posting { relevance, .. } in &mut postings {
            (relevance.weight, relevance.group) = take_field(&mut remainder)?;
        }
        remainder.is_empty().then_some(Self { is_truncated, postings })
    }

    /// Encodes the postings in columns, in the order of their titles, which compresses best. Returns `None` for a
    /// list that needs no record.
    #[cfg(not(target_family = "wasm"))]
    pub fn encode(mut self) -> Option<Vec<u8>> {
        fn append_column<T: serde::Serialize>(value: Vec<u8>, fields: impl Iterator<Item = T>) -> Vec<u8> {
            fields.fold(value, |value, field| postcard::to_extend(&field, value).expect("a Vec has no limit"))
        }
        if self == Self::default() {
            return None;
        }
        self.postings.sort_unstable_by_key(|posting| (posting.entry.title, posting.entry.key));
        let posting_count = u8::try_from(self.postings.len()).expect("lists are truncated before encoding");
        let postings = || self.postings.iter().map(|posting| (posting.entry, posting.relevance));
        let value = vec![self.is_truncated.into(), posting_count];
        let value = append_column(value, postings().map(|(entry, _)| entry.title));
        let value = append_column(value, postings().map(|(entry, _)| serde_bytes::Bytes::new(entry.key)));
        let hints = postings().map(|(entry, relevance)| (entry.keywords, entry.rank, relevance.text_strength));
        let value = append_column(value, hints);
        Some(append_column(value, postings().map(|(_, relevance)| (relevance.weight, relevance.group))))
    }
}
