//! From a map to tables of polygons, one for each patch.

use std::path::Path;

use seamline_model::Rect;
use seamline_raster::rects;

use crate::corners::{Corner, Point, Rings};
use crate::error::Error;
use crate::ground::Ground;
use crate::joining::{Divided, Inner, Joiner, Limits, Patch};
use crate::runs::Key;
use crate::source::Source;
use crate::spill::Spill;
use crate::trace::{Facts, trace};
use crate::work::{Work, pieces};

/// A *square* has so many pieces each way. Its patches are joined before any neighbour's, so any machine can do that.
pub(crate) const SQUARE_PIECES: usize = 8;

/// A table ends once it has so many corners, which take 4 MiB as WKB.
const TABLE_CORNERS: usize = 1 << 18;

/// While one thread outlines a huge patch, each of the others may get so many tables ahead of it.
pub(crate) const TABLES_PER_THREAD: usize = 4;

/// Unfinished patches may keep as many corners in memory as so many of the largest have.
const LARGEST_PATCHES_HELD: usize = 4;

/// What is outlined, and how.
#[derive(Clone, Copy)]
pub struct Outlining<'a> {
    /// The map.
    pub source: &'a dyn Source,
    /// The size of its pixels.
    pub ground: Ground<'a>,
    /// From columns and rows to coordinates, in GDAL's order.
    pub transform: [f64; 6],
    /// A patch that has more vertices before it is finished becomes several polygons.
    pub vertices_max: usize,
    /// If borders are simplified, by how many pixels they may move. Neighbours then have the same vertices along theirs.
    pub tolerance: Option<f64>,
    /// A folder with room for the unfinished patches.
    pub scratch: &'a Path,
}

/// Some polygons, in columns.
#[derive(Default)]
pub struct Table {
    /// What the pixels of each are.
    pub keys: Vec<Key>,
    /// How many each has.
    pub pixels: Vec<i64>,
    /// Their area. This is empty if the map has no CRS.
    pub hectares: Vec<f64>,
    /// The least x and y of each, and the greatest.
    pub bounds: [Vec<f64>; 4],
    /// All of them as WKB. Shells run counterclockwise, and holes clockwise.
    pub wkb: Vec<u8>,
    /// Where each ends in that.
    pub ends: Vec<usize>,
}

/// The finished patches of the next table.
#[derive(Default)]
pub(crate) struct Batch {
    inner: Vec<Inner>,
    joined: Vec<Patch>,
    corner_count: usize,
}

type SendBatch<'a> = dyn FnMut(Batch) -> Result<(), Error> + 'a;

/// Joins the pieces of one square, or the squares of the map, and cuts the finished patches into batches.
pub(crate) struct Stage<'a> {
    joiner: Joiner<'a>,
    batch: Batch,
    scratch: &'a Path,
}

/// Makes the tables, has `encode` convert each on any thread, and gives `write` the results in a fixed order.
pub fn outline<T: Send>(
    outlining: Outlining,
    work: Work,
    encode: &(impl Fn(Table) -> Result<T, Error> + Sync),
    mut write: impl FnMut(T) -> Result<(), Error>,
) -> Result<(), Error> {
    let (extent, spill) = (outlining.source.extent(), Some(&outlining.spill()?));
    let divide = |piece| outlining.divide(piece);
    work.with_crew(|crew| {
        let mut tables = crew.queue(TABLES_PER_THREAD);
        let send = &mut |batch: Batch| tables.push(move || encode(batch.into_table(outlining, spill)?), &mut write);
        let (mut whole, mut open) = (Stage::new(outlining, extent, spill), None::<(Rect, Stage)>);
        let side = SQUARE_PIECES * work.piece_side;
        // A square's last piece is taken while the first of the next are being read.
        crew.for_each(outlining.source, outlining.pieces(extent, work.piece_side), &divide, |piece, divided| {
            let square = rects::cell_around(piece.top, piece.left, (side, side), extent);
            if let Some((last, stage)) = open.take_if(|(last, _)| *last != square) {
                whole.take(last, stage.end(send)?, send)?;
            }
            let (_, stage) = open.get_or_insert_with(|| (square, Stage::new(outlining, square, spill)));
            stage.take(piece, divided, send)
        })?;
        if let Some((last, stage)) = open {
            whole.take(last, stage.end(send)?, send)?;
        }
        whole.end(send)?;
        tables.finish(&mut write)
    })
}

impl<'a> Outlining<'a> {
    pub(crate) fn spill(self) -> Result<Spill, Error> {
        Spill::new(self.scratch).map_err(Error::writing(self.scratch))
    }

    /// Those of this side in a part of the map. One without data still finishes the patches that come up to it from
    /// above and from the left.
    pub(crate) fn pieces(self, area: Rect, side: usize) -> impl Iterator<Item = Rect> + use<'a> {
        pieces(area, side, move |rect| {
            let (top, left) = (rect.top.saturating_sub(1), rect.left.saturating_sub(1));
            let (height, width) = ((rect.bottom() - top) as usize, (rect.right() - left) as usize);
            self.source.may_have_data(Rect { top, left, height, width })
        })
    }

    pub(crate) fn divide(self, piece: Rect) -> Result<Divided, Error> {
        let Some(runs) = self.source.read(piece)? else { return Ok(Divided::void()) };
        let measure = self.ground.measure(&runs)?;
        Ok(Divided::new(trace(runs, &measure, self.tolerance), piece, self.source.extent()))
    }
}

impl<'a> Stage<'a> {
    pub fn new(outlining: Outlining<'a>, area: Rect, spill: Option<&'a Spill>) -> Stage<'a> {
        let Outlining { vertices_max, tolerance, scratch, .. } = outlining;
        let limits = Limits { patch: vertices_max, held: vertices_max.saturating_mul(LARGEST_PATCHES_HELD) };
        Stage { joiner: Joiner::new(area, limits, tolerance.is_some(), spill), batch: Batch::default(), scratch }
    }

    /// The memory that the corners of its unfinished patches take.
    pub fn held_bytes(&self) -> usize {
        self.joiner.held_count() * size_of::<Corner>()
    }

    pub fn take(&mut self, piece: Rect, divided: Divided, send: &mut SendBatch) -> Result<(), Error> {
        let (inner, joined) = self.joiner.take(piece, divided).map_err(Error::writing(self.scratch))?;
        self.batch.corner_count += inner.corners.len();
        self.batch.inner.extend(Some(inner).filter(|inner| !inner.patches.is_empty()));
        for patch in joined {
            self.send_if_over(TABLE_CORNERS, send)?;
            self.batch.corner_count += patch.corner_count;
            self.batch.joined.push(patch);
        }
        self.send_if_over(TABLE_CORNERS, send)
    }

    /// Sends the last batch, and gives what is unfinished.
    pub fn end(mut self, send: &mut SendBatch) -> Result<Divided, Error> {
        self.send_if_over(0, send)?;
        Ok(self.joiner.end())
    }

    fn send_if_over(&mut self, corner_count: usize, send: &mut SendBatch) -> Result<(), Error> {
        if self.batch.corner_count > corner_count { send(std::mem::take(&mut self.batch)) } else { Ok(()) }
    }
}

impl Batch {
    pub fn into_table(self, outlining: Outlining, spill: Option<&Spill>) -> Result<Table, Error> {
        let (mut table, mut rings) = (Table::default(), Rings::new(outlining.tolerance.is_some()));
        table.wkb.reserve(self.corner_count * 20);
        for Inner { patches, corners } in self.inner {
            for patch in patches {
                table.push(patch.facts, &corners[patch.corners], &mut rings, outlining);
            }
        }
        for patch in self.joined {
            let facts = patch.facts;
            let corners = patch.into_corners(spill).map_err(Error::writing(outlining.scratch))?;
            table.push(facts, &corners, &mut rings, outlining);
        }
        Ok(table)
    }
}

impl Table {
    fn push(&mut self, facts: Facts, corners: &[Corner], rings: &mut Rings, outlining: Outlining) {
        const LITTLE_ENDIAN_POLYGON: [u8; 5] = [1, 3, 0, 0, 0];
        let [left, a, b, top, d, e] = outlining.transform;
        let placed = |&point: &Point| {
            let [column, row] = point.map(f64::from);
            [column * a + row * b + left, column * d + row * e + top]
        };
        // A ring comes counterclockwise in columns and rows.
        let is_mirrored = a * e - b * d < 0.0;
        let (mut low, mut high) = ([f64::INFINITY; 2], [f64::NEG_INFINITY; 2]);

        self.wkb.extend(LITTLE_ENDIAN_POLYGON);
        let (count_at, mut count) = (self.wkb.len(), 0u32);
        self.wkb.extend([0; 4]);
        rings.each(corners, |ring| {
            self.wkb.extend((ring.len() as u32 + 1).to_le_bytes());
            let mut put = |point: &Point| {
                let place = placed(point);
                for axis in 0..2 {
                    low[axis] = if place[axis] < low[axis] { place[axis] } else { low[axis] };
                    high[axis] = if place[axis] > high[axis] { place[axis] } else { high[axis] };
                }
                self.wkb.extend_from_slice(place.map(f64::to_le_bytes).as_flattened());
            };
            put(&ring[0]);
            if is_mirrored == (count == 0) {
                ring[1..].iter().rev().for_each(&mut put);
            } else {
                ring[1..].iter().for_each(&mut put);
            }
            put(&ring[0]);
            count += 1;
        });
        self.wkb[count_at..][..4].copy_from_slice(&count.to_le_bytes());

        self.ends.push(self.wkb.len());
        self.keys.push(facts.key);
        self.pixels.push(facts.pixels as i64);
        self.hectares.extend(outlining.ground.hectares(facts.pixels, facts.measured));
        self.bounds.iter_mut().zip([low[0], low[1], high[0], high[1]]).for_each(|(column, bound)| column.push(bound));
    }
}
