//! Zstandard, without frame headers: the decoder supplies a constant one, so no input can choose its own window.

use std::cell::RefCell;

use zstd_safe::{CCtx, CDict, CParameter, DCtx, DDict, ResetDirective};

use crate::serialize;

/// The magic number, a descriptor without content size, checksum or dictionary id, and a window of 2 MiB.
const FRAME_HEADER: [u8; 6] = [0x28, 0xB5, 0x2F, 0xFD, 0x00, 0x58];
const WINDOW_LOG: u32 = 21;
/// journal/compression.md has the ratio and the speed of each level.
pub(crate) const LEVEL: i32 = 15;
/// Without a dictionary, [`LEVEL`] takes seven times as long on a record and gains 1%. On a list of the search index,
/// it gains 2% with one.
pub(crate) const MODERATE_LEVEL: i32 = 6;
/// Gains 4% over [`LEVEL`] on a search vocabulary.
const MAXIMUM_LEVEL: i32 = 19;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::default();
}

#[derive(Clone, Copy)]
pub(crate) enum Effort {
    /// As good as any level for bytes without repeats, such as separators.
    Fast,
    Moderate,
    Full,
    /// For bytes that are compressed once and that every client downloads.
    Maximum,
}

/// Returns the blocks of a frame of `content`, unless they are no smaller than it.
pub(crate) fn compress(content: &[u8], dictionary: Option<&CDict>, effort: Effort) -> Option<Vec<u8>> {
    let level = match effort {
        Effort::Fast => 1,
        // Without a dictionary, the fastest level shows cheaply whether anything can be gained.
        _ if dictionary.is_none() && compress(content, None, Effort::Fast).is_none() => return None,
        Effort::Moderate => MODERATE_LEVEL,
        Effort::Full => LEVEL,
        Effort::Maximum => MAXIMUM_LEVEL,
    };
    let parameters = [
        CParameter::CompressionLevel(level),
        CParameter::WindowLog(WINDOW_LOG),
        CParameter::ContentSizeFlag(false),
        CParameter::DictIdFlag(false),
    ];
    let mut frame = Vec::with_capacity(zstd_safe::compress_bound(content.len()));
    let result = COMPRESSOR.with_borrow_mut(|context| {
        context.reset(ResetDirective::SessionAndParameters)?;
        parameters.into_iter().try_for_each(|parameter| context.set_parameter(parameter).map(drop))?;
        match dictionary {
            Some(dictionary) => context.compress_with_cdict(&mut frame, content, dictionary),
            None => context.compress2(&mut frame, content),
        }
    });
    result.expect("the parameters are valid and the buffer has the worst-case size");
    Some(frame[FRAME_HEADER.len()..].to_vec()).filter(|blocks| blocks.len() < content.len())
}

/// Returns the content of `blocks` if they are one whole frame of exactly `content_bytes`, which the caller bounds.
pub(crate) fn decompress(blocks: &[u8], content_bytes: usize, dictionary: Option<&DDict>) -> Option<Vec<u8>> {
    let frame = [&FRAME_HEADER, blocks].concat();
    if zstd_safe::find_frame_compressed_size(&frame) != Ok(frame.len()) {
        return None;
    }
    let mut content = vec![0; content_bytes];
    let result = DECOMPRESSOR.with_borrow_mut(|context| {
        context.reset(ResetDirective::SessionOnly)?;
        match dictionary {
            Some(dictionary) => context.decompress_using_ddict(&mut content[..], &frame, dictionary),
            None => context.decompress(&mut content[..], &frame),
        }
    });
    (result == Ok(content_bytes)).then_some(content)
}

/// Returns the length of `content`, then its blocks, or the content itself if that is no longer.
pub(crate) fn pack_bytes(content: &[u8], effort: Effort) -> Vec<u8> {
    let blocks = compress(content, None, effort);
    [&serialize(&content.len()), blocks.as_deref().unwrap_or(content)].concat()
}

/// Reverses [`pack_bytes`] for content of at most `max_bytes`.
pub(crate) fn unpack_bytes(packed: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
    match postcard::take_from_bytes::<usize>(packed).ok()? {
        (content_bytes, _) if content_bytes > max_bytes => None,
        (content_bytes, content) if content_bytes == content.len() => Some(content.to_vec()),
        (content_bytes, blocks) => decompress(blocks, content_bytes, None),
    }
}
