//! Multipliers for every edge and label, which prove a job's bound to a program that trusts nothing else.
//!
//! Tiles do not keep their messages, so the job is replayed up to the round of its best bound. An edge inside a tile
//! gives its first pixel the last backward message, and its second the complement of that. A cut edge gives each end
//! the complement of that end's offer.

use bytes::Bytes;
use seamline_model::{
    InputError, Lockstep, Needs, Program, Record, Rect, Round, Shape, Side, Step, TileId, Turn, Verdict,
};

use crate::judge::Memo;
use crate::penalty::Way;
use crate::sheet::Sheet;
use crate::simd::{Lanes, Word, vectorised};
use crate::{Labeling, codec};

/// Score that is moved from each edge to its first and its second pixel, in units of `2^-shift`.
pub struct Certificate {
    /// The fractional bits.
    pub shift: u32,
    /// `[height][width - 1][2][labels]`.
    pub right: Vec<i32>,
    /// `[height - 1][width][2][labels]`.
    pub down: Vec<i32>,
    shape: Shape,
}

/// Runs the job twice in this thread: once to find the round of its best bound, and once to that round.
pub fn certify(labeling: &Labeling) -> Result<Certificate, InputError> {
    let last = Lockstep::run(labeling)?.verdicts().last().map(|verdict| codec::decode::<Memo>(&verdict.memo));
    let shape @ Shape { height, width, labels } = labeling.tiling().shape();
    let zeros = |edges: u64| vec![0; edges as usize * 2 * labels];
    let (right, down) = (zeros(height * (width - 1)), zeros((height - 1) * width));
    let certificate = Certificate { shift: labeling.solver.shift(), right, down, shape };
    let recorder = Recorder { labeling, certificate: certificate.into() };
    let mut job = Lockstep::new(&recorder);
    for _ in 0..=last.unwrap_or_default().bound_round {
        job.step()?;
    }
    Ok(recorder.certificate.into_inner().expect("no round panicked"))
}

struct Recorder<'a> {
    labeling: &'a Labeling,
    certificate: std::sync::Mutex<Certificate>,
}

impl Program for Recorder<'_> {
    fn tiles(&self) -> u32 {
        self.labeling.tiles()
    }
    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.labeling.neighbours(tile)
    }
    fn lag(&self) -> Round {
        self.labeling.lag()
    }
    fn needs(&self) -> Needs {
        self.labeling.needs()
    }
    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        self.labeling.solver.advance(turn, Some(&mut self.certificate.lock().expect("no round panicked")))
    }
    fn tally(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        self.labeling.tally(tile, record, inbox)
    }
    fn merge(&self, left: &[u8], right: &[u8]) -> Bytes {
        self.labeling.merge(left, right)
    }
    fn judge(&self, round: Round, memo: &[u8], tally: &[u8]) -> Verdict {
        self.labeling.judge(round, memo, tally)
    }
}

impl Certificate {
    /// Writes the multipliers of a sheet's own pixels.
    pub(crate) fn take_in<W: Word>(&mut self, sheet: &Sheet<'_, W>) {
        let Rect { top, left, height, width } = sheet.rect;
        for (y, x) in (0..height).flat_map(|y| (0..width).map(move |x| (y, x))) {
            for side in Side::ALL {
                let is_outer = [x == 0, y == 0, x + 1 == width, y + 1 == height][side as usize];
                let (first, towards) = match side {
                    Side::Left if !is_outer => ((y, x - 1), Side::Right),
                    Side::Top if !is_outer => ((y - 1, x), Side::Bottom),
                    _ => ((y, x), side),
                };
                let mut message = sheet.messages([first].into_iter(), towards);
                let (block, pixel) = sheet.locate((y, x));
                if towards != side {
                    let (penalty, strength) = (&sheet.units.penalty, block.strength(pixel, side));
                    vectorised!(sheet.units.isa, S => penalty.complement::<S>(Way::Forward, strength, &mut message));
                }
                self.write((top + y as u64, left + x as u64), side, &message);
            }
        }
    }

    fn write<W: Word>(&mut self, (y, x): (u64, u64), side: Side, message: &[Lanes<W>]) {
        let Shape { height, width, labels } = self.shape;
        let (array, edge) = match side {
            Side::Left if x > 0 => (&mut self.right, y * (width - 1) + x - 1),
            Side::Top if y > 0 => (&mut self.down, (y - 1) * width + x),
            Side::Right if x + 1 < width => (&mut self.right, y * (width - 1) + x),
            Side::Bottom if y + 1 < height => (&mut self.down, y * width + x),
            _ => return,
        };
        let end = &mut array[(2 * edge as usize + usize::from(!side.is_first())) * labels..][..labels];
        end.iter_mut().zip(message.as_flattened()).for_each(|(score, cost)| *score = -(cost.get() as i32));
    }
}
