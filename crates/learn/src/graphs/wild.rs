//! Wild values among a graph's features. They are turned into a usual code for missing data, which the weights cope with.

use std::sync::Arc;

use seamline_model::graph::{Graph, Header, Piece};
use seamline_model::{InputError, TileId, is_nodata_code, tame_range};
use serde::{Deserialize, Serialize};

/// What a wild value becomes, but for its sign.
const CODE: f32 = 1e30;
/// About so many values of the variables are held to find the wild ones, and as many of the regions.
const VALUES_MAX: u64 = 1 << 20;
/// What is typical of a class is judged by so many of its members.
const MEMBERS_MAX: usize = 15;

/// The wild values that a graph had when it was learned from.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WildValues {
    variables: Vec<Span>,
    regions: Vec<Span>,
}

/// Those of one feature that lie on one side of its other values.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Span {
    feature: usize,
    least: f32,
    most: f32,
    is_low: bool,
}

/// What is seen of the features of all variables, or of all regions.
struct Census {
    /// One row in so many is kept.
    stride: u64,
    rows: u64,
    sample: Vec<f32>,
    /// The first rows of each class. However far out a rare class lies, it is not wild.
    classes: Vec<Vec<f32>>,
    /// The least and the greatest value of each feature, apart from the usual codes.
    extremes: Vec<[f32; 2]>,
}

struct Tamed(Arc<dyn Graph>, WildValues);

impl WildValues {
    /// Reads a graph of so many classes, and once more if it has any.
    pub fn of(graph: &dyn Graph, labels: usize) -> Result<WildValues, InputError> {
        let header = graph.header();
        let rows = [header.variables, header.largest.regions.saturating_mul(header.tiles.into())];
        let mut both = [0, 1].map(|kind| Census::new(rows[kind], widths(header)[kind]));
        each_row(graph, labels, |kind, row, class| both[kind].add(row, class))?;
        let (tame, mut spans) = (both.map(Census::tame_ranges), [Vec::<Span>::new(), Vec::new()]);
        if tame.iter().any(|ranges| !ranges.is_empty()) {
            each_row(graph, labels, |kind, row, _| {
                for &(feature, [least, most]) in &tame[kind] {
                    let (value, is_low) = (row[feature], row[feature] < least);
                    if (least..=most).contains(&value) || is_nodata_code(value) {
                        continue;
                    }
                    match spans[kind].iter_mut().find(|it| (it.feature, it.is_low) == (feature, is_low)) {
                        Some(span) => (span.least, span.most) = (span.least.min(value), span.most.max(value)),
                        None => spans[kind].push(Span { feature, least: value, most: value, is_low }),
                    }
                }
            })?;
        }
        let [variables, regions] = spans;
        Ok(WildValues { variables, regions })
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.variables.is_empty() && self.regions.is_empty()
    }

    /// Those that are one value again and again. Unlike a span of several, such a code cannot hide a graph's other units.
    pub fn codes(mut self) -> WildValues {
        self.variables.retain(|span| span.least == span.most);
        self
    }

    /// The graph with a code for missing data in their place.
    pub fn tame(&self, graph: Arc<dyn Graph>) -> Arc<dyn Graph> {
        if self.is_empty() { graph } else { Arc::new(Tamed(graph, self.clone())) }
    }
}

/// The features of a variable, and those of a region.
fn widths(header: &Header) -> [usize; 2] {
    [header.variable_features as usize, header.region_features as usize]
}

/// Gives `take` the features of each variable as kind 0, and those of each region as kind 1, with any class. A region
/// has the class 1 if its first two variables differ, and else 0.
fn each_row(
    graph: &dyn Graph,
    labels: usize,
    mut take: impl FnMut(usize, &[f32], Option<usize>),
) -> Result<(), InputError> {
    let [of_variable, of_region] = widths(graph.header()).map(|width| width.max(1));
    for tile in (0..graph.header().tiles).map(TileId) {
        let Piece { features, regions, .. } = &*graph.read(tile)?;
        let class =
            |variable: usize| features.annotations.get(variable).map(|&it| it as usize).filter(|&it| it < labels);
        for (variable, row) in features.variables.chunks_exact(of_variable).enumerate() {
            take(0, row, class(variable));
        }
        for (region, row) in
            regions.iter().zip(features.regions.chunks_exact(of_region)).filter(|it| it.0.owner == tile)
        {
            let [first, second] = [0, 1].map(|place| class(*region.scope.get(place)? as usize));
            take(1, row, first.zip(second).map(|(first, second)| usize::from(first != second)));
        }
    }
    Ok(())
}

impl Census {
    fn new(rows: u64, width: usize) -> Census {
        let stride = (rows.saturating_mul(width as u64) / VALUES_MAX + 1) | 1;
        Census { stride, rows: 0, sample: Vec::new(), classes: Vec::new(), extremes: vec![[f32::MAX, f32::MIN]; width] }
    }

    fn add(&mut self, row: &[f32], class: Option<usize>) {
        if self.rows.is_multiple_of(self.stride) {
            self.sample.extend(row);
        }
        self.rows += 1;
        if let Some(class) = class {
            self.classes.resize(self.classes.len().max(class + 1), Vec::new());
            if self.classes[class].len() < MEMBERS_MAX * row.len() {
                self.classes[class].extend(row);
            }
        }
        for ([least, most], &value) in self.extremes.iter_mut().zip(row).filter(|(_, it)| !is_nodata_code(**it)) {
            (*least, *most) = (least.min(value), most.max(value));
        }
    }

    /// Each feature that has wild values, with the range of its others.
    fn tame_ranges(self) -> Vec<(usize, [f32; 2])> {
        let of_feature = |(feature, extremes): (usize, &[f32; 2])| {
            let column = |rows: &[f32]| {
                let all = rows.iter().copied().skip(feature).step_by(self.extremes.len());
                Vec::from_iter(all.filter(|&value| !is_nodata_code(value)))
            };
            let median = |rows: &Vec<f32>| {
                let mut values = column(rows);
                values.sort_unstable_by(f32::total_cmp);
                values.get(values.len() / 2).copied()
            };
            let range =
                tame_range(column(&self.sample), extremes, &Vec::from_iter(self.classes.iter().filter_map(median)));
            (!extremes.iter().all(|it| range.contains(it))).then(|| (feature, [*range.start(), *range.end()]))
        };
        self.extremes.iter().enumerate().filter_map(of_feature).collect()
    }
}

impl Graph for Tamed {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn header(&self) -> &Header {
        self.0.header()
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.0.neighbours(tile)
    }

    fn has_data(&self) -> bool {
        self.0.has_data()
    }

    fn read(&self, tile: TileId) -> Result<Arc<Piece>, InputError> {
        let mut piece = Arc::unwrap_or_clone(self.0.read(tile)?);
        let both = [(&mut piece.features.variables, &self.1.variables), (&mut piece.features.regions, &self.1.regions)];
        for ((values, spans), width) in both.into_iter().zip(widths(self.header())) {
            for span in spans.iter().filter(|span| span.feature < width) {
                let column = values.iter_mut().skip(span.feature).step_by(width);
                for value in column.filter(|value| (span.least..=span.most).contains(value)) {
                    *value = if span.is_low { -CODE } else { CODE };
                }
            }
        }
        Ok(piece.into())
    }
}
