//! A small picture of any part of a saved result, at any scale, for a map to show.
//!
//! Each of its dots shows one pixel of the grid. Seen from afar every dot would lie in another tile, and a picture
//! would cost gigabytes. Then squares of dots show the same pixel, so that no picture reads more than a fixed amount.

use std::ops::Range;

use seamline_model::{InputError, Rect, TileId, Tiling};
use seamline_raster::{Content, NO_CLASS, Product, ServedTiff};
use serde::Deserialize;

use crate::backdrop::SIDE;
use crate::{About, Task};

/// The most tiles along a side that one sketch reads, and the most values that it decodes unless one tile has more.
const TILES_ALONG_MAX: usize = 32;
const VALUES_MAX: usize = 64 << 20;

/// The gaps that the first and the last shade stand for, as powers of ten.
const GAP_POWERS: Range<f32> = -5.0..-1.0;

/// What a sketch shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Layer {
    /// The label, or the likeliest one.
    Labels,
    /// The gap inside each tile of a labeling, in 255 shades on a logarithmic scale.
    Gap,
}

/// One byte for each dot, row by row: 255 outside the grid and where it has no data.
pub struct Sketch {
    model: About,
    is_labeling: bool,
    /// The numbers that an output has for each pixel, and whether the first is its likeliest label.
    depth: usize,
    is_ranked: bool,
    tiling: Tiling,
    layer: Layer,
    /// The place of a date in a series. Without one, a series shows its last.
    date: Option<usize>,
    /// The row of the grid that each row of dots shows, for as many as lie inside it; and likewise the columns.
    places: [Vec<u64>; 2],
    dots: Vec<u8>,
}

impl Sketch {
    /// An empty sketch whose first dot is at `corner`, and whose dots are `step` pixels apart. `None` if the result has
    /// no such layer.
    pub fn new(task: &Task, model: About, layer: Layer, corner: [u64; 2], step: u32) -> Option<Sketch> {
        let (tiling, is_labeling) = (task.tiling(&model)?, task.goal() == crate::Goal::Label);
        if (layer == Layer::Gap && !is_labeling) || matches!(task, Task::UpdateGrid(_)) {
            return None;
        }
        let (depth, is_ranked) = (task.depth(tiling.shape().labels), task.top().is_some());
        let mut sketch = Sketch {
            model,
            is_labeling,
            depth,
            is_ranked,
            tiling,
            layer,
            date: None,
            places: Default::default(),
            dots: vec![NO_CLASS; SIDE * SIDE],
        };
        let along = (VALUES_MAX / sketch.tile_values()).isqrt().clamp(1, TILES_ALONG_MAX);
        let is_far = step > 1 && SIDE as u64 * u64::from(step) > along as u64 * tiling.edge();
        let square = if is_far { SIDE.div_ceil(along) as u64 } else { 1 };
        let ends = [tiling.shape().height, tiling.shape().width];
        sketch.places = [0, 1].map(|axis| {
            let place = |dot: u64| corner[axis].saturating_add(dot * u64::from(step));
            let inside = (0..SIDE as u64).take_while(|&dot| place(dot) < ends[axis]);
            inside.map(|dot| place(dot / square * square + square / 2).min(ends[axis] - 1)).collect()
        });
        Some(sketch)
    }

    /// The same sketch of one date of a series, if a date is given.
    pub fn on_date(self, date: Option<usize>) -> Sketch {
        Sketch { date, ..self }
    }

    /// The GeoTIFF of a window of a grid's labeling whose blocks are sketches. `report` is the event that it belongs to.
    pub fn geotiff(model: &About, window: Rect, report: &serde_json::Value) -> Result<ServedTiff, InputError> {
        let (map, Rect { top, left, height, width }) = (&model.map, window);
        let content = Content::Labels(model.shape().map_or(0, |shape| shape.labels));
        let (georef, legend) = (map.georef.window(top, left), map.legend.clone());
        let quoted = report.as_object().into_iter().flatten().filter(|(key, _)| *key != "event" && *key != "stats");
        let provenance = quoted.map(|(key, value)| (key.clone(), value.clone())).collect();
        let product = Product { height, width, content, has_holes: map.has_holes, georef, legend };
        let tiff = i32::try_from(height.max(width))
            .ok()
            .and_then(|_| ServedTiff::new(&product, &provenance, SIDE as u32).ok());
        tiff.ok_or_else(|| InputError::Invalid("no GeoTIFF can hold that; ask for a smaller window".into()))
    }

    /// The numbers in one tile's output.
    pub fn tile_values(&self) -> usize {
        self.tiling.rect(TileId(0)).area() * self.depth
    }

    /// The tiles whose outputs it needs.
    pub fn tiles(&self) -> Vec<TileId> {
        let [rows, columns] = self.places.each_ref().map(|places| {
            let mut tiles: Vec<u64> = places.iter().map(|place| place / self.tiling.edge()).collect();
            tiles.dedup();
            tiles
        });
        rows.iter().flat_map(|&row| columns.iter().map(move |&column| self.tiling.at(row, column))).collect()
    }

    /// Fills the dots that lie in a tile. `None` if this is not its output.
    pub fn paint(&mut self, tile: TileId, output: &[u8]) -> Option<()> {
        let rect = self.tiling.rect(tile);
        let values = self.values(rect, output)?;
        let within = |axis: usize, span: Range<u64>| {
            self.places[axis].iter().enumerate().filter(move |(_, place)| span.contains(place))
        };
        for (row, y) in within(0, rect.top..rect.bottom()) {
            for (column, x) in within(1, rect.left..rect.right()) {
                self.dots[row * SIDE + column] =
                    values[(y - rect.top) as usize * rect.width + (x - rect.left) as usize];
            }
        }
        Some(())
    }

    /// The picture.
    pub fn finish(self) -> Vec<u8> {
        self.dots
    }

    fn values(&self, tile: Rect, output: &[u8]) -> Option<Vec<u8>> {
        let (map, depth) = (&self.model.map, self.depth);
        match self.layer {
            Layer::Gap if map.dates.is_some() => Some(vec![shade(seamline_series::decode_gap(output)?); tile.area()]),
            Layer::Gap => Some(vec![shade(seamline_grid_labeling::decode_gap(output)?); tile.area()]),
            Layer::Labels if self.is_labeling => match self.date {
                Some(date) => map.decode_date(output, tile, date),
                None => map.decode_labels(output, tile),
            },
            Layer::Labels => {
                let first = |values: &[f32]| if values[0].is_nan() { NO_CLASS } else { values[0] as u8 };
                let label = |values: &[f32]| if self.is_ranked { first(values) } else { likeliest(values) };
                Some(map.decode_beliefs(output, tile, depth)?.chunks_exact(depth).map(label).collect())
            }
        }
    }
}

fn shade(gap: f32) -> u8 {
    let Range { start, end } = GAP_POWERS;
    (254.0 * ((gap.log10() - start) / (end - start)).clamp(0.0, 1.0)).round() as u8
}

fn likeliest(beliefs: &[f32]) -> u8 {
    let best = (0..=u8::MAX).zip(beliefs).rev().max_by(|a, b| a.1.total_cmp(b.1));
    best.filter(|(_, belief)| !belief.is_nan()).map_or(NO_CLASS, |(label, _)| label)
}

#[cfg(test)]
mod tests {
    use seamline_model::Shape;

    use super::*;
    use crate::{Form, Goal, Settings};

    #[test]
    fn no_sketch_of_a_huge_result_reads_much_of_it() {
        let model = About::new("huge".into(), Form::Grid(Shape { height: 200_000, width: 199_999, labels: 180 }));
        for goal in [Goal::Label, Goal::Marginals] {
            let task = Task::new(goal, &Settings::new(), &model).unwrap();
            for (corner, step) in
                (0..32).flat_map(|power| [[0, 0], [77, 199_900], [u64::MAX, 0]].map(|at| (at, 1 << power)))
            {
                let sketch = Sketch::new(&task, model.clone(), Layer::Labels, corner, step).unwrap();
                assert_eq!(sketch.tiles().is_empty(), corner[0] == u64::MAX);
                assert!(sketch.tiles().len() * sketch.tile_values() <= 2 * VALUES_MAX, "{goal} {corner:?} {step}");
            }
        }
    }
}
