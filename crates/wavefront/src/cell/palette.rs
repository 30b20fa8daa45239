//! The planes of a cell: one for each label that it names, and a *rest* that stands for all the others.
//!
//! A palette that names a forbidden pair is *split*, and has a rest for each [party](crate::table::Table::party_of). One
//! rest for all would hold kin of both labels, and could lie between the two at no great cost.

use std::rc::Rc;

use seamline_model::{LABELS_MAX, Label};

use super::Few;
use crate::model::{Code, GROUP, Model};
use crate::table::{Ban, Factor, Table};

/// The code of a rest's plane, which no label has.
const REST: Code = 1 << 8;

/// See [`Palette::sources_in`].
pub(crate) type Sources = smallvec::SmallVec<[u8; 24]>;

/// What a sweep reads comes first.
#[repr(C)]
pub(crate) struct Palette {
    planes: usize,
    /// Whether it names labels of several groups, or has a table.
    pub is_tree: bool,
    pub is_split: bool,
    /// Whether no detour through a third plane is cheaper than a border between two. Only then is one flow enough for both
    /// ends of an edge.
    pub is_metric: bool,
    pub ban: Ban,
    /// In the order of their planes, with kin side by side. The planes of the rests follow.
    pub named: Few<Label>,
    /// The plane after each group's last. A rest is a group of its own.
    pub group_ends: Few<u16>,
    /// If the model has a table, `[group][group]`: the least penalty between their labels.
    pub factors: Vec<Factor>,
    /// Then also for each rest, the least of its labels' [rows](Table::rough_row).
    pub rest_rows: Vec<i16>,
    /// For each plane.
    pub codes: Few<Code>,
    /// The first label of each rest.
    rests: Few<Label>,
    plane_of: [u8; LABELS_MAX],
}

impl Palette {
    /// That of a cell that has not been screened.
    pub fn empty() -> Palette {
        Palette {
            named: Few::new(),
            rests: Few::new(),
            codes: Few::new(),
            group_ends: Few::new(),
            planes: 0,
            is_tree: false,
            is_split: false,
            is_metric: true,
            factors: Vec::new(),
            ban: Ban::default(),
            rest_rows: Vec::new(),
            plane_of: [0; LABELS_MAX],
        }
    }

    /// The labels are in the order of their codes.
    fn new(named: Few<Label>, model: &Model, ban: Ban) -> Palette {
        let mut palette = Palette { plane_of: [named.len() as u8; LABELS_MAX], ban, ..Palette::empty() };
        let Palette { codes, group_ends, rests, plane_of, .. } = &mut palette;
        for (&label, plane) in named.iter().zip(0..=u8::MAX) {
            plane_of[usize::from(label)] = plane;
            codes.push(model.code(label));
        }
        let is_end = |&end: &usize| codes.get(end).is_none_or(|next| (next ^ codes[end - 1]) & GROUP != 0);
        group_ends.extend((1..=codes.len()).filter(is_end).map(|end| end as u16));
        let is_tree = group_ends.len() > 1 || model.table.is_some();

        let splitting = model.table.as_ref().filter(|table| table.has_clash(&named));
        for label in 0..model.labels {
            if usize::from(plane_of[label]) < named.len() {
                continue;
            }
            let Some(Table { party_of, .. }) = splitting else {
                rests.push(label as Label);
                break;
            };
            let rest = rests.iter().position(|&first| party_of[usize::from(first)] == party_of[label]);
            plane_of[label] = (named.len() + rest.unwrap_or(rests.len())) as u8;
            rests.extend(rest.is_none().then_some(label as Label));
        }
        for _ in 0..rests.len() {
            codes.push(REST);
            group_ends.push(codes.len() as u16);
        }
        (palette.planes, palette.named, palette.is_split) = (codes.len(), named, splitting.is_some());
        palette.is_tree = is_tree;
        model.table.iter().for_each(|table| palette.merge(table));
        palette
    }

    /// Finds the penalties between its groups.
    fn merge(&mut self, table: &Table) {
        // For each of its groups, those of the table that it has labels of.
        let (named, count) = (self.group_ends.len() - self.rests.len(), self.group_ends.len());
        let mut members = vec![Few::<u8>::new(); count];
        for (members, &end) in members.iter_mut().zip(&self.group_ends[..named]) {
            members.push(table.group_of[usize::from(self.named[usize::from(end) - 1])] as u8);
        }
        for (&plane, &group) in self.plane_of.iter().zip(&table.group_of) {
            if let Some(rest) = usize::from(plane).checked_sub(self.named.len())
                && !members[named + rest].contains(&(group as u8))
            {
                members[named + rest].push(group as u8);
            }
        }
        for members in &members[named..] {
            let start = self.rest_rows.len();
            self.rest_rows.resize(start + table.stride(), crate::table::FORBIDDEN);
            for &group in members {
                let row = self.rest_rows[start..].iter_mut().zip(table.rough_row(group.into()));
                row.for_each(|(least, &factor)| *least = (*least as u16).min(factor as u16) as i16);
            }
        }
        let is_one_plane =
            |group: usize| self.group_ends[group] == group.checked_sub(1).map_or(0, |it| self.group_ends[it]) + 1;
        let least = |pair: usize| {
            let (first, second) = (&members[pair / count], &members[pair % count]);
            let pairs = first.iter().flat_map(|&a| second.iter().map(move |&b| table.between(a.into(), b.into())));
            if pair / count == pair % count && is_one_plane(pair % count) { 0 } else { pairs.fold(u32::MAX, u32::min) }
        };
        let penalties: Vec<u32> = (0..count * count).map(least).collect();
        let at = |a: usize, b: usize| penalties[a * count + b];
        let is_shortest = |a: usize, b: usize| (0..count).all(|c| at(a, b) <= at(a, c) + at(c, b));
        self.is_metric = (0..count).all(|a| (0..=a).all(|b| at(a, b) <= table.greatest && is_shortest(a, b)));
        self.factors = penalties.iter().map(|&penalty| table.factor(penalty)).collect();
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.planes
    }

    #[inline(always)]
    pub fn has_rest(&self) -> bool {
        self.named.len() < self.planes
    }

    /// The plane that a label is in, alone or in a rest.
    #[inline(always)]
    pub fn plane(&self, label: Label) -> usize {
        self.plane_of[usize::from(label)].into()
    }

    /// A label of each plane.
    #[inline(always)]
    pub fn delegates(&self) -> impl Iterator<Item = Label> {
        self.named.iter().chain(&self.rests).copied()
    }

    #[inline(always)]
    pub fn names(&self, label: Label) -> bool {
        self.plane(label) < self.named.len()
    }

    /// The planes of `other` that each of its own takes a message from. First comes one for each plane. Then come pairs of a
    /// rest and a further plane that overlaps it, since a rest takes the least of them.
    pub fn sources_in(&self, other: &Palette, labels: usize, sources: &mut Sources) {
        sources.clear();
        if std::ptr::eq(self, other) {
            return (0..self.planes).for_each(|plane| sources.push(plane as u8));
        }
        self.delegates().for_each(|label| sources.push(other.plane_of[usize::from(label)]));
        // Each plane of the other that overlaps a rest has a label among these.
        let is_any_split = self.is_split || other.is_split;
        let mut unnamed = (0..=Label::MAX).take(labels).filter(|&label| !self.names(label) && !other.names(label));
        let mut add = |label: Label, may_be_known: bool| {
            let pair = [self, other].map(|palette| palette.plane_of[usize::from(label)]);
            let is_known = may_be_known && sources[self.planes..].as_chunks().0.contains(&pair);
            if sources[usize::from(pair[0])] != pair[1] && !is_known {
                sources.extend_from_slice(&pair);
            }
        };
        other.named.iter().filter(|&&label| !self.names(label)).for_each(|&label| add(label, false));
        match is_any_split {
            true => unnamed.for_each(|label| add(label, true)),
            false => unnamed.next().into_iter().for_each(|label| add(label, false)),
        }
    }
}

/// The palettes that a tile has made lately, since cells that lie near each other often want the same.
pub(crate) struct Palettes {
    recent: Vec<Rc<Palette>>,
    ban: Ban,
}

impl Palettes {
    pub const COUNT: usize = 61;

    pub fn new(ban: Ban) -> Palettes {
        Palettes { recent: std::iter::repeat_n(Rc::new(Palette::empty()), Palettes::COUNT).collect(), ban }
    }

    /// The one that names these labels.
    pub fn naming(&mut self, mut named: Few<Label>, model: &Model) -> Rc<Palette> {
        named.sort_unstable_by_key(|&label| model.code(label));
        let hash = named.iter().fold(0u32, |hash, &label| hash.wrapping_mul(263).wrapping_add(u32::from(label) + 1));
        let recent = &mut self.recent[hash as usize % Palettes::COUNT];
        if recent.named != named {
            *recent = Rc::new(Palette::new(named, model, self.ban));
        }
        recent.clone()
    }
}
