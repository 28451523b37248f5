//! A query whose version is resolved and whose share has the right length.

use std::sync::Arc;

use bytes::Bytes;
use tpir_protocol::feed::Shard;
use tpir_protocol::lookup::QueryKind;
use tpir_scan_engine::PartLayout;
use tpir_table::{Geometry, MatrixId};

use crate::version::Version;

#[derive(Clone)]
pub(crate) struct Query {
    pub version: Arc<Version>,
    pub matrix: MatrixId,
    pub kind: QueryKind,
    pub share: Bytes,
}

impl Query {
    pub fn geometry(&self) -> Geometry {
        self.version.manifest.matrices[self.matrix].geometry
    }

    pub fn get_part_layout(&self, shard: Shard) -> PartLayout {
        PartLayout { shard, geometry: self.geometry(), product: self.kind.into() }
    }

    pub fn get_answer_bytes(&self) -> usize {
        self.get_part_layout(Shard::WHOLE).byte_count()
    }
}
