//! How cells get their palettes, their weights and their planes, a group at a time.

use std::rc::Rc;

use seamline_model::planes::{Costs, Reach, Slanted};
use seamline_model::simd::Simd;
use seamline_model::{LABELS_MAX, Label, Side, vectorised};

use super::Tile;
use crate::cell::{Cell, Few, Palette, Slot};
use crate::lanes::{DEPTH, LANES, Rows, Vector, Words, load, to_diagonals};
use crate::layout::GROUP_CELLS;
use crate::screening::{Contenders, Screen, Wish, reach};
use crate::source::{CellWeights, read_group_weights, read_rows};

/// The wishes of those cells of a group that are being screened.
type Wishes = [Option<Wish>; GROUP_CELLS];

impl Tile<'_> {
    /// Gives some cells, in ascending order, palettes after their wishes. Claims are judged against the labeling if that
    /// `is_labeled`. It returns false, and leaves the later ones as they are, once its cells have too many planes.
    pub(crate) fn screen(&mut self, costs: &Costs<'_>, wishes: Vec<(usize, Wish)>, is_labeled: bool) -> bool {
        let most = self.model.planes_max.saturating_mul(self.all.len());
        let (mut wishes, mut changed) = (wishes.into_iter().peekable(), Vec::new());
        while let Some(first) =
            wishes.peek().filter(|_| self.planes_in_use <= most).map(|(cell, _)| cell / GROUP_CELLS * GROUP_CELLS)
        {
            let mut group = [0, 1, 2, 3].map(|i| wishes.next_if(|&(cell, _)| cell == first + i).map(|(_, wish)| wish));
            let slant = self.layout.slant(first);
            let blocks = Slanted::new(costs, (slant.top, slant.left), &mut self.screen.canvas);
            let contenders = self.contenders(costs, &blocks, &group);
            if let Some(label) = contenders.only(self.model)
                && group.iter().flatten().all(|wish| !wish.needs_planes)
            {
                for index in (first..first + GROUP_CELLS).filter(|index| group[index - first].is_some()) {
                    self.make_bare(index, label);
                    changed.push(index);
                }
                continue;
            }
            self.name_labels(first, (&blocks, &contenders), &mut group, is_labeled);
            self.name_bridges(first, (costs, &blocks), &mut group);
            self.grant(first, &blocks, group, &mut changed);
        }
        self.link(&changed);
        self.planes_in_use <= most
    }

    fn contenders(&mut self, costs: &Costs<'_>, blocks: &Slanted<'_>, group: &Wishes) -> Contenders {
        let wishes = || group.iter().flatten();
        let clashing = self.model.table.as_ref().filter(|_| wishes().any(|wish| wish.has_clash(self.model)));
        let reach = match clashing {
            Some(_) => self.scale.span as u16,
            None => reach(self.model, self.scale, wishes().map(|wish| wish.widenings).max().unwrap_or(0)),
        };
        let limit = self.limits.entry(reach).or_insert_with(|| Reach::new(costs, reach));
        let contenders = Contenders::new(self.model, blocks, (reach, limit), group);
        match clashing {
            Some(table) => contenders.for_bridges(table, blocks),
            None => contenders,
        }
    }

    /// Reads a group's costs and any weights that it lacks, and adds to its wishes the labels that matter.
    fn name_labels(
        &mut self,
        first: usize,
        (blocks, contenders): (&Slanted<'_>, &Contenders),
        group: &mut Wishes,
        is_labeled: bool,
    ) {
        let Tile { model, planes, layout, scale, cells, shown, screen, weights, .. } = self;
        let place = (*layout, layout.slant(first));
        if group.iter().zip(&cells[first..]).any(|(wish, cell)| wish.is_some() && cell.is_bare()) {
            let known = cells[first..][..GROUP_CELLS].iter().find(|cell| !cell.is_bare());
            if let Some(cell) = known {
                *weights = cell.weights.group.clone();
            } else if Rc::get_mut(weights).is_none() {
                *weights = Rc::default();
            }
            vectorised!(model.isa, S => {
                if let Some(room) = Rc::get_mut(weights) {
                    read_group_weights::<S>((model, planes), place, *scale, room);
                }
                for (wish, weights) in group.iter_mut().zip(&**weights) {
                    if let Some(wish) = wish {
                        wish.usual_weight = weights.usual::<S>();
                    }
                }
            });
        }
        vectorised!(model.isa, S => {
            screen.read::<S>((model, *scale), place, blocks, contenders);
            if is_labeled || !screen.name_only_candidate(group) {
                let mut bars = [Words::ZERO; LANES];
                if is_labeled {
                    let mut labels = [Words::ZERO; LANES];
                    read_rows::<S, _>(shown, place, -1, 1, &mut labels);
                    screen.bars::<S>(group, Some(&labels), &mut bars);
                } else {
                    screen.name_winners::<S>(model, place, group);
                    screen.bars::<S>(group, None, &mut bars);
                }
                screen.name_claimants::<S>(&mut bars, group);
            }
        });
    }

    /// A cell that comes to name a forbidden pair also names labels that may lie between the two.
    fn name_bridges(&mut self, first: usize, (costs, blocks): (&Costs<'_>, &Slanted<'_>), group: &mut Wishes) {
        let model = self.model;
        let is_due = [0, 1, 2, 3].map(|i| {
            group[i].as_ref().is_some_and(|wish| wish.has_clash(model)) && !self.cells[first + i].palette.is_split
        });
        let Some(table) = model.table.as_ref().filter(|_| is_due.contains(&true)) else { return };
        let contenders = self.contenders(costs, blocks, group);
        let Tile { layout, scale, screen, .. } = self;
        vectorised!(model.isa, S => {
            screen.read::<S>((model, *scale), (*layout, layout.slant(first)), blocks, &contenders);
            for (cell, wish) in group.iter_mut().enumerate().filter(|&(cell, _)| is_due[cell]) {
                screen.name_bridges::<S>(table, cell, wish.as_mut().expect("it is due"));
            }
        });
    }

    /// Gives the cells of a group what their wishes name.
    fn grant(&mut self, first: usize, blocks: &Slanted<'_>, group: Wishes, changed: &mut Vec<usize>) {
        let (model, mut palettes) = (self.model, [const { None }; GROUP_CELLS]);
        for (i, mut wish) in group.into_iter().enumerate().filter_map(|(i, wish)| Some((i, wish?))) {
            if let &[label] = &wish.named[..]
                && !wish.needs_planes
                && wish.tied_patches == 0
                && vectorised!(model.isa, S => self.screen.is_free::<S>(label, i))
            {
                self.make_bare(first + i, label);
                changed.push(first + i);
                continue;
            }
            wish.complete(model);
            let cell = &mut self.cells[first + i];
            (cell.widenings, cell.tied_patches, cell.usual_weight) =
                (wish.widenings, wish.tied_patches, wish.usual_weight);
            if cell.is_bare() || wish.named.len() > cell.palette.named.len() {
                let palette = self.palettes.naming(wish.named, model);
                palettes[i] = Some(palette);
                changed.push(first + i);
            }
        }
        if palettes.iter().all(Option::is_none) {
            return;
        }
        let Tile { seams, scale, cells, screen, weights, planes_in_use, .. } = self;
        vectorised!(model.isa, S => {
            let mut rest = [[Words::ZERO; LANES]];
            screen.rest::<S>(&palettes, &mut rest[0]);
            for (i, palette) in palettes.into_iter().enumerate() {
                let (Some(palette), cell) = (palette, &mut cells[first + i]) else { continue };
                if cell.is_bare() {
                    cell.weights = CellWeights { group: weights.clone(), place: i as u8 };
                }
                *planes_in_use += palette.len() - cell.palette.len();
                let rests = palette.is_split.then(#[inline(always)] || screen.split_rests::<S>((model, *scale), blocks, &palette));
                cell.install::<S>(palette, i, screen, rests.as_deref().unwrap_or(&rest));
                cell.join(seams, model.labels, *scale);
                cell.sum_rests::<S>();
            }
        });
    }

    /// Gives a cell that has not been screened the one label that is its best everywhere.
    fn make_bare(&mut self, index: usize, label: Label) {
        let (model, cell) = (self.model, &mut self.cells[index]);
        cell.palette = self.palettes.naming(Few::from_slice(&[label]), model);
        self.planes_in_use += cell.palette.len();
        cell.labels = [Words([model.code(label); LANES]); DEPTH];
        cell.join(&self.seams, model.labels, self.scale);
        super::look::show(self.layout, index, &[[label; DEPTH]; LANES], &mut self.shown);
    }

    /// Tells the cells whose palettes have changed, in ascending order, and those beside them that have any, how messages
    /// cross between them.
    fn link(&mut self, changed: &[usize]) {
        for &index in changed {
            for side in Side::ALL {
                let is_due = |&other: &usize| {
                    self.cells[other].palette.len() > 0 && (other < index || changed.binary_search(&other).is_err())
                };
                let Some(other) = self.layout.next_to(index, side).filter(is_due) else { continue };
                for (index, side, other) in [(index, side, other), (other, side.opposite(), index)] {
                    let [cell, source] = self.cells.get_disjoint_mut([index, other]).expect("they are two cells");
                    cell.beside[side as usize] = Some(other as u32);
                    if !cell.is_bare() && !source.is_bare() {
                        cell.palette.sources_in(&source.palette, self.model.labels, &mut cell.sources[side as usize]);
                    }
                }
            }
        }
    }
}

/// By itself this becomes one `memset`, which does not wait for the old contents of fresh memory as stores do.
#[inline(never)]
fn blank_slots(count: usize) -> Vec<Slot> {
    (0..count).map(|_| bytemuck::Zeroable::zeroed()).collect()
}

impl Cell {
    /// Gives it a palette that names all that the last one did, without the seams' multipliers. A label that leaves a
    /// rest keeps that rest's flows and costs no less, so the bound cannot fall. It is the `place`th cell of its group.
    #[inline(always)]
    fn install<S: Simd>(&mut self, palette: Rc<Palette>, place: usize, screen: &Screen, rests: &[Rows]) {
        self.add_multipliers(-1);
        let (count, old) = (palette.len(), std::mem::replace(&mut self.palette, palette));
        let named = &self.palette.named;
        let rows = |plane: usize| named.get(plane).map_or_else(|| &rests[plane - named.len()], |&it| screen.costs(it));
        let mut befores = [0; LABELS_MAX];
        befores.iter_mut().zip(self.palette.delegates()).for_each(|(it, label)| *it = old.plane(label) as u8);
        let befores = befores[..count].iter().map(|&plane| usize::from(plane));
        let mut slots = blank_slots(DEPTH * count);
        for (plane, before) in befores.clone().enumerate() {
            let costs = to_diagonals::<S>(rows(plane), place);
            for diagonal in 0..DEPTH {
                let (slot, cost) = (&mut slots[diagonal * count + plane], costs[diagonal]);
                (slot.cost, slot.share) = (cost.stored(), (cost >> 1).stored());
                if let Some(old) = self.slots.get(diagonal * old.len() + before) {
                    slot.messages = [load::<S>(&old.messages[0]).stored(), load::<S>(&old.messages[1]).stored()];
                    slot.share = (load::<S>(&old.share) + ((cost - load(&old.cost)) >> 1)).stored();
                    slot.speed = load::<S>(&old.speed).stored();
                }
            }
        }
        let upwards = std::mem::take(&mut self.upwards);
        self.upwards.resize(count, [0; DEPTH]);
        for (flows, before) in self.upwards.iter_mut().zip(befores).filter(|_| !upwards.is_empty()) {
            *flows = upwards[before];
        }
        self.downwards.resize(count, [0; DEPTH]);
        self.leftwards.clear();
        (self.slots, self.is_stale, self.is_dithered) = (slots, true, false);
    }
}
