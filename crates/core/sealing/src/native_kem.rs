//! MLKEM768-X25519 with the X25519 of AWS-LC, for every target but WebAssembly.
//!
//! Its bytes are those of [`XWing`], which expands its private key again for each ciphertext and has a slower X25519.
//! `journal/relay-cpu.md` has the measurements.

use std::sync::Arc;

use aws_lc_rs::agreement::{self, UnparsedPublicKey, X25519};
use aws_lc_rs::digest::{Context, SHA3_256};
use hpke::hybrid_array::Array;
use hpke::hybrid_array::sizes::{U32, U1120, U1216};
use hpke::kem::{SharedSecret, XWing};
use hpke::{Deserializable, HpkeError, Kem, Serializable};
use ml_kem::ml_kem_768::{DecapsulationKey, EncapsulationKey};
use ml_kem::{Decapsulate, Encapsulate, KeyExport, TryKeyInit};
use rand_core::CryptoRng;
use shake::{ExtendableOutput, Shake256, Update, XofReader};
use subtle::{Choice, ConstantTimeEq};
use zeroize::Zeroizing;

/// The last input of the combiner, from draft-connolly-cfrg-xwing-kem.
const COMBINER_LABEL: &[u8] = br"\.//^\";

/// An X25519 scalar, point or shared secret.
type CurveBytes = [u8; 32];

pub(crate) struct NativeKem;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct PublicKey {
    lattice_key: EncapsulationKey,
    curve_point: CurveBytes,
}

#[derive(Clone)]
pub(crate) struct PrivateKey {
    seed: Zeroizing<[u8; 32]>,
    lattice_key: DecapsulationKey,
    curve_key: Arc<CurveKey>,
}

#[derive(Clone)]
pub(crate) struct EncapsulatedKey(Array<u8, U1120>);

struct CurveKey {
    private_key: agreement::PrivateKey,
    point: CurveBytes,
}

impl CurveKey {
    fn from_scalar(scalar: &CurveBytes) -> Self {
        let private_key = agreement::PrivateKey::from_private_key(&X25519, scalar).expect("any 32 bytes are a scalar");
        let public_key = private_key.compute_public_key().expect("a scalar has a public key");
        Self { point: public_key.as_ref().try_into().expect("a point has 32 bytes"), private_key }
    }

    /// AWS-LC rejects exactly the points whose shared secret is zero, which this KEM accepts. An error would let one
    /// operator's key fail a whole attempt.
    fn compute_shared_secret(&self, peer_point: &CurveBytes) -> Zeroizing<CurveBytes> {
        let copy_secret = |secret: &[u8]| CurveBytes::try_from(secret).map_err(drop);
        let secret = agreement::agree(&self.private_key, UnparsedPublicKey::new(&X25519, peer_point), (), copy_secret);
        Zeroizing::new(secret.unwrap_or_default())
    }
}

fn combine_secrets(
    lattice_secret: &[u8],
    curve_secret: &CurveBytes,
    ephemeral_point: &CurveBytes,
    recipient_point: &CurveBytes,
) -> SharedSecret<NativeKem> {
    let (mut context, mut secret) = (Context::new(&SHA3_256), SharedSecret::<NativeKem>::default());
    for input in [lattice_secret, curve_secret, ephemeral_point, recipient_point, COMBINER_LABEL] {
        context.update(input);
    }
    secret.0.copy_from_slice(context.finish().as_ref());
    secret
}

/// Only the base mode is used, so the sender's keys are always `None`.
impl Kem for NativeKem {
    type PublicKey = PublicKey;
    type PrivateKey = PrivateKey;
    type EncappedKey = EncapsulatedKey;
    type NSecret = U32;

    const KEM_ID: u16 = XWing::KEM_ID;

    fn sk_to_pk(private_key: &PrivateKey) -> PublicKey {
        let lattice_key = private_key.lattice_key.encapsulation_key().clone();
        PublicKey { lattice_key, curve_point: private_key.curve_key.point }
    }

    fn derive_keypair(key_material: &[u8]) -> (PrivateKey, PublicKey) {
        let mut seed = Zeroizing::new([0; 32]);
        XWing::derive_keypair(key_material).0.write_exact(&mut *seed);
        let private_key = PrivateKey::expand_seed(seed);
        let public_key = Self::sk_to_pk(&private_key);
        (private_key, public_key)
    }

    fn decap(
        private_key: &PrivateKey,
        _sender_key: Option<&PublicKey>,
        EncapsulatedKey(bytes): &EncapsulatedKey,
    ) -> Result<SharedSecret<Self>, HpkeError> {
        let (ciphertext, ephemeral_point) = bytes.split_last_chunk().ok_or(HpkeError::DecapError)?;
        let lattice_secret = private_key.lattice_key.decapsulate_slice(ciphertext);
        let lattice_secret = Zeroizing::new(lattice_secret.map_err(|_| HpkeError::DecapError)?.0);
        let curve_secret = private_key.curve_key.compute_shared_secret(ephemeral_point);
        Ok(combine_secrets(&*lattice_secret, &curve_secret, ephemeral_point, &private_key.curve_key.point))
    }

    fn encap_with_rng(
        public_key: &PublicKey,
        _sender_keys: Option<(&PrivateKey, &PublicKey)>,
        rng: &mut impl CryptoRng,
    ) -> Result<(SharedSecret<Self>, EncapsulatedKey), HpkeError> {
        let (ciphertext, lattice_secret) = public_key.lattice_key.encapsulate_with_rng(rng);
        let (lattice_secret, mut scalar) = (Zeroizing::new(lattice_secret.0), Zeroizing::new([0; 32]));
        rng.fill_bytes(&mut *scalar);
        let ephemeral_key = CurveKey::from_scalar(&scalar);
        let curve_secret = ephemeral_key.compute_shared_secret(&public_key.curve_point);
        let secret = combine_secrets(&*lattice_secret, &curve_secret, &ephemeral_key.point, &public_key.curve_point);
        Ok((secret, EncapsulatedKey(ciphertext.concat(Array::<u8, U32>::from(ephemeral_key.point)))))
    }
}

impl PrivateKey {
    fn expand_seed(seed: Zeroizing<[u8; 32]>) -> Self {
        let mut reader = Shake256::default().chain(&seed[..]).finalize_xof();
        let (mut lattice_seed, mut scalar) = (Zeroizing::new([0; 64]), Zeroizing::new([0; 32]));
        reader.read(&mut *lattice_seed);
        reader.read(&mut *scalar);
        let lattice_key = DecapsulationKey::from_seed((*lattice_seed).into());
        Self { seed, lattice_key, curve_key: CurveKey::from_scalar(&scalar).into() }
    }
}

impl ConstantTimeEq for PrivateKey {
    fn ct_eq(&self, other: &Self) -> Choice {
        self.seed.ct_eq(&*other.seed)
    }
}

impl Serializable for PrivateKey {
    type OutputSize = U32;

    fn write_exact(&self, buffer: &mut [u8]) {
        buffer.copy_from_slice(&*self.seed);
    }
}

impl Deserializable for PrivateKey {
    fn from_bytes(bytes: &[u8]) -> Result<Self, HpkeError> {
        Ok(Self::expand_seed(Zeroizing::new(bytes.try_into().map_err(|_| HpkeError::ValidationError)?)))
    }
}

impl Serializable for PublicKey {
    type OutputSize = U1216;

    fn write_exact(&self, buffer: &mut [u8]) {
        buffer.copy_from_slice(&self.lattice_key.to_bytes().concat(Array::<u8, U32>::from(self.curve_point)));
    }
}

impl Deserializable for PublicKey {
    fn from_bytes(bytes: &[u8]) -> Result<Self, HpkeError> {
        let (lattice_bytes, &curve_point) = bytes.split_last_chunk().ok_or(HpkeError::ValidationError)?;
        let lattice_key = EncapsulationKey::new_from_slice(lattice_bytes).map_err(|_| HpkeError::ValidationError)?;
        Ok(Self { lattice_key, curve_point })
    }
}

impl Serializable for EncapsulatedKey {
    type OutputSize = U1120;

    fn write_exact(&self, buffer: &mut [u8]) {
        buffer.copy_from_slice(&self.0);
    }
}

impl Deserializable for EncapsulatedKey {
    fn from_bytes(bytes: &[u8]) -> Result<Self, HpkeError> {
        bytes.try_into().map(Self).map_err(|_| HpkeError::ValidationError)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Returns the shared secret and the encapsulated key, or `None` if `public_key` is invalid.
    fn encapsulate<K: Kem>(public_key: &[u8], seed: u64) -> Option<(Vec<u8>, Vec<u8>)> {
        let public_key = K::PublicKey::from_bytes(public_key).ok()?;
        let (secret, key) = K::encap_with_rng(&public_key, None, &mut StdRng::seed_from_u64(seed)).unwrap();
        Some((secret.0.to_vec(), key.to_bytes().to_vec()))
    }

    fn decapsulate<K: Kem>(key_material: &[u8], encapsulated_key: &[u8]) -> Vec<u8> {
        let encapsulated_key = K::EncappedKey::from_bytes(encapsulated_key).unwrap();
        K::decap(&K::derive_keypair(key_material).0, None, &encapsulated_key).unwrap().0.to_vec()
    }

    /// Replaces the point at the end of `bytes` with one of low order or with a non-canonical encoding, or damages a byte.
    fn mutate_bytes(bytes: &mut [u8], seed: u64, rng: &mut StdRng) {
        let point = bytes.last_chunk_mut::<32>().unwrap();
        match seed % 6 {
            0 => {}
            1 => *point = [0; 32],
            2 => *point = std::array::from_fn(|index| u8::from(index == 0)),
            3 => *point = [0xff; 32],
            4 => point[31] |= 0x80,
            _ => bytes[rng.random_range(..1088usize)] = 0xff,
        }
    }

    #[test]
    fn valid_and_malformed_inputs_give_the_results_of_the_portable_kem() {
        let mut invalid_key_count = 0;
        for seed in 0..120 {
            let mut rng = StdRng::seed_from_u64(seed);
            let key_material: [u8; 32] = rng.random();
            let mut public_key = NativeKem::derive_keypair(&key_material).1.to_bytes();
            assert_eq!(public_key, XWing::derive_keypair(&key_material).1.to_bytes(), "seed {seed}");

            let (_, mut encapsulated_key) = encapsulate::<XWing>(&public_key, seed).unwrap();
            mutate_bytes(&mut encapsulated_key, seed, &mut rng);
            let expected_secret = decapsulate::<XWing>(&key_material, &encapsulated_key);
            assert_eq!(decapsulate::<NativeKem>(&key_material, &encapsulated_key), expected_secret, "seed {seed}");

            mutate_bytes(&mut public_key, seed, &mut rng);
            let expected = encapsulate::<XWing>(&public_key, seed);
            assert_eq!(encapsulate::<NativeKem>(&public_key, seed), expected, "seed {seed}");
            invalid_key_count += usize::from(expected.is_none());
        }
        assert!(invalid_key_count > 0);
    }
}
