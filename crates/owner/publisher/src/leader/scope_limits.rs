//! What a credential with key prefixes may not do, because it would affect the readers of other keys.

use tpir_protocol::edit::{ErrorCode, ErrorReply, ReserveRequest};
use tpir_protocol::scope::KeyScope;
use tpir_table::{MatrixManifest, Record};

use crate::credentials::{check_key_scope, require_unrestricted_scope};
use crate::session::{Change, Request};
use crate::version_plan::VersionPlan;

/// A reservation with key prefixes adds at most the table's content divided by this.
const RESERVATION_DIVISOR: u64 = 4;

pub fn check_request(request: &Request, scope: &KeyScope, max_value_bytes: u32) -> Result<(), ErrorReply> {
    if request.allow_history_expiry {
        require_unrestricted_scope(scope, "confirm the expiry of history")?;
    }
    match &request.change {
        Change::Edits(edits) => edits.iter().enumerate().try_for_each(|(index, edit)| {
            check_key_scope(scope, edit.get_key()).map_err(|error| error.with_operation_index(index))
        }),
        Change::Index(keys) => keys.iter().try_for_each(|key| check_key_scope(scope, key.as_bytes())),
        Change::Reserve(reservation) if reservation.max_value_bytes > Some(max_value_bytes) => {
            require_unrestricted_scope(scope, "raise max_value_bytes")
        }
        Change::Reserve(_) | Change::IndexBacklog { .. } | Change::SetQuota { .. } | Change::Barrier => Ok(()),
    }
}

/// A reservation is relative to the content of `matrix`, so repeating it adds nothing. Puts grow the table further.
pub fn limit_reservation(reservation: ReserveRequest, scope: &KeyScope, matrix: &MatrixManifest) -> ReserveRequest {
    if scope.is_unrestricted() {
        return reservation;
    }
    ReserveRequest {
        record_count: reservation.record_count.min(matrix.record_count / RESERVATION_DIVISOR),
        total_bytes: reservation.total_bytes.min(matrix.record_bytes / RESERVATION_DIVISOR),
        ..reservation
    }
}

/// The search index limits the share only of the scopes that it knows, so no other may edit.
pub fn register_scope(plan: &mut VersionPlan, scope: &KeyScope) -> Result<(), ErrorReply> {
    if plan.add_scopes(&[scope.get_prefixes()]) {
        return Ok(());
    }
    let message = "the search index has no room for this credential's key prefixes; ask the owner to revoke unused \
                   credentials and run `tpir table relayout`";
    Err(ErrorReply::new(ErrorCode::Forbidden, message))
}

/// The rank decides which records a full list of the search index keeps, whatever their keys.
pub fn check_rank(record: &Record, old_record: Option<&Record>, scope: &KeyScope) -> Result<(), ErrorReply> {
    let max_rank = old_record.map_or(0, |old_record| old_record.hints.rank.max(0));
    if record.hints.rank <= max_rank {
        return Ok(());
    }
    require_unrestricted_scope(scope, &format!("raise the rank of this record above {max_rank}"))
}
