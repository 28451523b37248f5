//! Decides who spoiled one of the relay's own quorum queries, given that at most two operators lie.
//!
//! Every operator answers each of the five masks again, as a share of a full query. Correct answers to one share lie on a
//! line. A wrong line has at most two liars' answers and one correct one, so a line with four answers is the correct one.

use tpir_pir::audit::are_answers_collinear;
use tpir_pir::{MAX_FAULT_COUNT, OperatorId, OperatorSet, split_planes};

const MIN_LINE_ANSWER_COUNT: usize = MAX_FAULT_COUNT + 2;

/// One member's answer to its mask, and the operators' answers to the share that contains that mask.
pub(super) struct AuditedMask {
    pub member: OperatorId,
    pub answer: Vec<u8>,
    pub share_answers: Vec<(OperatorId, Vec<u8>)>,
}

/// Returns the operators that contradict the correct line or their own answer. If there are none, returns the members that
/// did not confirm their answers, since one of them has lied, unless they are too many to avoid.
pub(super) fn find_suspects(masks: &[AuditedMask]) -> OperatorSet {
    let (mut liars, mut unconfirmed) = (OperatorSet::default(), OperatorSet::default());
    for AuditedMask { member, answer, share_answers } in masks {
        let outliers = find_outliers(share_answers);
        liars |= outliers.unwrap_or_default();
        let member_set = OperatorSet::from_iter([*member]);
        match share_answers.iter().find(|(operator, _)| operator == member) {
            Some((_, share_answer)) if split_planes(share_answer)[0] != *answer => liars |= member_set,
            Some(_) if outliers.is_some() => {}
            _ => unconfirmed |= member_set,
        }
    }
    if liars.is_empty() && unconfirmed.len() <= MAX_FAULT_COUNT { unconfirmed } else { liars }
}

/// Returns the operators whose answers to one share are off the correct line, or `None` if no line has enough answers.
pub(super) fn find_outliers(share_answers: &[(OperatorId, Vec<u8>)]) -> Option<OperatorSet> {
    let answers = Vec::from_iter(share_answers.iter().map(|(operator, answer)| (*operator, answer.as_slice())));
    let mut pairs = (0..answers.len()).flat_map(|first| (0..first).map(move |second| (first, second)));
    pairs.find_map(|(first, second)| {
        let is_on_line = |&index: &usize| {
            index == first || index == second || are_answers_collinear(&[first, second, index].map(|at| answers[at]))
        };
        let outlier_indexes = (0..answers.len()).filter(|index| !is_on_line(index));
        let outliers = OperatorSet::from_iter(outlier_indexes.map(|index| answers[index].0));
        (answers.len() - outliers.len() >= MIN_LINE_ANSWER_COUNT).then_some(outliers)
    })
}

#[cfg(test)]
mod tests {
    use tpir_pir::{BLOCK_BYTES, PLANE_BYTES, PLANE_COUNT};

    use super::*;

    fn create_set(ids: &[u8]) -> OperatorSet {
        OperatorSet::ALL.filter(|id| ids.contains(&id.get()))
    }

    /// Returns correct answers of operators 1 to 5 to their masks, and of every operator to the shares.
    fn create_masks() -> Vec<AuditedMask> {
        let create_mask = |member: OperatorId| {
            let share_answer = Vec::from_iter((0..BLOCK_BYTES).map(|index| index as u8 ^ member.get()));
            let share_answers = OperatorId::all().map(|operator| (operator, share_answer.clone())).collect();
            AuditedMask { member, answer: share_answer[..PLANE_BYTES].into(), share_answers }
        };
        OperatorId::all().take(5).map(create_mask).collect()
    }

    #[test]
    fn two_liars_cannot_implicate_an_honest_operator_with_any_errors_in_one_symbol() {
        for (first, second) in (0..7).flat_map(|first| (0..first).map(move |second| (first, second))) {
            for (first_error, second_error) in (1..8).flat_map(|error| (1..8).map(move |other| (error, other))) {
                let mut masks = create_masks();
                for (index, error) in [(first, first_error), (second, second_error)] {
                    for plane_index in 0..PLANE_COUNT {
                        masks[2].share_answers[index].1[plane_index * PLANE_BYTES] ^= error >> plane_index & 1;
                    }
                }
                assert_eq!(find_suspects(&masks), create_set(&[first as u8 + 1, second as u8 + 1]));
            }
        }
    }

    #[test]
    fn a_liar_is_named_if_it_answers_the_audit_correctly_or_not_at_all() {
        let mut masks = create_masks();
        assert!(find_suspects(&masks).is_empty());
        masks[3].answer[7] ^= 1;
        masks.iter_mut().for_each(|mask| mask.share_answers.retain(|(operator, _)| operator.get() != 1));
        assert_eq!(find_suspects(&masks), create_set(&[4]));

        masks.iter_mut().for_each(|mask| mask.share_answers.retain(|(operator, _)| operator.get() != 4));
        assert_eq!(find_suspects(&masks), create_set(&[1, 4]));
        masks.iter_mut().for_each(|mask| mask.share_answers.retain(|(operator, _)| operator.get() != 5));
        assert!(find_suspects(&masks).is_empty());
    }
}
