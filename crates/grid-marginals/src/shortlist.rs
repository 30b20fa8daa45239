//! A cavity or a belief in a few bytes: its greatest weights with their labels, and a ceiling on all the others.
//!
//! Unlike a [border](crate::border) of changes it stands by itself, so a tile may read it late, twice or never. Each
//! weight is rounded up, to 11 bits after its first. So the list is an upper bound on every weight.

use seamline_model::Label;

/// So many low bits of an `f32` are dropped. Sixteen then span the 22 nats below 1.
const DROPPED: u32 = 12;
const ONE_BITS: u32 = 1f32.to_bits();
const ENTRY: usize = 3;
const HEAD: usize = 2;

/// The bytes of one list.
#[derive(Clone, Copy)]
pub struct Shortlist<'a>(&'a [u8]);

fn depth(weight: f32) -> u16 {
    (ONE_BITS.saturating_sub(weight.to_bits()) >> DROPPED).min(u16::MAX.into()) as u16
}

fn weight(depth: [u8; 2]) -> f32 {
    f32::from_bits(ONE_BITS - (u32::from(u16::from_le_bytes(depth)) << DROPPED))
}

impl<'a> Shortlist<'a> {
    /// The bytes of a list with so many entries.
    pub const fn bytes(entries: usize) -> usize {
        HEAD + ENTRY * entries
    }

    /// Appends the list of some weights from 0 to 1, of which there are at least `entries`.
    pub fn write(weights: impl Iterator<Item = (Label, f32)>, entries: usize, bytes: &mut Vec<u8>) {
        let mut keys: Vec<u32> = weights.map(|(label, it)| u32::from(depth(it)) << 8 | u32::from(label)).collect();
        let rest = if keys.len() > entries { (*keys.select_nth_unstable(entries).1 >> 8) as u16 } else { u16::MAX };
        keys[..entries].sort_unstable();
        bytes.extend(rest.to_le_bytes());
        keys[..entries].iter().for_each(|key| bytes.extend(&key.to_le_bytes()[..ENTRY]));
    }

    /// The lists that have been written one after another.
    pub fn all_in(bytes: &'a [u8], entries: usize) -> impl Iterator<Item = Shortlist<'a>> {
        bytes.chunks_exact(Self::bytes(entries)).map(Shortlist)
    }

    /// The labels on it with their weights, greatest first.
    pub fn entries(self) -> impl Iterator<Item = (Label, f32)> + 'a {
        self.0[HEAD..].as_chunks::<ENTRY>().0.iter().map(|&[label, low, high]| (label, weight([low, high])))
    }

    /// The weight of a label, if it is on the list.
    pub fn get(self, label: Label) -> Option<f32> {
        self.entries().find(|entry| entry.0 == label).map(|entry| entry.1)
    }

    /// No other label has more weight.
    pub fn rest(self) -> f32 {
        weight([self.0[0], self.0[1]])
    }

    /// Gives every label the most weight that it can have.
    pub fn ceilings(self, weights: &mut [f32]) {
        weights.fill(self.rest());
        self.entries().for_each(|(label, weight)| weights[usize::from(label)] = weight);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_above_every_weight_and_close_to_the_greatest() {
        let mut random = fastrand::Rng::with_seed(1);
        for (labels, entries) in [(2, 2), (18, 18), (19, 18), (256, 5)] {
            let weights: Vec<f32> = (0..labels).map(|_| seamline_model::math::exp_f32(-25.0 * random.f32())).collect();
            let (mut bytes, mut ceilings) = (Vec::new(), vec![0.0; labels]);
            Shortlist::write((0..=u8::MAX).zip(weights.iter().copied()), entries, &mut bytes);
            let list = Shortlist::all_in(&bytes, entries).next().unwrap();
            list.ceilings(&mut ceilings);
            assert!(ceilings.iter().zip(&weights).all(|(ceiling, weight)| ceiling >= weight));
            assert!(list.entries().all(|(label, it)| it < 1.0005 * weights[usize::from(label)] + 3e-10));
            assert!(list.entries().all(|(_, it)| it >= list.rest()));
        }
    }
}
