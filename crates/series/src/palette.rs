//! The labels that a cell tells apart, and the messages between two such sets.
//!
//! A *palette* has a *plane* for each label that it *names*, and one for the *rest*. A plane costs what its cheapest
//! label does, and two planes pay the least penalty of any two of their labels. That can only lower a bound.

use std::collections::BTreeMap;
use std::rc::Rc;

use fearless_simd::prelude::*;
use seamline_model::simd::Simd;
use seamline_model::{LABELS_MAX, Label};

use crate::lanes::{Vector, Words};
use crate::layout::Way;
use crate::model::{Model, Table};

pub(crate) struct Palette {
    /// Its place among the [`Palettes`].
    pub id: usize,
    /// In ascending order.
    pub named: Vec<Label>,
    pub rest: Vec<Label>,
    planes: [u8; LABELS_MAX],
    /// For each named label, those named ones that it never becomes.
    pub barred: Vec<Vec<Label>>,
}

impl Palette {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.named.len() + usize::from(!self.rest.is_empty())
    }

    #[inline(always)]
    pub fn plane(&self, label: Label) -> usize {
        self.planes[usize::from(label)].into()
    }

    pub fn names(&self, label: Label) -> bool {
        self.plane(label) < self.named.len()
    }

    fn members(&self, plane: usize) -> &[Label] {
        self.named.get(plane..=plane).unwrap_or(&self.rest)
    }
}

/// The message from the planes of one palette to those of another: `out(y) = min over x of costs(x) + charge(x, y)`.
///
/// Each plane can be reached from the cheapest for its greatest penalty. Only the sources that pay less are listed.
pub(crate) struct Transfer {
    /// The different penalties, which are called by their places here.
    levels: Vec<u32>,
    /// For each plane: the level of its greatest penalty, and where its sources end.
    targets: Vec<(u32, u32)>,
    /// Each one's plane and level.
    sources: Vec<(u32, u32)>,
    /// The penalty between different planes, if that is always the same and a plane stays itself for nothing.
    potts: Option<u32>,
}

impl Transfer {
    fn new(table: &Table, way: Way, from: &Palette, to: &Palette) -> Transfer {
        let penalty = |source: usize, target: usize| {
            let (sources, targets) = (from.members(source), to.members(target));
            let meets =
                |labels: &[Label], other: &Palette, plane| labels.iter().any(|&label| other.plane(label) == plane);
            let have_common =
                if sources.len() < targets.len() { meets(sources, to, target) } else { meets(targets, from, source) };
            if table.is_hollow && have_common {
                return 0;
            } else if table.is_potts {
                return table.greatest;
            }
            let penalties = sources.iter().flat_map(|&x| targets.iter().map(move |&y| table.penalty(way, x, y)));
            penalties.min().expect("no plane is empty")
        };
        let rows = Vec::from_iter((0..to.len()).map(|y| Vec::from_iter((0..from.len()).map(|x| penalty(x, y)))));
        let mut levels = rows.concat();
        levels.sort_unstable();
        levels.dedup();
        let level = |penalty: u32| levels.binary_search(&penalty).expect("all are listed") as u32;
        let (mut targets, mut sources) = (Vec::new(), Vec::new());
        for row in &rows {
            let greatest = row.iter().copied().max().expect("no palette is empty");
            sources.extend((0..).zip(row).filter(|&(_, &own)| own < greatest).map(|(x, &own)| (x, level(own))));
            targets.push((level(greatest), sources.len() as u32));
        }
        let is_potts = from.id == to.id
            && matches!(levels[..], [0, _])
            && rows.iter().enumerate().all(|(y, row)| row.iter().enumerate().all(|(x, &own)| (own == 0) == (x == y)));
        Transfer { potts: is_potts.then(|| levels[1]), levels, targets, sources }
    }

    /// Writes the message less `least`, which is the least of the `costs`. `charge` prices a penalty, and `charges` is room.
    #[inline(always)]
    pub fn send<S: Simd>(
        &self,
        (costs, least): (&[Words], Vector<S>),
        charge: impl Fn(u32) -> Vector<S>,
        charges: &mut Vec<Words>,
        out: &mut [Words],
    ) {
        if let Some(penalty) = self.potts {
            let charge = charge(penalty);
            for (out, cost) in out.iter_mut().zip(costs) {
                *out = Words::of((cost.load::<S>() - least).min(charge));
            }
            return;
        }
        if charges.len() < self.levels.len() {
            charges.resize(self.levels.len(), Words::ZERO);
        }
        for (room, &penalty) in charges.iter_mut().zip(&self.levels) {
            *room = Words::of(charge(penalty));
        }
        let mut start = 0;
        for (out, &(level, end)) in out.iter_mut().zip(&self.targets) {
            let mut message = least + charges[level as usize].load::<S>();
            for &(source, level) in &self.sources[start..end as usize] {
                message = message.min(costs[source as usize].load::<S>() + charges[level as usize].load::<S>());
            }
            (*out, start) = (Words::of(message - least), end as usize);
        }
    }

    /// The message of a single edge, with nothing taken off.
    pub fn send_one(&self, costs: &[i32], charge: impl Fn(u32) -> i32, out: &mut Vec<i32>) {
        let (least, mut start) = (costs.iter().copied().min().expect("no palette is empty"), 0);
        let charge = |level: u32| charge(self.levels[level as usize]);
        out.clear();
        out.extend(self.targets.iter().map(|&(level, end)| {
            let sources = &self.sources[std::mem::replace(&mut start, end as usize)..end as usize];
            let listed = sources.iter().map(|&(source, level)| costs[source as usize] + charge(level));
            listed.fold(least + charge(level), i32::min)
        }));
    }
}

/// A transfer's table, its direction, and the ids of its two palettes.
pub(crate) type TransferKey = (Option<usize>, Way, usize, usize);

/// The palettes of one visit and the transfers between them, each of which is made once.
pub(crate) struct Palettes<'a> {
    pub model: &'a Model,
    palettes: BTreeMap<Vec<Label>, Rc<Palette>>,
    transfers: BTreeMap<TransferKey, Rc<Transfer>>,
}

impl<'a> Palettes<'a> {
    pub fn new(model: &'a Model) -> Self {
        Palettes { model, palettes: BTreeMap::new(), transfers: BTreeMap::new() }
    }

    /// The palette that names these labels. A rest of one label is named too.
    pub fn naming(&mut self, mut named: Vec<Label>) -> Rc<Palette> {
        let (model, id) = (self.model, self.palettes.len());
        let all = (0..=Label::MAX).take(model.labels);
        named.sort_unstable();
        named.dedup();
        if named.len() + 1 == model.labels {
            named = all.clone().collect();
        }
        let make = |named: &Vec<Label>| {
            let mut planes = [named.len() as u8; LABELS_MAX];
            named.iter().zip(0..=u8::MAX).for_each(|(&label, plane)| planes[usize::from(label)] = plane);
            let rest = all.filter(|label| named.binary_search(label).is_err()).collect();
            let barred =
                named.iter().map(|&from| named.iter().copied().filter(|&to| !model.allows(from, to)).collect());
            Rc::new(Palette { id, named: named.clone(), rest, planes, barred: barred.collect() })
        };
        self.palettes.entry(named).or_insert_with_key(make).clone()
    }

    /// Over an edge with one of the model's tables, or without one from date to date.
    pub fn transfer(&mut self, table: Option<usize>, way: Way, from: &Palette, to: &Palette) -> Rc<Transfer> {
        let penalties = table.map_or(&self.model.steps, |table| &self.model.tables[table]);
        let entry = self.transfers.entry((table, way, from.id, to.id));
        entry.or_insert_with(|| Transfer::new(penalties, way, from, to).into()).clone()
    }
}
