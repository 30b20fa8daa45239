//! Expansion moves (Boykov, Veksler and Zabih 2001), for where rounding is poor: blanks, ties and strong coupling.
//!
//! Each pixel of an area keeps its label or takes one label `t`, and a minimum cut finds the best such choice. An edge
//! with the charges `A` (both keep), `B` (the second takes), `C` (the first takes) and `D` (both take) is
//!
//! ```text
//! A  +  (C - A - h) [first takes]  +  (D - C + h) [second takes]
//!    +  (B + C - A - D - h) [only the second takes]  +  h [only the first takes]
//! ```
//!
//! for any `h`; half of `B + C - A - D` keeps even areas free of flow. Where a table makes that negative it is raised
//! to 0, and so the result is only a proposal, to be fused with the labeling.
//!
//! With a label of its own in place of `t` for each pixel, the same cut is a fusion move (Lempitsky and others 2010).

use seamline_model::Label;

use super::{Cut, Terms, arms, differences, fuse, place};

/// Takes into `labels` the best part of `proposal`, which may be any set of the pixels at which they differ.
pub fn fuse_by_cut(terms: &impl Terms, labels: &mut [Label], proposal: &[Label]) {
    let pixels = differences(labels, proposal).into_iter().map(|pixel| place(terms, pixel));
    move_to(terms, labels, |pixel| proposal[pixel], pixels, &mut Cut::new(proposal.len()));
}

/// Lets each of some `pixels` keep its label or take the `proposed` one, whichever is best for all together.
pub fn move_to(
    terms: &impl Terms,
    labels: &mut [Label],
    proposed: impl Fn(usize) -> Label,
    pixels: impl Iterator<Item = (usize, usize)>,
    cut: &mut Cut,
) {
    cut.clear();
    for place in pixels {
        let pixel = place.0 * terms.size().1 + place.1;
        let (old, new) = (labels[pixel], proposed(pixel));
        if old != new
            && let (Some(keep), Some(take)) = (terms.cost(place, old), terms.cost(place, new))
        {
            cut.add_node(pixel, take - keep);
        }
    }
    for node in 0..cut.nodes() {
        let pixel = cut.pixel(node);
        for (side, arm) in arms(terms, place(terms, pixel)).into_iter().enumerate() {
            let (own, theirs, new) = (labels[pixel], labels[arm.other], proposed(pixel));
            let (a, c) = (arm.charge(terms, own, theirs), arm.charge(terms, new, theirs));
            match cut.node(arm.other).filter(|_| arm.other != pixel) {
                None => cut.add_cost(node, c - a),
                Some(other) if arm.is_first => {
                    let their_new = proposed(arm.other);
                    let (b, d) = (arm.charge(terms, own, their_new), arm.charge(terms, new, their_new));
                    let both = (b + c - a - d).max(0);
                    cut.add_cost(node, c - a - both / 2);
                    cut.add_cost(other, d - c + both / 2);
                    cut.add_edge(node, side, other, both - both / 2, both / 2);
                }
                Some(_) => {}
            }
        }
    }
    let mut takers = cut.solve().peekable();
    if takers.peek().is_none() {
        return;
    }
    let mut proposal = labels.to_vec();
    takers.for_each(|pixel| proposal[pixel] = proposed(pixel));
    fuse(terms, labels, &proposal);
}
