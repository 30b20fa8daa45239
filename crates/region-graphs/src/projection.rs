//! The map from a table's entries to those of a table over some of its variables. Last variable fastest.

use super::width::{FORBIDDEN, Score};

use super::scores::{Heat, add, is_forbidden, max};

/// The entries come in runs along which the target stands still or moves evenly. A run's first target is the sum of an
/// outer and an inner start, so that the map is far smaller than the table.
#[derive(Clone, Debug)]
pub(crate) struct Projection {
    outer: Vec<u32>,
    inner: Vec<u32>,
    run: usize,
    step: usize,
}

impl Projection {
    /// From a table whose variables have `sizes` labels, to one over those at `places`, in that order.
    pub fn new(sizes: &[u32], places: &[usize]) -> Projection {
        let mut axes: Vec<(u32, u32)> = sizes.iter().map(|&size| (size, 0)).collect();
        places.iter().rev().fold(1, |stride, &place| {
            axes[place].1 = stride;
            stride * sizes[place]
        });
        axes.retain(|&(size, _)| size > 1);
        let (mut run, step) = axes.pop().unwrap_or((1, 0));
        while let Some((size, _)) = axes.pop_if(|&mut (_, stride)| stride == run * step) {
            run *= size;
        }
        let starts = |axes: &[(u32, u32)]| {
            axes.iter().fold(vec![0], |starts: Vec<u32>, &(size, stride)| {
                starts.iter().flat_map(|start| (0..size).map(move |label| start + label * stride)).collect()
            })
        };
        let (outer, inner) = axes.split_at(axes.len() / 2);
        Projection { outer: starts(outer), inner: starts(inner), run: run as usize, step: step as usize }
    }

    /// From a table over `scope` to one over `part`.
    pub fn between<V: PartialEq>(scope: &[V], sizes: &[u32], part: &[V]) -> Projection {
        Projection::new(sizes, &places(scope, part))
    }

    /// Calls `visit` with the first entry of each run and its target.
    #[inline(always)]
    fn each_run(&self, mut visit: impl FnMut(usize, usize)) {
        let mut entry = 0;
        for outer in &self.outer {
            for inner in &self.inner {
                visit(entry, (outer + inner) as usize);
                entry += self.run;
            }
        }
    }

    /// Adds a small table to the large one.
    pub fn spread(&self, small: &[Score], large: &mut [Score]) {
        self.each_run(|entry, target| {
            let run = large[entry..][..self.run].iter_mut();
            match self.step {
                0 => run.for_each(|sum| *sum = add(*sum, small[target])),
                1 => run.zip(&small[target..]).for_each(|(sum, &term)| *sum = add(*sum, term)),
                step => run.enumerate().for_each(|(i, sum)| *sum = add(*sum, small[target + i * step])),
            }
        });
    }

    /// Makes each entry of the small table the soft maximum of its entries in the large one.
    pub fn gather(&self, large: &[Score], heat: Heat, small: &mut [Score], sums: &mut Vec<f64>) {
        small.fill(FORBIDDEN);
        self.each_run(|entry, target| {
            let run = &large[entry..][..self.run];
            match self.step {
                0 => small[target] = small[target].max(max(run)),
                1 => run.iter().zip(&mut small[target..]).for_each(|(&score, top)| *top = score.max(*top)),
                step => (0..)
                    .zip(run)
                    .for_each(|(i, &score)| small[target + i * step] = score.max(small[target + i * step])),
            }
        });
        if heat.is_cold() {
            return;
        }
        sums.clear();
        sums.resize(small.len(), 0.0);
        self.each_run(|entry, first| {
            for (i, &score) in large[entry..][..self.run].iter().enumerate() {
                let target = first + i * self.step;
                if heat.reaches(small[target] - score) {
                    sums[target] += heat.weight(small[target] - score);
                }
            }
        });
        for (top, &sum) in small.iter_mut().zip(&*sums) {
            *top = if is_forbidden(*top) { FORBIDDEN } else { *top + heat.score(sum) };
        }
    }
}

/// Where each variable of `part` is in `scope`.
pub(crate) fn places<V: PartialEq>(scope: &[V], part: &[V]) -> Vec<usize> {
    let place = |variable| scope.iter().position(|other| other == variable).expect("a part of the scope");
    part.iter().map(place).collect()
}

/// The entries of a table whose variables have `sizes` labels, or `u64::MAX` if they are too many to count.
pub(crate) fn entries(sizes: impl IntoIterator<Item = u32>) -> u64 {
    sizes.into_iter().fold(1, |entries, size| entries.saturating_mul(size.into()))
}

/// Calls `visit` with every labeling of such variables, in the order of a table's entries.
pub(crate) fn each_labeling(sizes: &[u32], mut visit: impl FnMut(&[u32])) {
    let mut labels = vec![0; sizes.len()];
    loop {
        visit(&labels);
        let Some(place) = (0..sizes.len()).rfind(|&place| labels[place] + 1 < sizes[place]) else { return };
        labels[place] += 1;
        labels[place + 1..].fill(0);
    }
}
