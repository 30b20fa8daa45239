use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::simd::{Isa, Plain, vectorised};

fn table(labels: usize, penalty: impl Fn(usize, usize) -> usize) -> Vec<u32> {
    (0..labels * labels).map(|i| penalty(i / labels, i % labels) as u32).collect()
}

fn truncated_linear(labels: usize) -> Vec<u32> {
    table(labels, |x, y| 3 * x.abs_diff(y).min(9))
}

/// Three levels, with labels shuffled across the families and a floor of 2.
fn hierarchy(labels: usize) -> Vec<u32> {
    table(labels, |x, y| 2 + usize::from(x != y) + 2 * usize::from(x % 6 != y % 6) + 4 * usize::from(x % 2 != y % 2))
}

fn has_tree(table: &[u32], labels: usize) -> bool {
    Penalty::<u16>::new(Some(table), labels).table.is_some_and(|table| table.tree.is_some())
}

#[test]
fn structure_is_recognised_in_a_table() {
    let potts = Penalty::<u16>::new(Some(&table(5, |x, y| 2 + 7 * usize::from(x != y))), 5);
    assert_eq!((potts.is_potts(), potts.floor, potts.step), (true, 2, 7));
    assert!(has_tree(&truncated_linear(40), 40));
    assert!(has_tree(&hierarchy(180), 180));
    assert!(!has_tree(&table(20, |x, y| x.abs_diff(y).pow(2).min(7)), 20));
    assert!(!has_tree(&table(20, |x, y| x.saturating_sub(y)), 20));
}

fn any_table() -> impl Strategy<Value = (usize, Vec<u32>)> {
    (2..70usize)
        .prop_flat_map(|n| (Just(n), prop_oneof![vec(0..30u32, n * n), Just(truncated_linear(n)), Just(hierarchy(n))]))
}

proptest! {
    #[test]
    fn fast_messages_equal_plain_ones((labels, table) in any_table(), costs in vec(0..900u16, 80), strength in 0..200u16) {
        let penalty = Penalty::<u16>::new(Some(&table), labels);
        let mut outgoing = costs.as_chunks().0[..labels.div_ceil(LANES)].to_vec();
        level::<Plain, u16>(&mut outgoing, penalty.cap(strength));
        for way in [Way::Forward, Way::Backward] {
            let mut plain = outgoing.clone();
            let plain_constant = penalty.send::<Plain>(way, strength, &mut plain);
            for isa in Isa::available() {
                let mut fast = outgoing.clone();
                let constant = vectorised!(isa, S => penalty.send::<S>(way, strength, &mut fast));
                prop_assert_eq!((constant, &fast), (plain_constant, &plain));
            }
        }
    }
}
