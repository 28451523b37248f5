//! What a quorum query does about a member that has failed or is late. The inputs are reply kinds and time only.
//!
//! A resend is the identical mask to the same operator, so it reveals nothing and costs one scan instead of five.

use std::time::Duration;

use tpir_pir::{OperatorId, OperatorSet, QUORUM_SIZE};

use super::round::{Round, STALL_LATENCY_FACTOR};
use super::session::SessionState;

pub(super) const MAX_RESEND_COUNT: u32 = 2;
/// A member is not late while bytes have arrived within this time, or within a fifth of the typical latency.
const MIN_QUIET_INTERVAL: Duration = Duration::from_millis(20);

pub(super) enum Action {
    WaitUntil(Duration),
    Resend(OperatorSet),
    /// Start another attempt. This one still completes the lookup if its answers arrive first.
    Escalate,
}

/// Another quorum would be chosen from the `usable` operators.
pub(super) fn choose_action(round: &Round, session: &SessionState, usable: OperatorSet, now: Duration) -> Action {
    let is_first_request = round.filter_members(|member| member.resend_count == 0);
    let (failed, pending) = (round.list_failed(), round.list_pending());
    // A connection that the server has just closed fails once.
    if !failed.is_empty() && round.list_refusers().is_empty() && (failed - is_first_request).is_empty() {
        return Action::Resend(failed);
    }
    let stall_deadline = round.compute_stall_deadline(&session.statuses);
    if !round.can_progress() || now >= stall_deadline {
        return Action::Escalate;
    }
    let Some(latency) = round.get_typical_latency() else { return Action::WaitUntil(stall_deadline) };
    let late_at = compute_late_time(round, session, latency);
    if now < late_at {
        return Action::WaitUntil(late_at.min(stall_deadline));
    }
    let can_resend = (pending - round.filter_members(|member| member.resend_count < MAX_RESEND_COUNT)).is_empty();
    // Another quorum would add five scans to servers that have no room for one.
    if !(pending & round.filter_members(|member| member.is_busy)).is_empty() {
        return if can_resend { Action::Resend(pending) } else { Action::WaitUntil(stall_deadline) };
    }
    let may_answer_resend = |operator: OperatorId| match is_first_request.contains(operator) {
        true => !session.operators.seems_paused(operator, &session.statuses, now),
        false => session.statuses.has_replied_since(operator, round.started_at() + latency),
    };
    if (usable - pending).len() >= QUORUM_SIZE && !(can_resend && pending.iter().all(may_answer_resend)) {
        Action::Escalate
    } else if can_resend {
        Action::Resend(pending)
    } else {
        Action::WaitUntil(stall_deadline)
    }
}

/// A member is late after 1.25 times the typical `latency`, once the link is quiet. A liar that keeps sending postpones
/// this only to four times that latency.
fn compute_late_time(round: &Round, session: &SessionState, latency: Duration) -> Duration {
    let pending_members = round.list_pending().iter().filter_map(|operator| round.get_member(operator));
    let sent_at = pending_members.map(|member| member.sent_at).max().unwrap_or_default();
    let quiet_interval = MIN_QUIET_INTERVAL.max(latency / 5);
    let transfer_time = session.statuses.get_slow_transfer_time(round.started_at() + quiet_interval);
    let transfer_time = transfer_time.min(sent_at + latency * (STALL_LATENCY_FACTOR - 1));
    let active_at = transfer_time.max(round.get_last_success_time()).max(sent_at + latency);
    (sent_at + latency * 5 / 4).max(active_at + quiet_interval)
}
