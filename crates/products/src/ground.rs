//! The area of pixels on the ground. Only the caller knows projections, so it is asked where pixels differ in size.

use seamline_model::Rect;
use serde::{Deserialize, Serialize};

use crate::error::Error;
use crate::runs::{Run, Runs};

const SQUARE_METRES_PER_HECTARE: f64 = 10_000.0;

/// How large a map's pixels are.
#[derive(Clone, Copy)]
pub enum Ground<'a> {
    /// The map has no CRS.
    Unknown,
    /// Each has so many square metres.
    Even(f64),
    /// They differ.
    Uneven(&'a dyn Surveyor),
}

/// Knows the areas of pixels that differ in size.
pub trait Surveyor: Sync {
    /// A lattice that covers the piece, if the areas there are smooth enough for one.
    fn lattice(&self, piece: Rect) -> Result<Option<Lattice>, Error>;

    /// The square metres of each wanted pixel, row by row.
    fn areas(&self, piece: Rect, is_wanted: &[bool]) -> Result<Vec<f64>, Error>;
}

/// Areas at even steps from the first pixel of a rectangle to its last, between which the others are interpolated.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lattice {
    /// That rectangle.
    pub rect: Rect,
    /// How many rows and columns of knots there are.
    pub knots: [usize; 2],
    /// In square metres, row by row.
    pub areas: Vec<f64>,
}

/// Gives the square metres of any run in one piece. It has no rows, and gives 0, where counting pixels is enough.
#[derive(Default)]
pub(crate) struct Measure {
    /// For each row of pixels, the rows of knots above and below it.
    rows: Vec<Between>,
    /// For each row of knots, the area to the left of each column and of the piece's end.
    sums: Vec<Vec<f64>>,
}

/// Two neighbouring knots, and the second one's weight.
type Between = (usize, usize, f64);

impl Ground<'_> {
    pub(crate) fn measure(self, piece: &Runs) -> Result<Measure, Error> {
        let Ground::Uneven(surveyor) = self else { return Ok(Measure::default()) };
        let rect = piece.rect;
        if piece.with_keys().next().is_none() {
            return Ok(Measure::default());
        }
        if let Some(lattice) = surveyor.lattice(rect)? {
            return Ok(Measure::new(rect, &lattice));
        }
        let mut is_wanted = vec![false; rect.area()];
        for (row, run) in piece.with_keys() {
            is_wanted[row * rect.width..][run.start.into()..run.end.into()].fill(true);
        }
        let areas = surveyor.areas(rect, &is_wanted)?;
        Ok(Measure::new(rect, &Lattice { rect, knots: [rect.height, rect.width], areas }))
    }

    /// Those of so many pixels, for which a [`Measure`] has given these square metres.
    pub fn hectares(self, pixels: u64, measured: f64) -> Option<f64> {
        match self {
            Ground::Unknown => None,
            Ground::Even(area) => Some(pixels as f64 * area / SQUARE_METRES_PER_HECTARE),
            Ground::Uneven(_) => Some(measured / SQUARE_METRES_PER_HECTARE),
        }
    }
}

impl Measure {
    fn new(piece: Rect, Lattice { rect, knots, areas }: &Lattice) -> Measure {
        assert!(rect.intersection(piece) == Some(piece) && areas.len() == knots[0] * knots[1]);
        let mut rows =
            Vec::from_iter((piece.top..piece.bottom()).map(|y| between(y - rect.top, rect.height, knots[0])));
        let columns = Vec::from_iter((piece.left..piece.right()).map(|x| between(x - rect.left, rect.width, knots[1])));
        let (first, last) = (rows[0].0, rows[rows.len() - 1].1);
        let sums_along = |areas: &[f64]| {
            let running = columns.iter().scan(0.0, |sum, &(left, right, weight)| {
                *sum += areas[left] * (1.0 - weight) + areas[right] * weight;
                Some(*sum)
            });
            [0.0].into_iter().chain(running).collect()
        };
        let sums = areas.chunks_exact(knots[1]).take(last + 1).skip(first).map(sums_along).collect();
        rows.iter_mut().for_each(|(above, below, _)| (*above, *below) = (*above - first, *below - first));
        Measure { rows, sums }
    }

    #[inline]
    pub fn of(&self, row: usize, run: Run) -> f64 {
        let Some(&(above, below, weight)) = self.rows.get(row) else { return 0.0 };
        let along = |knots: usize| self.sums[knots][usize::from(run.end)] - self.sums[knots][usize::from(run.start)];
        along(above) * (1.0 - weight) + along(below) * weight
    }
}

/// Where one of so many pixels lies among so many knots.
fn between(pixel: u64, pixels: usize, knots: usize) -> Between {
    let (place, steps) = (pixel * (knots as u64 - 1), (pixels as u64 - 1).max(1));
    let before = (place / steps) as usize;
    (before, (before + 1).min(knots - 1), (place % steps) as f64 / steps as f64)
}
