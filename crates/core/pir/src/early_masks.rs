//! Masks of which three are drawn before the row is known.
//!
//! Any three masks of a query are uniform and independent of its row, so they can come first. The polynomial through
//! them and the row then determine the other two. All five have exactly the distribution of [`crate::generate_masks`].

use rand_core::CryptoRng;

use crate::field::Element;
use crate::share::{Sharing, compute_mask_selector};
use crate::{OperatorId, QUORUM_SIZE, Quorum, Share};

/// Number of masks that are independent of the row.
pub const EARLY_MASK_COUNT: usize = 3;

/// The secret behind three early masks. Two completions would show one operator the groups of both rows, so the type has no
/// `Clone`, `Debug` or encoding, and its one use consumes it.
///
/// ```compile_fail,E0382
/// fn complete_twice(completion: tpir_pir::MaskCompletion) {
///     completion.complete_masks(0);
///     completion.complete_masks(1);
/// }
/// ```
///
/// ```compile_fail,E0599
/// fn copy_completion(completion: tpir_pir::MaskCompletion) {
///     completion.clone();
/// }
/// ```
pub struct MaskCompletion {
    quorum: Quorum,
    members: [OperatorId; QUORUM_SIZE],
    sharing: Sharing,
}

/// Generates the masks of the first three of `members`.
///
/// # Panics
///
/// If `members` are not distinct.
pub fn generate_early_masks(
    members: [OperatorId; QUORUM_SIZE],
    group_count: u32,
    rng: &mut (impl CryptoRng + ?Sized),
) -> ([Share; EARLY_MASK_COUNT], MaskCompletion) {
    let quorum = Quorum::new(members.into_iter().collect()).expect("`members` are distinct");
    let sharing = Sharing::draw(group_count, rng);
    let selection = sharing.select_group(0);
    let masks = std::array::from_fn(|index| sharing.evaluate_mask(quorum, members[index], &selection, Element::ZERO));
    (masks, MaskCompletion { quorum, members, sharing })
}

impl MaskCompletion {
    /// Returns the masks of the last two members, with which the five select row `row_index`. The running time is
    /// independent of `row_index`.
    pub fn complete_masks(self, row_index: u32) -> [Share; QUORUM_SIZE - EARLY_MASK_COUNT] {
        let (early_members, late_members) = self.members.split_at(EARLY_MASK_COUNT);
        let selection = self.sharing.select_group(row_index);
        let compute_selector = |member| compute_mask_selector(self.quorum, member, row_index);
        std::array::from_fn(|index| {
            // Adding the polynomial through the early members' selectors to the selected group's cancels those selectors.
            let (member, point) = (late_members[index], late_members[index].to_point());
            let selector = early_members.iter().fold(compute_selector(member), |sum, &early_member| {
                let other_points = early_members.iter().filter(|&&id| id != early_member).map(|id| id.to_point());
                sum + other_points.fold(compute_selector(early_member), |product, other_point| {
                    product * (point + other_point) * (early_member.to_point() + other_point).invert()
                })
            });
            self.sharing.evaluate_mask(self.quorum, member, &selection, selector)
        })
    }
}
