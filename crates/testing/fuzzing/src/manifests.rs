//! Signed manifests: only the publisher's own bytes verify, and a draft never passes for a version.

use tpir_table::{LayoutId, SignedManifest};

use crate::Target;
use crate::fixture::FIXTURE;

pub(crate) const MANIFESTS: Target = Target { name: "manifests", check_input, create_seeds };

fn check_input(input: &[u8]) {
    let (signed, verifier) = (SignedManifest::from(input.to_vec()), FIXTURE.deployment.create_verifier());
    let (claimed_version, seeds) = (signed.get_claimed_version(), create_seeds());
    for (result, expected_bytes) in [verifier.verify(&signed), verifier.verify_draft(&signed)].into_iter().zip(seeds) {
        assert_eq!(result.ok().map(|manifest| manifest.version), (input == expected_bytes).then_some(claimed_version));
    }
}

/// Returns a version and a draft.
fn create_seeds() -> Vec<Vec<u8>> {
    let draft = FIXTURE.manifest.create_draft(LayoutId([5; 16]), FIXTURE.manifest.matrices.clone());
    [&FIXTURE.manifest, &FIXTURE.signer.sign(draft).unwrap()].map(|manifest| manifest.signed().as_bytes().into()).into()
}
