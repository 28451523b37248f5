//! What a scan server opens and what a reader verifies: nothing may open or verify unless it is unmodified.

use std::sync::LazyLock;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use tpir_fixtures::sealing::TestAnnouncer;
use tpir_pir::OperatorId;
use tpir_protocol::deployment::{ClientConfig, OperatorDescriptor};
use tpir_protocol::sealing::{AnnouncedKey, QueryContext};
use tpir_protocol::{decode, encode};
use tpir_sealing::{AnnouncementError, AnnouncementVerifier, VerifiedKey};
use tpir_table::{MatrixId, RootDocument};

use crate::Target;
use crate::fixture::FIXTURE;

const SHARES: &[u8] = &[7; 24];
const CONTEXT: QueryContext =
    QueryContext { version: 1, manifest_hash: [1; 32], matrix: MatrixId::Records, is_full: false, share_count: 1 };

pub(crate) static OPERATORS: LazyLock<SealingOperators> = LazyLock::new(SealingOperators::new);

pub(crate) const SEALED_QUERIES: Target = Target {
    name: "sealed_queries",
    check_input: |input| {
        let opened = OPERATORS.announcer.opening_key.open_query(
            OPERATORS.root.table_id,
            OPERATORS.get_first().id,
            &CONTEXT,
            input,
        );
        assert!(opened.is_err() || opened.is_ok_and(|opened| opened.shares == SHARES));
    },
    create_seeds: || {
        let key = OPERATORS.verify_key(&OPERATORS.announced_keys[0]).unwrap();
        vec![key.seal_shares(&CONTEXT, SHARES, &mut StdRng::seed_from_u64(1)).unwrap().0]
    },
};

pub(crate) const ANNOUNCEMENTS: Target = Target {
    name: "announcements",
    check_input: |input| {
        if let Some(announced) =
            decode::<AnnouncedKey>(input).ok().filter(|announced| OPERATORS.verify_key(announced).is_ok())
        {
            assert_eq!(announced, OPERATORS.announced_keys[0]);
        }
    },
    create_seeds: || vec![encode(&OPERATORS.announced_keys[0])],
};

/// The fixture's deployment with one relay. Its operators share a CA and a key.
pub(crate) struct SealingOperators {
    pub config: ClientConfig,
    pub announcer: TestAnnouncer,
    pub announced_keys: Vec<AnnouncedKey>,
    pub unix_time: Duration,
    root: RootDocument,
}

impl SealingOperators {
    fn new() -> Self {
        let (announcer, mut config) = (TestAnnouncer::from_seed(1), FIXTURE.deployment.to_client_config(None));
        config
            .operators
            .iter_mut()
            .for_each(|operator| operator.ca_certificate_pem.clone_from(&announcer.ca_certificate_pem));
        config.relay_urls = vec!["https://relay.invalid".into()];
        let (root, unix_time) = (FIXTURE.deployment.verify_root().unwrap(), Duration::from_secs(1_800_000_000));
        let announced_keys =
            OperatorId::all().map(|id| announcer.announce_key(id, &root, unix_time.as_secs() + 120)).collect();
        Self { config, announcer, announced_keys, unix_time, root }
    }

    fn get_first(&self) -> &OperatorDescriptor {
        &self.config.operators[0]
    }

    fn verify_key(&self, AnnouncedKey { key, announcement }: &AnnouncedKey) -> Result<VerifiedKey, AnnouncementError> {
        AnnouncementVerifier::new(&self.root, self.unix_time).verify_announcement(self.get_first(), key, announcement)
    }
}
