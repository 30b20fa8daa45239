//! Messages under the commonest class tree, whose labels pay one penalty within their group and the largest outside it.

use crate::simd::{LANES, Lanes, Simd, Vector, Word};

pub(super) struct Groups<W> {
    labels: usize,
    /// The penalty between kin.
    step: W,
    /// For each group, the vectors that have any of its labels, with all bits set in the lanes of the others.
    members: Vec<Vec<(usize, Lanes<W>)>>,
}

impl<W: Word> Groups<W> {
    pub fn recognise(labels: usize, largest: u32, penalty: impl Fn(usize, usize) -> u32) -> Option<Self> {
        let pairs = || (0..labels).flat_map(|x| (0..labels).map(move |y| (x, y)));
        let step = pairs().map(|(x, y)| penalty(x, y)).filter(|&it| it > 0).min()?;
        let eldest: Vec<usize> = (0..labels).map(|x| (0..x).find(|&y| penalty(x, y) == step).unwrap_or(x)).collect();
        let expected = |x: usize, y: usize| u32::from(x != y) * if eldest[x] == eldest[y] { step } else { largest };
        pairs().all(|(x, y)| penalty(x, y) == expected(x, y)).then_some(())?;
        let members = |group: usize| {
            let bar = |label: usize| if eldest.get(label) == Some(&group) { W::ZERO } else { W::MAX };
            let vectors = (0..labels.div_ceil(LANES)).map(|i| (i, std::array::from_fn(|lane| bar(i * LANES + lane))));
            vectors.filter(|(_, bars): &(_, Lanes<W>)| bars.contains(&W::ZERO)).collect()
        };
        Some(Groups {
            labels,
            step: W::of(step),
            members: (0..labels).filter(|&x| eldest[x] == x).map(members).collect(),
        })
    }

    /// The least word of `outgoing` is 0.
    #[inline(always)]
    pub fn send<S: Simd>(&self, strength: W, cap: W, outgoing: &mut [Lanes<W>]) {
        let (load, splat) = (W::In::<S>::load, W::In::<S>::splat);
        for members in &self.members {
            let mut least = splat(cap);
            for (i, bars) in members {
                least = least.min(load(&outgoing[*i]).or(load(bars)));
            }
            let most = splat(least.least() + strength * self.step);
            for (i, bars) in members {
                outgoing[*i] = load(&outgoing[*i]).min(most.or(load(bars))).min(splat(cap)).lanes();
            }
        }
        outgoing.as_flattened_mut()[self.labels..].fill(cap);
    }
}
