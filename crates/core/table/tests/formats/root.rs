use tpir_table::*;

use crate::fixture::{TABLE_ID, create_table};

fn create_key(seed: u8) -> SigningKey {
    SigningKey::from_bytes(&[seed; 32])
}

fn create_document(serial: u64, root_seed: u8, delegations: &[(u8, u64, u64, bool)]) -> RootDocument {
    let delegations = delegations.iter().map(|&(seed, first_version, last_version, is_retired)| Delegation {
        key: (&create_key(seed)).into(),
        first_version,
        last_version,
        is_retired,
    });
    let first = RootDocument::from_single_key(TABLE_ID, (&create_key(root_seed)).into());
    RootDocument { serial, delegations: delegations.collect(), ..first }
}

fn append(chain: &RootChain, document: &RootDocument, [previous_seed, seed]: [u8; 2]) -> RootChain {
    chain.append(document, &create_key(previous_seed), &create_key(seed))
}

fn create_verifier() -> ManifestVerifier {
    ManifestVerifier::new(TABLE_ID, (&create_key(1)).into())
}

fn sign_version(seed: u8, version: u64, request_count: u64) -> VerifiedManifest {
    let manifest = Manifest { version, request_count, ..create_table(0).state.manifest().clone() };
    ManifestSigner::new(create_key(seed)).sign(manifest).unwrap()
}

fn is_accepted(verifier: &ManifestVerifier, seed: u8, version: u64) -> bool {
    verifier.verify(sign_version(seed, version, 0).signed()).is_ok()
}

#[test]
fn a_key_signs_only_its_range_and_a_key_retired_without_a_hash_signs_nothing() {
    let reader = create_verifier();
    let node = reader.clone().accept_retirement_manifest();
    assert!(is_accepted(&reader, 1, 5) && !is_accepted(&reader, 11, 5));
    let document = create_document(1, 1, &[(10, 1, 9, true), (11, 5, 20, false)]);
    assert_eq!(reader.update_root(&append(&RootChain::default(), &document, [1, 1])), Ok(true));
    assert_eq!([4, 5, 20, 21].map(|version| is_accepted(&reader, 11, version)), [false, true, true, false]);
    assert!((1..12).all(|version| !is_accepted(&node, 10, version)));
    assert_eq!([9, 10].map(|version| node.verify_stored(sign_version(10, version, 0).signed()).is_ok()), [true, false]);
    assert!(!is_accepted(&reader, 10, 9) && !is_accepted(&node, 1, 5));
}

#[test]
fn nodes_accept_a_retired_key_only_for_the_retirement_manifest_or_an_earlier_stored_one() {
    let reader = create_verifier();
    let node = reader.clone().accept_retirement_manifest();
    let unbound = create_document(1, 1, &[(10, 1, 9, true), (11, 1, u64::MAX, false)]);
    let document = RootDocument { retirement_hash: Some(sign_version(10, 9, 0).hash()), ..unbound.clone() };
    reader.update_root(&append(&RootChain::default(), &document, [1, 1])).unwrap();
    assert_eq!(*node.get_root(), document);
    for (version, request_count, expected) in
        [(8, 0, [false, true]), (9, 0, [true, true]), (9, 1, [false, false]), (10, 0, [false, false])]
    {
        let manifest = sign_version(10, version, request_count);
        assert_eq!([node.verify(manifest.signed()).is_ok(), node.verify_stored(manifest.signed()).is_ok()], expected);
        assert!(reader.verify(manifest.signed()).is_err());
    }
    // Release 0.2.0 must compute the same hash, which confirmations and `tpir owner publish` compare.
    assert_eq!(document.compute_hash(), unbound.compute_hash());
}

#[test]
fn a_verifier_at_any_document_reaches_the_newest_and_never_returns() {
    let mut chains = vec![RootChain::default()];
    for (serial, root_seeds) in (1..).zip([[1, 1], [1, 2], [2, 2], [2, 2], [2, 3], [3, 3]]) {
        chains.push(append(chains.last().unwrap(), &create_document(serial, root_seeds[1], &[]), root_seeds));
    }
    for chain in &chains {
        let verifier = create_verifier();
        verifier.update_root(chain).unwrap();
        verifier.update_root(&chains[6]).unwrap();
        assert!(chains.iter().all(|older| verifier.update_root(older) == Ok(false)));
        assert_eq!(verifier.get_root().serial, 6);
    }
}

#[test]
fn only_the_current_root_key_signs_the_next_document() {
    let verifier = create_verifier();
    let chain = append(&RootChain::default(), &create_document(1, 2, &[(10, 1, 9, false)]), [1, 2]);
    verifier.update_root(&chain).unwrap();
    // The replaced root key, a signing key, a new root that did not sign, and another table.
    for (document, root_seeds) in [
        (create_document(2, 1, &[]), [1, 1]),
        (create_document(2, 10, &[]), [10, 10]),
        (create_document(2, 3, &[]), [2, 2]),
        (RootDocument { table_id: TableId([0; 16]), ..create_document(2, 2, &[]) }, [2, 2]),
    ] {
        assert!(verifier.update_root(&append(&chain, &document, root_seeds)).is_err());
        assert_eq!(verifier.get_root().serial, 1);
    }
}

#[test]
fn no_changed_byte_of_a_chain_is_adopted() {
    let document = RootDocument { retirement_hash: Some([7; 32]), ..create_document(1, 2, &[(10, 1, 9, true)]) };
    let chain = append(&RootChain::default(), &document, [1, 2]);
    assert_eq!(serde_json::from_value::<RootChain>(serde_json::to_value(&chain).unwrap()).unwrap(), chain);
    let bytes = postcard::to_stdvec(&chain).unwrap();
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        let chain = postcard::from_bytes(&altered).unwrap_or_default();
        assert_ne!(create_verifier().update_root(&chain), Ok(true), "byte {index}");
    }
}

#[test]
fn acknowledgment_is_bound_to_its_table_and_version_and_ends_with_its_key() {
    let (verifier, signer) = (create_verifier(), ManifestSigner::new(create_key(1)));
    let acknowledgment = Acknowledgment::sign(&signer, TABLE_ID, 5);
    assert_eq!(acknowledgment.verify(&verifier), Ok(()));
    let mut renumbered = acknowledgment;
    renumbered.version = 6;
    for forged in [renumbered, Acknowledgment::sign(&signer, TableId([0xee; 16]), 5)] {
        assert_eq!(forged.verify(&verifier), Err(TableError::InvalidSignature));
    }
    let document = create_document(1, 1, &[(1, 1, 9, true), (11, 1, u64::MAX, false)]);
    verifier.update_root(&append(&RootChain::default(), &document, [1, 1])).unwrap();
    assert!(acknowledgment.verify(&verifier).is_err() && !acknowledgment.is_key_current(&verifier));
}
