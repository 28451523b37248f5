//! The compression of pair pages: an adaptive range code over entries whose words are numbers in the vocabulary. It
//! takes about a third of the bytes that Zstandard needs for a list.
//!
//! Each `code_` method serves both directions. It writes its argument or ignores it, and returns the coded value.

use std::borrow::Borrow;
use std::num::NonZeroU16;

use constriction::stream::Decode;
use constriction::stream::model::{DecoderModel, EncoderModel, EntropyModel};
use constriction::stream::queue::{RangeDecoder, SmallRangeDecoder};
use tpir_table::{MAX_KEY_BYTES, MAX_TITLE_BYTES};

use crate::error::IndexError;
use crate::list::OwnedEntry;
use crate::text::STOP_WORDS;
use crate::vocabulary::Vocabulary;

/// Bounds the reader's work.
pub(crate) const MAX_ENTRY_COUNT: usize = 768;

/// Probabilities are multiples of 2^-12.
const PRECISION: usize = 12;
const CERTAINTY: u16 = 1 << PRECISION;

/// Smaller numbers have a probability each. Larger ones share that of their bit length.
const DIRECT_NUMBER_COUNT: usize = 16;

/// A part of a title, of keywords or of a key.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Symbol {
    pub follows_space: bool,
    /// `None` for a literal byte, otherwise the argument of [`apply_case`].
    pub case: Option<u8>,
    /// The byte, or the word's index in [`list_coded_words`].
    pub value: u16,
}

/// The title, the keywords and the key, then the rank.
pub(crate) type CodedEntry = ([Vec<Symbol>; 3], i16);

/// The probability that a bit is 0.
#[derive(Clone, Copy)]
pub(crate) struct BitModel {
    zero_probability: u16,
    sample_count: u16,
}

const EVEN_MODEL: BitModel = BitModel { zero_probability: CERTAINTY / 2, sample_count: 0 };

impl BitModel {
    fn add_sample(&mut self, bit: bool) {
        self.sample_count = (self.sample_count + 1).min(64);
        let (probability, target) = (i32::from(self.zero_probability), if bit { 0 } else { i32::from(CERTAINTY) });
        // The step is less than the distance, so the probability stays between 0 and certainty.
        self.zero_probability = (probability + (target - probability) / i32::from(self.sample_count + 1)) as u16;
    }

    fn get_interval(&self, bit: bool) -> (u16, NonZeroU16) {
        let (start, end) = if bit { (self.zero_probability, CERTAINTY) } else { (0, self.zero_probability) };
        (start, NonZeroU16::new(end - start).expect("no bit is certain"))
    }
}

impl EntropyModel<PRECISION> for BitModel {
    type Symbol = bool;
    type Probability = u16;
}

impl EncoderModel<PRECISION> for BitModel {
    fn left_cumulative_and_probability(&self, bit: impl Borrow<bool>) -> Option<(u16, NonZeroU16)> {
        Some(self.get_interval(*bit.borrow()))
    }
}

impl DecoderModel<PRECISION> for BitModel {
    fn quantile_function(&self, quantile: u16) -> (bool, u16, NonZeroU16) {
        let bit = quantile >= self.zero_probability;
        let (start, width) = self.get_interval(bit);
        (bit, start, width)
    }
}

/// The binary trees of bit models. Each context has three, usually one for each field of a [`CodedEntry`].
#[derive(Clone, Copy)]
enum Context {
    EntryCount,
    Rank,
    NewWord,
    RecentWord,
    SharedCount,
    SymbolCount,
    Byte,
    Kind,
    Space,
    Case,
}

/// `code_bit` writes or reads one bit. It returns `None` for malformed input.
pub(crate) struct EntryCoder<F> {
    code_bit: F,
    trees: Vec<[BitModel; 256]>,
    /// The words so far, the most recent last.
    recent_words: Vec<u16>,
}

impl<F: FnMut(bool, BitModel) -> Option<bool>> EntryCoder<F> {
    pub fn new(code_bit: F) -> Self {
        Self { code_bit, trees: vec![[EVEN_MODEL; 256]; 3 * (Context::Case as usize + 1)], recent_words: Vec::new() }
    }

    /// `visit` receives each entry, and can reject it.
    pub fn code_entries(
        &mut self,
        entries: &[CodedEntry],
        mut visit: impl FnMut(&CodedEntry) -> Option<()>,
    ) -> Option<()> {
        let entry_count = self.code_number(Context::EntryCount, 0, entries.len())?;
        let (empty, mut previous) = (CodedEntry::default(), CodedEntry::default());
        for index in 0..Some(entry_count).filter(|&count| count <= MAX_ENTRY_COUNT)? {
            let (fields, rank) = entries.get(index).unwrap_or(&empty);
            for (field, symbols) in fields.iter().enumerate() {
                self.code_field(field, symbols, &mut previous.0[field])?;
            }
            previous.1 = self.code_number(Context::Rank, 0, usize::from(*rank as u16))? as i16;
            visit(&previous)?;
        }
        Some(())
    }

    /// Replaces `coded`, the same field of the previous entry, with `symbols`.
    fn code_field(&mut self, field: usize, symbols: &[Symbol], coded: &mut Vec<Symbol>) -> Option<()> {
        let shared_count = symbols.iter().zip(&*coded).take_while(|(left, right)| left == right).count();
        let shared_count = self.code_number(Context::SharedCount, field, shared_count)?;
        let symbol_count = if field == 2 {
            // Keys often have one length.
            self.code_number(Context::SymbolCount, field, symbols.len() ^ coded.len())? ^ coded.len()
        } else {
            self.code_number(Context::SymbolCount, field, symbols.len().saturating_sub(shared_count))? + shared_count
        };
        coded.truncate(shared_count);
        for index in coded.len()..Some(symbol_count).filter(|&count| count <= MAX_TITLE_BYTES)? {
            let symbol = symbols.get(index).copied().unwrap_or_default();
            coded.push(self.code_symbol(field, symbol, coded.last().copied())?);
        }
        Some(())
    }

    fn code_symbol(&mut self, field: usize, symbol: Symbol, previous: Option<Symbol>) -> Option<Symbol> {
        let state = previous.map_or(0, |previous| previous.case.map_or(1, |case| 2 + usize::from(case)));
        let is_word = self.code_bits(Context::Kind, field, 2 * state, 1, symbol.case.is_some().into())? == 1;
        let space_state = 2 * state + usize::from(is_word);
        let follows_space =
            self.code_bits(Context::Space, field, 2 * space_state, 1, symbol.follows_space.into())? == 1;
        if !is_word {
            let value = self.code_bits(Context::Byte, field, 0, 8, symbol.value.into())? as u16;
            return Some(Symbol { follows_space, case: None, value });
        }
        let case = self.code_bits(Context::Case, field, 4 * state, 2, symbol.case.unwrap_or(0).into())? as u8;
        let age = self.recent_words.iter().rev().position(|&word| word == symbol.value);
        let value = match self.code_number(Context::RecentWord, state.min(2), age.map_or(0, |age| age + 1))? {
            0 => self.code_number(Context::NewWord, 0, symbol.value.into())? as u16,
            age => self.recent_words.remove(self.recent_words.len().checked_sub(age)?),
        };
        self.recent_words.push(value);
        Some(Symbol { follows_space, case: Some(case), value })
    }

    /// `number` is below 2^16.
    fn code_number(&mut self, context: Context, field: usize, number: usize) -> Option<usize> {
        let excess = (number + 1).saturating_sub(DIRECT_NUMBER_COUNT);
        let class = excess.checked_ilog2().map_or(number, |bit_count| DIRECT_NUMBER_COUNT + bit_count as usize);
        let class = self.code_bits(context, field, 0, 5, class)?;
        let Some(bit_count) = class.checked_sub(DIRECT_NUMBER_COUNT) else { return Some(class) };
        let mut coded = 1;
        for bit_index in (0..bit_count).rev() {
            coded = coded << 1 | usize::from((self.code_bit)(excess >> bit_index & 1 == 1, EVEN_MODEL)?);
        }
        Some(coded + DIRECT_NUMBER_COUNT - 1)
    }

    /// Codes the low `bit_count` bits of `value` with the subtree at `offset`.
    fn code_bits(
        &mut self,
        context: Context,
        field: usize,
        offset: usize,
        bit_count: usize,
        value: usize,
    ) -> Option<usize> {
        let mut node = 1;
        for bit_index in (0..bit_count).rev() {
            let model = &mut self.trees[3 * context as usize + field][offset + node];
            let bit = (self.code_bit)(value >> bit_index & 1 == 1, *model)?;
            model.add_sample(bit);
            node = node << 1 | usize::from(bit);
        }
        Some(node - (1 << bit_count))
    }
}

/// Returns the words that have a number, roughly the most frequent in titles first.
pub(crate) fn list_coded_words(vocabulary: &Vocabulary) -> Vec<&str> {
    // A counting sort, which keeps the library's sort out of the browser module.
    let mut buckets = vec![Vec::new(); 256];
    for word in &vocabulary.words {
        let statistics = word.statistics;
        buckets[usize::from((15 - statistics.shard_bits) << 4 | statistics.rarity)].push(&*word.text);
    }
    [STOP_WORDS.to_vec(), buckets.concat()].concat()
}

/// Case 0 is lowercase, 1 has a capital initial, and others are uppercase. Only ASCII letters change.
pub(crate) fn apply_case(word: &mut [u8], case: u8) {
    let capital_count = if case < 2 { word.len().min(case.into()) } else { word.len() };
    word[..capital_count].make_ascii_uppercase();
}

/// `words` is the result of [`list_coded_words`].
pub(crate) fn decode_entries(value: &[u8], words: &[&str]) -> Result<Vec<OwnedEntry>, IndexError> {
    let expand_symbols = |symbols: &Vec<Symbol>, max_bytes: usize| {
        let mut bytes = Vec::new();
        for symbol in symbols {
            bytes.extend(symbol.follows_space.then_some(b' '));
            let start = bytes.len();
            match symbol.case {
                None => bytes.push(symbol.value as u8),
                Some(case) => {
                    bytes.extend(words.get(usize::from(symbol.value))?.as_bytes());
                    apply_case(&mut bytes[start..], case);
                }
            }
        }
        (bytes.len() <= max_bytes).then_some(bytes)
    };
    let expand_text =
        |symbols: &Vec<Symbol>| Some(String::from_utf8(expand_symbols(symbols, MAX_TITLE_BYTES)?).ok()?.into());
    let (pairs, []) = value.as_chunks::<2>() else { return Err(IndexError::MalformedRecord) };
    let compressed = Vec::from_iter(pairs.iter().map(|pair| u16::from_le_bytes(*pair)));
    let Ok(mut decoder): Result<SmallRangeDecoder<_>, _> = RangeDecoder::from_compressed(compressed);
    let mut entries = Vec::new();
    let add_entry = |([title, keywords, key], rank): &CodedEntry| {
        let (title, keywords) = (expand_text(title)?, expand_text(keywords)?);
        entries.push(OwnedEntry { title, keywords, key: expand_symbols(key, MAX_KEY_BYTES)?.into(), rank: *rank });
        Some(())
    };
    let mut coder = EntryCoder::new(|_, model| decoder.decode_symbol(model).ok());
    coder.code_entries(&[], add_entry).ok_or(IndexError::MalformedRecord)?;
    Ok(entries)
}
