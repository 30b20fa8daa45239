//! The dates of a series. A pixel that lacks data on only some of them lies under a *cloud* there: all its classes score 0,
//! whatever their biases, and it keeps its edges. Only a pixel without data on every date is a [hole](super::holes), so all dates have the same.
//!
//! Weights make their edges of the data that a cloud hides. So an edge that touches one is the weaker of those on the nearest
//! earlier and the nearest later date on which both its ends have data. A border of either date then costs no more in between.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use seamline_model::planes::{Reader, Rim};
use seamline_model::{Grid, InputError, Planes, Rect};

use super::holes::cut_edges;
use super::wrapping::delegate;
use crate::rects;

/// Each date asks for the same rectangle in turn, so the answers for so many are kept.
const ANSWERS_KEPT: usize = 64;

/// Whether each pixel of a rectangle has data. `None` if all have.
type Validity = Option<Arc<[bool]>>;

/// One date, as its source gives it.
pub struct Observation {
    /// It has its biases already. Its clouds are holes, except where they are pinned.
    pub grid: Arc<dyn Grid>,
    /// Whether it may have any.
    pub has_holes: bool,
    /// If its clouds lack their edges: the grid in which they are all holes.
    pub lacking_edges: Option<Arc<dyn Grid>>,
}

/// What all dates share.
struct Observations {
    dates: Vec<Observation>,
    answers: Mutex<VecDeque<(Rect, Validity)>>,
}

struct Unclouded {
    grid: Arc<dyn Grid>,
    all: Arc<Observations>,
    date: usize,
}

/// The grids of these dates, with their clouds filled.
pub fn unclouded(dates: Vec<Observation>) -> Vec<Arc<dyn Grid>> {
    let all = Arc::new(Observations { dates, answers: Mutex::default() });
    let fill = |(date, Observation { grid, has_holes, .. }): (usize, &Observation)| -> Arc<dyn Grid> {
        if *has_holes { Arc::new(Unclouded { grid: grid.clone(), all: all.clone(), date }) } else { grid.clone() }
    };
    all.dates.iter().enumerate().map(fill).collect()
}

impl Observation {
    fn may_have_holes(&self, rect: Rect) -> bool {
        self.has_holes && self.grid.may_have_holes(rect)
    }

    fn holes(&self, rect: Rect) -> Result<Vec<bool>, InputError> {
        if self.grid.is_void(rect)? {
            return Ok(vec![true; rect.area()]);
        }
        let mut planes = Planes { reader: Reader::Holes, ..Planes::with_rim(Rim::Unwanted) };
        self.grid.planes(rect, &mut planes).map(|()| planes.scores.holes())
    }
}

impl Observations {
    fn may_have_holes(&self, rect: Rect) -> bool {
        self.dates.iter().all(|date| date.may_have_holes(rect))
    }

    /// On any date.
    fn validity(&self, rect: Rect) -> Result<Validity, InputError> {
        if let Some((_, known)) = self.answers.lock().unwrap().iter().rfind(|(other, _)| *other == rect) {
            return Ok(known.clone());
        }
        if !self.may_have_holes(rect) {
            return Ok(None);
        }
        let mut valid = vec![false; rect.area()];
        for date in &self.dates {
            if valid.contains(&false) {
                valid.iter_mut().zip(date.holes(rect)?).for_each(|(is_valid, is_hole)| *is_valid |= !is_hole);
            }
        }
        let (validity, mut answers) = (valid.contains(&false).then(|| valid.into()), self.answers.lock().unwrap());
        if answers.len() == ANSWERS_KEPT {
            answers.pop_front();
        }
        answers.push_back((rect, validity.clone()));
        Ok(validity)
    }
}

/// An edge of a rectangle that lies within a larger one.
#[derive(Clone, Copy)]
struct Edge {
    is_across: bool,
    /// Its place among the edges of its direction, in the planes of the rectangle and in those of the larger one.
    places: [usize; 2],
    /// Its pixels in the larger one.
    ends: [usize; 2],
}

impl Edge {
    fn all_of(rect: Rect, around: Rect) -> impl Iterator<Item = Edge> {
        [(0, 1), (1, 0)].into_iter().flat_map(move |(down, right): (u64, u64)| {
            let place = move |of: Rect, y, x| rects::index(Rect { width: of.width + right as usize, ..of }, y, x);
            let rows = rect.top.max(around.top + down)..(rect.bottom() + down).min(around.bottom());
            let columns = rect.left.max(around.left + right)..(rect.right() + right).min(around.right());
            rows.flat_map(move |y| {
                columns.clone().map(move |x| Edge {
                    is_across: right == 1,
                    places: [place(rect, y, x), place(around, y, x)],
                    ends: [rects::index(around, y - down, x - right), rects::index(around, y, x)],
                })
            })
        })
    }

    fn touches(self, pixels: &[bool]) -> bool {
        pixels[self.ends[0]] | pixels[self.ends[1]]
    }

    fn of(self, planes: &mut Planes) -> &mut [u32] {
        if self.is_across { &mut planes.across } else { &mut planes.along }
    }
}

impl Unclouded {
    /// The edges of a rectangle on some date as its source gives them, and the pixels that lack data there.
    fn seen(&self, date: usize, rect: Rect) -> Result<(Planes, Vec<bool>), InputError> {
        let Observation { grid, has_holes, lacking_edges } = &self.all.dates[date];
        let mut planes = Planes { reader: Reader::Edges, ..Planes::with_rim(Rim::Unwanted) };
        lacking_edges.as_ref().unwrap_or(grid).planes(rect, &mut planes)?;
        let holes = if *has_holes { planes.scores.holes() } else { vec![false; rect.area()] };
        Ok((planes, holes))
    }

    /// Gives the pixels of `around` that lack data on this date their edges, unless they are not `valid` on any. An edge
    /// that no date shows gets the strongest.
    fn restore_edges(
        &self,
        rect: Rect,
        around: Rect,
        valid: Option<&[bool]>,
        planes: &mut Planes,
    ) -> Result<(), InputError> {
        let (_, clouds) = self.seen(self.date, around)?;
        if !clouds.contains(&true) {
            return Ok(());
        }
        let exists = |edge: &Edge| valid.is_none_or(|valid| edge.ends.iter().all(|&end| valid[end]));
        let hidden = || Edge::all_of(rect, around).filter(|edge| edge.touches(&clouds)).filter(exists);
        let strongest = self.strength_max();
        hidden().for_each(|edge| edge.of(planes)[edge.places[0]] = strongest);
        let count = hidden().count();
        for dates in [Vec::from_iter((0..self.date).rev()), Vec::from_iter(self.date + 1..self.all.dates.len())] {
            let mut is_found = vec![false; count];
            for date in dates {
                if !is_found.contains(&false) {
                    break;
                }
                let (mut other, holes) = self.seen(date, around)?;
                for (edge, is_found) in hidden().zip(&mut is_found) {
                    if !*is_found && !edge.touches(&holes) {
                        let own = &mut edge.of(planes)[edge.places[0]];
                        (*own, *is_found) = (edge.of(&mut other)[edge.places[1]].min(*own), true);
                    }
                }
            }
        }
        Ok(())
    }
}

impl Grid for Unclouded {
    delegate!(name, shape, penalty, strength_max, score_shift, remainders, can_change, offset, trust, expect);

    fn is_void(&self, rect: Rect) -> Result<bool, InputError> {
        self.all.dates.iter().try_fold(true, |all, date| Ok(all && date.has_holes && date.grid.is_void(rect)?))
    }

    fn may_have_holes(&self, rect: Rect) -> bool {
        self.all.may_have_holes(rect)
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        self.grid.planes(rect, planes)?;
        let (own, has_edges) = (&self.all.dates[self.date], planes.reader != Reader::Holes);
        let around = if planes.rim == Rim::Unknown && has_edges { rect.grown(1, self.shape().rect()) } else { rect };
        if !own.may_have_holes(around) {
            return Ok(());
        }
        let (validity, mut has_data) = (self.all.validity(around)?, vec![true; rect.area()]);
        validity.iter().for_each(|valid| rects::copy((&**valid, around), (&mut has_data, rect), 1));
        let holes = planes.scores.holes();
        planes.scores.fill(&Vec::from_iter((0..rect.area()).filter(|&pixel| holes[pixel] && has_data[pixel])));
        if has_edges && own.lacking_edges.is_some() {
            self.restore_edges(rect, around, validity.as_deref(), planes)?;
        }
        if let Some(valid) = validity {
            cut_edges(rect, (&valid, around), [&mut planes.across, &mut planes.along]);
        }
        if let Rim::Known(_) = planes.rim {
            planes.write_rim(rect);
        }
        Ok(())
    }

    fn plane_bytes(&self) -> u64 {
        // The blocks under clouds are copied and exempted from the biases. Edges are restored from one date at a time.
        let copies = if self.all.dates[self.date].lacking_edges.is_some() { 3 } else { 2 };
        copies * self.grid.plane_bytes() + Planes::pixel_bytes_max::<f32>(1)
    }
}
