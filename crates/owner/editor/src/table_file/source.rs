//! Provides any input as a seekable UTF-8 file, since an import reads each changed record twice.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::fs::FileTypeExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use encoding_rs::{DecoderResult, Encoding};
use flate2::read::MultiGzDecoder;

/// Bounds the temporary copy of a pipe or of a compressed file.
const MAX_COPIED_BYTES: u64 = 32 << 30;
const BUFFER_BYTES: usize = 256 << 10;

/// Opens `path`, where `-` is standard input. A pipe, a gzip file or a file with an `encoding` is decoded into an
/// unnamed temporary file.
pub(super) fn open_source(path: &Path, encoding: Option<&'static Encoding>) -> Result<File> {
    let input: Box<dyn Read> = if path == "-" {
        Box::new(io::stdin())
    } else {
        let file_type = path.metadata()?.file_type();
        ensure!(file_type.is_file() || file_type.is_fifo(), "expected a regular file or a pipe");
        let file = File::open(path)?;
        if has_gzip_extension(path) {
            Box::new(MultiGzDecoder::new(file))
        } else if file_type.is_file() && encoding.is_none() {
            return Ok(file);
        } else {
            Box::new(file)
        }
    };
    let mut input = BufReader::with_capacity(BUFFER_BYTES, input.take(MAX_COPIED_BYTES + 1));
    let mut copy = tempfile::tempfile().context("cannot create a temporary file; set TMPDIR")?;
    match encoding {
        Some(encoding) => transcode_to_utf8(&mut input, encoding, &mut copy),
        None => io::copy(&mut input, &mut copy).map(drop).map_err(Into::into),
    }
    .context("cannot decode the input into a temporary file")?;
    ensure!(input.get_ref().limit() > 0, "the input exceeds {MAX_COPIED_BYTES} bytes; save it as a plain UTF-8 file");
    Ok(copy)
}

pub(super) fn has_gzip_extension(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("gz"))
}

/// Fails on a malformed byte sequence instead of replacing it.
fn transcode_to_utf8(input: &mut impl BufRead, encoding: &'static Encoding, output: &mut File) -> Result<()> {
    let mut decoder = encoding.new_decoder();
    let mut text = String::with_capacity(BUFFER_BYTES);
    let mut offset = 0;
    loop {
        let bytes = input.fill_buf()?;
        let is_last = bytes.is_empty();
        text.clear();
        let (result, byte_count) = decoder.decode_to_string_without_replacement(bytes, &mut text, is_last);
        input.consume(byte_count);
        offset += byte_count;
        output.write_all(text.as_bytes())?;
        match result {
            DecoderResult::Malformed(..) => {
                bail!("the text before byte offset {offset} is not {}; check --encoding", decoder.encoding().name())
            }
            DecoderResult::InputEmpty if is_last => return Ok(()),
            _ => {}
        }
    }
}
