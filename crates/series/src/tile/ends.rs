//! A tile's ends of its seams: what it takes from the edges there, and what it gives them in return.

use std::ops::Range;

use seamline_grid_labeling::Certificate;
use seamline_grid_labeling::trust::Trust;
use seamline_model::{Label, Side};

use super::Tile;
use super::sweep::Pace;
use crate::lanes::Words;
use crate::layout::{Pixel, Way, axis};
use crate::model::CLIP;
use crate::palette::Palette;
use crate::seam::{End, OpenEnd, Sender, Stub};

/// What lies beyond one side of a tile.
pub(super) struct Beyond {
    end: OpenEnd,
    trust: Trust,
    /// The tile's own pixel at each edge.
    pixels: Vec<Pixel>,
}

impl Tile<'_> {
    /// Adds the messages from the other ends of its seams to its costs. It is called once, before any sweep.
    pub fn join(&mut self, ends: [Option<(OpenEnd, Trust)>; 4]) {
        let beyond = |(side, end): (Side, Option<(OpenEnd, Trust)>)| {
            end.map(|(end, trust)| (side, Beyond { end, trust, pixels: self.layout.line(side, 0).collect() }))
        };
        self.seams = Side::ALL.into_iter().zip(ends).filter_map(beyond).collect();
        self.rim().into_iter().for_each(|index| self.add_multipliers(index, true));
    }

    /// The cells that have pixels at a seam.
    fn rim(&self) -> Vec<usize> {
        let pixels = self.seams.iter().flat_map(|(_, beyond)| &beyond.pixels);
        let mut cells = Vec::from_iter(pixels.map(|&pixel| self.layout.spot(pixel).cell));
        cells.sort_unstable();
        cells.dedup();
        cells
    }

    /// Gives a cell's fresh costs their multipliers and steering. A seam's multiplier belongs to the row or the column
    /// that ends there, unless the shares have it already.
    pub(super) fn add_multipliers(&mut self, index: usize, to_shares: bool) {
        let (model, dates, cell, mut sender) = (self.model, self.dates(), &mut self.cells[index], Sender::default());
        cell.steering.clear();
        for (side, beyond) in &self.seams {
            let (way, spots) =
                (Way::through(side.opposite()), beyond.pixels.iter().map(|&pixel| self.layout.spot(pixel)));
            for (edge, spot) in spots.enumerate().filter(|(_, spot)| spot.cell == index) {
                cell.steering.resize(cell.slots.len(), Words::ZERO);
                for stub in (0..dates).map(|date| beyond.end.stub(edge, date)) {
                    let start = cell.start(dates, spot.diagonal, stub.date);
                    for (k, &word) in sender.send(&mut self.palettes, way, &stub, &cell.palette).iter().enumerate() {
                        let slot = &mut cell.slots[start + k];
                        slot.cost.0[spot.lane] += word;
                        slot.shares[axis(*side)].0[spot.lane] += if to_shares { word } else { 0 };
                        let Some(&label) = cell.palette.named.get(k) else { continue };
                        let charge =
                            model.unit.charge(stub.strength, model.table(stub.date).penalty(way, stub.label, label));
                        cell.steering[start + k].0[spot.lane] +=
                            ((charge - word) * beyond.trust.0 as i32) >> Trust::BITS;
                    }
                }
            }
        }
    }

    /// Takes the multipliers of one seam off its costs again, and gives the edges all that their rows or columns can spare.
    /// The last pass must have ended at that seam.
    fn give(&mut self, seam: usize, labels: &[Vec<Label>]) -> End {
        let (model, dates, (side, beyond)) = (self.model, self.dates(), &self.seams[seam]);
        let (mut end, mut sender, mut vector, axis) = (End::default(), Sender::default(), Vec::new(), axis(*side));
        for (edge, &(y, x)) in beyond.pixels.iter().enumerate() {
            let spot = self.layout.spot((y, x));
            let (cell, lane) = (&mut self.cells[spot.cell], spot.lane);
            end.begin_edge(&cell.palette);
            for stub in (0..dates).map(|date| beyond.end.stub(edge, date)) {
                let taken = sender.send(&mut self.palettes, Way::through(side.opposite()), &stub, &cell.palette);
                let start = cell.start(dates, spot.diagonal, stub.date);
                let slots = &mut cell.slots[start..][..taken.len()];
                vector.clear();
                vector.extend(
                    slots
                        .iter()
                        .zip(taken)
                        .map(|(slot, taken)| slot.shares[axis].0[lane] + slot.messages[axis].0[lane] - taken),
                );
                end.push(
                    stub.strength,
                    labels[stub.date][y * self.layout.width + x],
                    &mut vector,
                    model.most_charged(stub.date, stub.strength),
                );
                for ((slot, taken), given) in slots.iter_mut().zip(taken).zip(&vector) {
                    slot.cost.0[lane] -= taken + given;
                    slot.shares[axis].0[lane] -= taken + given;
                }
            }
        }
        end
    }

    /// Its own end of each seam, with these labels. Its costs are then the model's less those, so a [look](Tile::look) gives
    /// its term of the bound.
    pub fn leave_seams(&mut self, labels: &[Vec<Label>]) -> Vec<(Side, End)> {
        let mut awake = self.rim();
        awake.extend(self.rim().into_iter().flat_map(|index| self.cells[index].beside).flatten());
        awake.sort_unstable();
        awake.dedup();
        let mut ends = Vec::new();
        self.with_awake(&awake, |tile| {
            for way in Way::BOTH {
                tile.pass(&awake, way, Pace::STILL);
                for seam in 0..tile.seams.len() {
                    if Way::through(tile.seams[seam].0) == way {
                        ends.push((tile.seams[seam].0, tile.give(seam, labels)));
                    }
                }
            }
        });
        self.seams.clear();
        ends
    }

    /// The two ends that a seam would have, if it ran `depth` pixels inside the left or the top `side` and crossed these `edges`.
    pub fn cut(&mut self, side: Side, depth: usize, edges: Range<usize>) -> [End; 2] {
        let (all, dates, mut vector) = (self.all.clone(), self.dates(), Vec::new());
        let mut end_of = |tile: &mut Self, way: Way| {
            tile.pass(&all, way, Pace::STILL);
            let (mut end, towards) = (End::default(), way.sides()[axis(side)]);
            for spot in tile
                .layout
                .line(side, depth - 1 + way as usize)
                .take(edges.end)
                .skip(edges.start)
                .map(|pixel| tile.layout.spot(pixel))
            {
                let cell = &tile.cells[spot.cell];
                end.begin_edge(&cell.palette);
                for date in 0..dates {
                    let slots = &cell.slots[cell.start(dates, spot.diagonal, date)..][..cell.palette.len()];
                    vector.clear();
                    vector.extend(
                        slots
                            .iter()
                            .map(|slot| slot.shares[axis(side)].0[spot.lane] + slot.messages[axis(side)].0[spot.lane]),
                    );
                    let strength = cell.strength(dates, spot, date, towards);
                    end.push(
                        strength,
                        tile.labels.get(spot, date),
                        &mut vector,
                        tile.model.most_charged(date, strength),
                    );
                }
            }
            end
        };
        self.with_awake(&all, |tile| Way::BOTH.map(|way| end_of(tile, way)))
    }

    /// Writes the multipliers of its term of the bound into a certificate for each date. They are scores, and not costs.
    pub fn certify(&mut self, ends: &[(Side, OpenEnd)], certificates: &mut [Certificate]) {
        let (model, rect, dates, mut sender) = (self.model, self.source.rect, self.dates(), Sender::default());
        let mut write = |date: usize, (y, x): Pixel, side: Side, palette: &Palette, words: &[i32], sign: i32| {
            let labels = (0..=Label::MAX).take(model.labels);
            let scores = Vec::from_iter(labels.map(|label| (sign * words[palette.plane(label)]) << model.unit.down));
            certificates[date].set((rect.top + y as u64, rect.left + x as u64), side, &scores);
        };
        for (side, end) in ends {
            let pixels = Vec::from_iter(self.layout.line(*side, 0));
            end.stubs().for_each(|stub| write(stub.date, pixels[stub.edge], *side, stub.palette, stub.vector, 1));
        }
        for pixel in (0..rect.height).flat_map(|y| (0..rect.width).map(move |x| (y, x))) {
            let spot = self.layout.spot(pixel);
            let cell = &self.cells[spot.cell];
            for side in Way::Forward.sides() {
                let Some(second) = self.layout.step(pixel, side) else { continue };
                let other = &self.cells[self.layout.spot(second).cell].palette;
                for date in 0..dates {
                    let slots = &cell.slots[cell.start(dates, spot.diagonal, date)..][..cell.palette.len()];
                    let vector =
                        Vec::from_iter(slots.iter().map(|slot| -slot.messages[axis(side)].0[spot.lane].clamp(0, CLIP)));
                    let strength = cell.strength(dates, spot, date, side);
                    let stub = Stub { edge: 0, date, strength, label: 0, palette: &cell.palette, vector: &vector };
                    write(date, pixel, side, &cell.palette, &vector, 1);
                    write(
                        date,
                        second,
                        side.opposite(),
                        other,
                        sender.send(&mut self.palettes, Way::Forward, &stub, other),
                        -1,
                    );
                }
            }
        }
    }
}
