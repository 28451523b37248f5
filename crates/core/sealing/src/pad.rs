//! The pads that hide an operator's answers from the relay.

use rand_core::CryptoRng;
use tpir_pir::xor_bytes;
use tpir_protocol::sealing::PadNonce;
use zeroize::Zeroizing;

/// A multiple of the 1,024 bytes that BLAKE3 generates with one pass of its widest instructions.
const CHUNK_BYTES: usize = 4096;

/// What a reader needs to remove one operator's pads of one attempt. It has no `Debug`.
pub struct PadSecret(pub(crate) Zeroizing<[u8; 32]>);

/// The operator's side of a [`PadSecret`]. It draws its own nonce and is consumed by its one use, so no pad can cover
/// two plaintexts.
pub struct AnswerPadder {
    pub(crate) secret: PadSecret,
}

impl PadSecret {
    /// Removes the operator's pad from `answer`, which is the padded answer to its share at `share_index`, or a sum that
    /// includes that answer.
    pub fn remove_pad(&self, nonce: &PadNonce, share_index: u8, answer: &mut [u8]) {
        self.xor_pad(nonce, share_index, answer);
    }

    fn xor_pad(&self, nonce: &PadNonce, share_index: u8, bytes: &mut [u8]) {
        let mut pad = blake3::Hasher::new_keyed(&self.0).update(&[share_index]).update(nonce).finalize_xof();
        let mut buffer = [0; CHUNK_BYTES];
        for chunk in bytes.chunks_mut(CHUNK_BYTES) {
            let pad_chunk = &mut buffer[..chunk.len()];
            pad.fill(pad_chunk);
            xor_bytes(chunk, pad_chunk);
        }
    }
}

impl AnswerPadder {
    /// Pads `answers`, which are in the order of the query's shares, and returns the nonce for the reader.
    pub fn pad_answers<'a>(
        self,
        answers: impl IntoIterator<Item = &'a mut [u8]>,
        rng: &mut impl CryptoRng,
    ) -> PadNonce {
        let mut nonce = PadNonce::default();
        rng.fill_bytes(&mut nonce);
        for (index, answer) in answers.into_iter().enumerate() {
            self.secret.xor_pad(&nonce, index.try_into().expect("`share_count` is a u8"), answer);
        }
        nonce
    }
}
