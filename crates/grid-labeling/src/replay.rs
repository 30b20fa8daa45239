//! Runs a job again to get its [`Certificate`].

use seamline_model::{InputError, Lockstep, Program, Rect, Round, Step, Turn, Wrapped};

use crate::labeling::tile;
use crate::{Certificate, Labeling};

/// Runs the job again in this thread, up to the `bound_round` of its `done` event.
pub fn certify(labeling: &Labeling, bound_round: Round) -> Result<Certificate, InputError> {
    let certificate = labeling.empty_certificate(labeling.tiling().shape().rect());
    let recorder = Wrapped(Recorder { labeling, certificate: certificate.into() });
    let mut job = Lockstep::new(&recorder);
    for _ in 0..=bound_round {
        job.step()?;
    }
    Ok(recorder.0.certificate.into_inner().expect("no round panicked"))
}

struct Recorder<'a> {
    labeling: &'a Labeling,
    certificate: std::sync::Mutex<Certificate>,
}

impl seamline_model::Wrapper for Recorder<'_> {
    fn inner(&self) -> &dyn Program {
        self.labeling
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        self.labeling.replay(turn, &mut self.certificate.lock().expect("no round panicked"))
    }
}

impl Labeling {
    pub(crate) fn empty_certificate(&self, window: Rect) -> Certificate {
        Certificate::new(self.solver.shift(), self.tiling().shape().labels, window)
    }

    /// Runs a round of a tile, and writes the multipliers that it finds into a certificate.
    pub(crate) fn replay(&self, turn: Turn<'_>, certificate: &mut Certificate) -> Result<Option<Step>, InputError> {
        Ok(self.solver.advance(tile::Turn::decode(turn), Some(certificate))?.map(tile::Step::encode))
    }
}
