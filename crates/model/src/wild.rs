//! Values that lie so far from all others that they must not set a scale, such as an unusual code for missing data.

use std::ops::RangeInclusive;

/// Between a wild value and the others lies a gap of so many times their range.
const GAP_MIN: f64 = 8.0;
/// On either side, at most one value in so many is wild, unless all those are one code.
const WILD_ONE_IN: usize = 200;
/// Among fewer different values, a frequent one is no code for missing data, but one more class.
const DISTINCT_MIN: usize = 32;

/// The range of the values that are not wild, from a fair sample and some `extremes` that it may have missed. It holds the
/// `typical` values in any case.
pub fn tame_range(mut values: Vec<f32>, extremes: &[f32], typical: &[f32]) -> RangeInclusive<f32> {
    values.sort_unstable_by(f32::total_cmp);
    let few = values.len().div_ceil(WILD_ONE_IN);
    if values.len() < DISTINCT_MIN {
        return f32::MIN..=f32::MAX;
    }
    let mut ends = [values[few], values[values.len() - 1 - few]];
    values.extend(extremes);
    values.sort_unstable_by(f32::total_cmp);
    values.dedup();
    if values.len() > DISTINCT_MIN {
        ends = [ends[0].max(values[1]).min(ends[1]), ends[1].min(values[values.len() - 2]).max(ends[0])];
    }
    let ends = typical.iter().fold(ends, |[least, most], &it| [least.min(it), most.max(it)]);
    let [mut low, mut high] = ends.map(|end| values.partition_point(|&it| it < end).min(values.len() - 1));
    let distance = |from: usize, to: usize| Some(f64::from(*values.get(to)?) - f64::from(*values.get(from)?));
    loop {
        let [below, above] = [distance(low.wrapping_sub(1), low), distance(high, high + 1)];
        let Some(gap) = below.into_iter().chain(above).reduce(f64::min) else { break };
        if low < high && Some(gap / GAP_MIN) > distance(low, high) {
            break;
        }
        if below == Some(gap) { low -= 1 } else { high += 1 }
    }
    values[low]..=values[high]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn beside_a_thousand(others: &[f32], typical: &[f32]) -> RangeInclusive<f32> {
        tame_range((0..1000).map(|it| it as f32).chain(others.iter().copied()).collect(), &[], typical)
    }

    #[test]
    fn a_few_values_or_one_code_beyond_a_gap_are_wild() {
        assert_eq!(beside_a_thousand(&[-1e9, 2e4, 3e4], &[]), 0.0..=999.0);
        assert_eq!(beside_a_thousand(&[-77_777.0; 3000], &[]), 0.0..=999.0);
        assert_eq!(tame_range([[0.0; 500], [1.0; 500]].concat(), &[1e6], &[]), 0.0..=1.0);
    }

    #[test]
    fn a_long_tail_a_typical_value_and_a_rare_flag_are_not() {
        assert_eq!(beside_a_thousand(&[5e3, 2e4, 1e5], &[]), 0.0..=1e5);
        assert_eq!(beside_a_thousand(&[2e4, 3e4], &[2e4]), 0.0..=3e4);
        assert_eq!(tame_range([0.0; 999].into_iter().chain([1.0]).collect(), &[], &[]), 0.0..=1.0);
        assert_eq!(tame_range([[1.0; 50], [2.0; 50], [90.0; 50]].concat(), &[], &[]), 1.0..=90.0);
    }
}
