//! The dates of a series. A pixel that lacks data on only some of them lies under a *cloud* there: all its classes score 0,
//! and it keeps its edges. Only a pixel without data on every date is a [hole](super::holes), so all dates have the same.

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
    /// Its clouds are holes.
    pub grid: Arc<dyn Grid>,
    /// Whether it may have any.
    pub has_holes: bool,
    /// Whether its holes have edges all the same. If not, a cloud gets the strongest.
    pub has_edges_at_holes: bool,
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

impl Unclouded {
    /// Gives the strongest edges to the pixels of `around` that lack data on this date.
    fn restore_edges(&self, rect: Rect, around: Rect, planes: &mut Planes) -> Result<(), InputError> {
        let valid = Vec::from_iter(self.all.dates[self.date].holes(around)?.into_iter().map(|is_hole| !is_hole));
        let (mut across, mut along) = (vec![1; planes.across.len()], vec![1; planes.along.len()]);
        cut_edges(rect, (&valid, around), [&mut across, &mut along]);
        let strongest = self.strength_max();
        let edges = planes.across.iter_mut().zip(across).chain(planes.along.iter_mut().zip(along));
        edges.for_each(|(edge, is_kept)| *edge = if is_kept == 0 { strongest } else { *edge });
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
        if has_edges && !own.has_edges_at_holes {
            self.restore_edges(rect, around, planes)?;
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
        // The blocks under clouds are copied.
        2 * self.grid.plane_bytes()
    }
}
