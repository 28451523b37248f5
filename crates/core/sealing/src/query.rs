//! Sealing and opening one operator's shares.

use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
#[cfg(target_family = "wasm")]
use hpke::kem::XWing as HybridKem;
use hpke::{Deserializable, HpkeError, Kem, OpModeR, OpModeS, Serializable};
use rand_core::CryptoRng;
use tpir_pir::OperatorId;
use tpir_protocol::sealing::QueryContext;
use tpir_table::{MatrixId, TableId};
use zeroize::Zeroizing;

#[cfg(not(target_family = "wasm"))]
use crate::native_kem::NativeKem as HybridKem;
use crate::pad::{AnswerPadder, PadSecret};

const INFO_PREFIX: &[u8] = b"tpir sealed query 1";
const PAD_EXPORTER_CONTEXT: &[u8] = b"tpir pad 1";

pub(crate) type PublicKey = <HybridKem as Kem>::PublicKey;
type EncapsulatedKey = <HybridKem as Kem>::EncappedKey;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the ciphertext is malformed, or was sealed to another key, table, operator or query")]
pub struct SealingError;

/// An operator's HPKE key pair. It has no `Debug`, and its secret is erased when it is dropped.
pub struct OpeningKey {
    private_key: <HybridKem as Kem>::PrivateKey,
    public_key: Vec<u8>,
}

pub struct OpenedQuery {
    /// The concatenated shares.
    pub shares: Vec<u8>,
    pub padder: AnswerPadder,
}

impl From<HpkeError> for SealingError {
    fn from(_: HpkeError) -> Self {
        Self
    }
}

impl OpeningKey {
    pub fn from_seed(secret_seed: &[u8; 32]) -> Self {
        let (private_key, public_key) = HybridKem::derive_keypair(secret_seed);
        Self { private_key, public_key: public_key.to_bytes().to_vec() }
    }

    pub fn get_public_key(&self) -> &[u8] {
        &self.public_key
    }

    /// Opens a query for `operator`, which must be the server's own id and not one that the sender has named.
    pub fn open_query(
        &self,
        table_id: TableId,
        operator: OperatorId,
        context: &QueryContext,
        ciphertext: &[u8],
    ) -> Result<OpenedQuery, SealingError> {
        let (encapsulated_key, sealed_shares) =
            ciphertext.split_at_checked(EncapsulatedKey::size()).ok_or(SealingError)?;
        let mut receiver = hpke::setup_receiver::<ChaCha20Poly1305, HkdfSha256, HybridKem>(
            &OpModeR::Base,
            &self.private_key,
            &EncapsulatedKey::from_bytes(encapsulated_key)?,
            &encode_info(table_id, operator, context),
        )?;
        let (shares, mut secret) = (receiver.open(sealed_shares, &[])?, Zeroizing::new([0; 32]));
        receiver.export(PAD_EXPORTER_CONTEXT, &mut *secret)?;
        Ok(OpenedQuery { shares, padder: AnswerPadder { secret: PadSecret(secret) } })
    }
}

/// Returns the ciphertext of `shares` in a new HPKE context. Only [`crate::VerifiedKey`] calls this.
pub(crate) fn seal_shares(
    public_key: &PublicKey,
    info: &[u8],
    shares: &[u8],
    rng: &mut impl CryptoRng,
) -> Result<(Vec<u8>, PadSecret), SealingError> {
    let (encapsulated_key, mut sender) =
        hpke::setup_sender_with_rng::<ChaCha20Poly1305, HkdfSha256, HybridKem>(&OpModeS::Base, public_key, info, rng)?;
    let (sealed_shares, mut secret) = (sender.seal(shares, &[])?, Zeroizing::new([0; 32]));
    sender.export(PAD_EXPORTER_CONTEXT, &mut *secret)?;
    Ok(([&encapsulated_key.to_bytes()[..], &sealed_shares].concat(), PadSecret(secret)))
}

pub(crate) fn encode_info(table_id: TableId, operator: OperatorId, context: &QueryContext) -> Vec<u8> {
    let QueryContext { manifest_hash, matrix, is_full, share_count, version: _ } = *context;
    let flags = [u8::from(matrix == MatrixId::Index), u8::from(is_full), share_count];
    [INFO_PREFIX, &table_id.0, &[operator.get()], &manifest_hash, &flags].concat()
}
