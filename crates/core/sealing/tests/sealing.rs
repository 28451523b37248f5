//! Announcements, sealed queries and pads, through the interfaces of a reader and a scan server.

use std::convert::Infallible;
use std::time::{Duration, UNIX_EPOCH};

use rand_core::{TryCryptoRng, TryRng};
use tpir_fixtures::sealing::TestAnnouncer;
use tpir_fixtures::table::get_signing_key;
use tpir_pir::{OperatorId, xor_bytes};
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::sealing::{AnnouncedKey, QueryContext};
use tpir_sealing::{AnnouncementError, AnnouncementVerifier, OpeningKey, SealingError, VerifiedKey};
use tpir_table::{MatrixId, RootDocument, TableId};

const TABLE_ID: TableId = TableId([1; 16]);
const CONTEXT: QueryContext =
    QueryContext { version: 9, manifest_hash: [2; 32], matrix: MatrixId::Index, is_full: false, share_count: 2 };

/// Yields the bytes 0, 1, 2 and so on, so that another implementation can reproduce the vectors.
struct CountingRng(u8);

impl TryRng for CountingRng {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        rand_core::utils::next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        rand_core::utils::next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        for byte in bytes {
            (*byte, self.0) = (self.0, self.0.wrapping_add(1));
        }
        Ok(())
    }
}

impl TryCryptoRng for CountingRng {}

#[derive(Clone)]
struct Inputs {
    root: RootDocument,
    descriptor: OperatorDescriptor,
    announced: AnnouncedKey,
    unix_seconds: u64,
}

impl Inputs {
    fn new(announcer: &TestAnnouncer) -> Self {
        let root = RootDocument::from_single_key(TABLE_ID, (&get_signing_key()).into());
        let (id, unix_seconds) = (get_operator(3), UNIX_EPOCH.elapsed().unwrap().as_secs());
        let descriptor = OperatorDescriptor {
            id,
            name: String::new(),
            mirror_address: String::new(),
            endpoints: Vec::new(),
            browser_urls: Vec::new(),
            ca_certificate_pem: announcer.ca_certificate_pem.clone(),
        };
        Self { announced: announcer.announce_key(id, &root, unix_seconds + 120), root, descriptor, unix_seconds }
    }

    fn verify_key(&self) -> Result<VerifiedKey, AnnouncementError> {
        let verifier = AnnouncementVerifier::new(&self.root, Duration::from_secs(self.unix_seconds));
        verifier.verify_announcement(&self.descriptor, &self.announced.key, &self.announced.announcement)
    }
}

fn get_operator(id: u8) -> OperatorId {
    OperatorId::new(id).unwrap()
}

#[test]
fn an_announcement_verifies_only_if_every_field_is_the_signed_and_current_one() {
    use AnnouncementError::*;
    let (announcer, outsider) = (TestAnnouncer::generate(), TestAnnouncer::generate());
    let (valid, foreign) = (Inputs::new(&announcer), Inputs::new(&outsider));
    let announce_again = |inputs: &mut Inputs| {
        inputs.announced = announcer.announce_key(inputs.descriptor.id, &inputs.root, inputs.unix_seconds + 120);
    };
    type ChangeInputs<'a> = &'a dyn Fn(&mut Inputs);
    let cases: [(ChangeInputs, Option<AnnouncementError>); 13] = [
        (&|inputs| inputs.unix_seconds += 119, None),
        (&|inputs| inputs.unix_seconds += 120, Some(Expired)),
        (&|inputs| inputs.unix_seconds -= 60, None),
        (&|inputs| inputs.unix_seconds -= 61, Some(NotYetValid)),
        (&|inputs| inputs.announced.announcement.expires_at_unix_seconds += 1, Some(InvalidSignature)),
        (&|inputs| inputs.root.serial += 1, Some(OtherRoot)),
        (
            &|inputs| {
                inputs.root.serial += 1;
                inputs.announced.announcement.root_hash = inputs.root.compute_hash();
            },
            Some(InvalidSignature),
        ),
        (&|inputs| inputs.descriptor.id = get_operator(4), Some(InvalidSignature)),
        (&|inputs| inputs.announced.key.public_key = foreign.announced.key.public_key.clone(), Some(InvalidSignature)),
        (&|inputs| inputs.announced = foreign.announced.clone(), Some(InvalidCertificate)),
        (&|inputs| inputs.announced.key.certificate.truncate(100), Some(InvalidCertificate)),
        (
            &|inputs| {
                inputs.root.revoked_node_keys.push(announcer.hash_node_key());
                announce_again(inputs);
            },
            Some(Revoked),
        ),
        (
            &|inputs| {
                inputs.unix_seconds += 3 * 24 * 60 * 60;
                announce_again(inputs);
            },
            Some(InvalidCertificate),
        ),
    ];
    for (index, (modify, expected)) in cases.into_iter().enumerate() {
        let mut inputs = valid.clone();
        modify(&mut inputs);
        assert_eq!(inputs.verify_key().err(), expected, "case {index}");
    }
}

#[test]
fn a_verified_key_stops_being_current_at_its_expiry_and_under_another_root() {
    let inputs = Inputs::new(&TestAnnouncer::generate());
    let (key, next_root) = (inputs.verify_key().unwrap(), RootDocument { serial: 1, ..inputs.root.clone() });
    for (root, elapsed_seconds, expected) in
        [(&inputs.root, 119, true), (&inputs.root, 120, false), (&next_root, 0, false)]
    {
        let verifier = AnnouncementVerifier::new(root, Duration::from_secs(inputs.unix_seconds + elapsed_seconds));
        assert_eq!(verifier.is_key_current(&key), expected);
    }
}

#[test]
fn a_query_opens_only_for_its_key_table_operator_and_context() {
    let announcer = TestAnnouncer::generate();
    let (ciphertext, _) =
        Inputs::new(&announcer).verify_key().unwrap().seal_shares(&CONTEXT, b"shares", &mut rand::rng()).unwrap();
    let open_query = |key: &OpeningKey, table_id, operator, context, ciphertext: &[u8]| {
        key.open_query(table_id, get_operator(operator), &context, ciphertext).map(|opened| opened.shares)
    };
    let key = &announcer.opening_key;
    assert_eq!(open_query(key, TABLE_ID, 3, CONTEXT, &ciphertext), Ok(b"shares".into()));
    let other_contexts = [
        QueryContext { manifest_hash: [3; 32], ..CONTEXT },
        QueryContext { matrix: MatrixId::Records, ..CONTEXT },
        QueryContext { is_full: true, ..CONTEXT },
        QueryContext { share_count: 1, ..CONTEXT },
    ];
    let mut results = Vec::from(other_contexts.map(|context| open_query(key, TABLE_ID, 3, context, &ciphertext)));
    results.push(open_query(&OpeningKey::from_seed(&[0; 32]), TABLE_ID, 3, CONTEXT, &ciphertext));
    results.push(open_query(key, TableId([9; 16]), 3, CONTEXT, &ciphertext));
    results.push(open_query(key, TABLE_ID, 4, CONTEXT, &ciphertext));
    // The ML-KEM ciphertext, the X25519 key, the shares and the tag.
    for index in [0, 1100, 1121, ciphertext.len() - 1] {
        let mut modified = ciphertext.clone();
        modified[index] ^= 1;
        results.extend([&modified, &ciphertext[..index]].map(|bytes| open_query(key, TABLE_ID, 3, CONTEXT, bytes)));
    }
    assert!(results.iter().all(|result| *result == Err(SealingError)), "{results:?}");
}

#[test]
fn no_pad_repeats_across_shares_replays_or_attempts_and_the_reader_removes_each() {
    const ANSWER_BYTES: usize = 10_000;
    let announcer = TestAnnouncer::generate();
    let (key, mut blocks) = (Inputs::new(&announcer).verify_key().unwrap(), Vec::new());
    for _attempt in 0..2 {
        let (ciphertext, secret) = key.seal_shares(&CONTEXT, b"shares", &mut rand::rng()).unwrap();
        for _replay in 0..2 {
            let padder =
                announcer.opening_key.open_query(TABLE_ID, get_operator(3), &CONTEXT, &ciphertext).unwrap().padder;
            let mut pads = [[0; ANSWER_BYTES]; 2];
            let nonce = padder.pad_answers(pads.iter_mut().map(|pad| &mut pad[..]), &mut rand::rng());
            blocks.extend(pads.as_flattened().chunks(16).map(<[u8]>::to_vec));
            for (share_index, pad) in (0..).zip(&pads) {
                let mut answer = [7; ANSWER_BYTES];
                xor_bytes(&mut answer, pad);
                secret.remove_pad(&nonce, share_index, &mut answer);
                assert!(answer == [7; ANSWER_BYTES]);
            }
        }
    }
    let block_count = blocks.len();
    blocks.sort();
    blocks.dedup();
    assert_eq!(blocks.len(), block_count);
}

#[test]
fn sealing_and_pads_match_the_vectors() {
    let announcer = TestAnnouncer::from_seed(4);
    let key = Inputs::new(&announcer).verify_key().unwrap();
    let (ciphertext, _) = key.seal_shares(&CONTEXT, &[5; 48], &mut CountingRng(0)).unwrap();
    let padder = announcer.opening_key.open_query(TABLE_ID, get_operator(3), &CONTEXT, &ciphertext).unwrap().padder;
    let mut pads = [[0; 80]; 2];
    let nonce = padder.pad_answers(pads.iter_mut().map(|pad| &mut pad[..]), &mut CountingRng(0));
    let values: [(&str, &[u8]); 6] = [
        ("public_key", announcer.opening_key.get_public_key()),
        ("key_id", &key.get_id()),
        ("ciphertext", &ciphertext),
        ("nonce", &nonce),
        ("pad_0", &pads[0]),
        ("pad_1", &pads[1]),
    ];
    let actual = values.map(|(name, bytes)| format!("{name} {}", hex::encode(bytes)));
    let expected = include_str!("sealing_vectors.txt").lines().filter(|line| !line.starts_with('#'));
    assert!(actual.iter().eq(expected), "\n{}", actual.join("\n"));
}
