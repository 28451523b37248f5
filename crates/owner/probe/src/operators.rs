//! Following the owner's changes of operators. The probe's keys are random, so it needs none of a reader's limits.

use futures::future::join_all;
use tpir_client::ClientError;
use tpir_pir::OperatorId;
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::root::{MAX_ROOT_MESSAGE_BYTES, ROOT_PATH, RootReply, RootRequest};
use tpir_protocol::{decode, encode};

use crate::request::post_with_timeout;
use crate::{Probe, Report, create_direct_factory};

impl Probe {
    /// Adopts the operators of the newest root document from a serving endpoint of `report`, if they are not the
    /// configured ones. Returns whether it did.
    pub(crate) async fn follow_operator_changes(&mut self, report: &Report) -> Result<bool, ClientError> {
        let (configured, newest) = (self.config.create_verifier().get_root(), self.verifier.get_root());
        let configured_hashes = match configured.serial {
            0 => self.config.operators.iter().map(OperatorDescriptor::compute_hash).collect(),
            _ => configured.operator_hashes.clone(),
        };
        if newest.serial <= configured.serial || newest.operator_hashes == configured_hashes {
            return Ok(false);
        }
        self.outdated_config.get_or_insert_with(|| self.config.clone());
        let (transport, request) =
            (self.create_transport(), encode(&RootRequest { serial: configured.serial, update: None }));
        let fetch_update = async |operator: OperatorId, address: &str| {
            let reply = post_with_timeout(
                &*transport,
                operator,
                address,
                ROOT_PATH,
                request.clone().into(),
                MAX_ROOT_MESSAGE_BYTES,
            );
            let update = decode::<RootReply>(&reply.await.ok()?).ok()?.update?;
            (update.verify(&configured).ok()?? == *newest).then_some(update)
        };
        let requests = report.operators.iter().filter_map(|operator| {
            let endpoint = operator.endpoints.iter().find(|endpoint| endpoint.root_serial == Some(newest.serial))?;
            Some(fetch_update(operator.id, &endpoint.address))
        });
        let Some(update) = join_all(requests).await.into_iter().flatten().next() else { return Ok(false) };

        // The configuration may name a proxy instead of the signed address of an unchanged operator.
        let operators = self.config.operators.iter_mut().zip(configured_hashes);
        for ((operator, hash), signed) in operators.zip(update.operators) {
            if signed.compute_hash() != hash {
                *operator = signed;
            }
        }
        self.config.publisher_key = configured.root_key;
        self.config.root_chain = update.chain.skip_through(configured.serial);
        self.factory = create_direct_factory(&self.config)?;
        Ok(true)
    }
}
