//! Runs a job again to get its [`Certificate`].

use seamline_model::{InputError, Lockstep, Program, Rect, Round, Step, Turn, Wrapped, algorithm};

use crate::{Certificate, Labeling};

/// Runs the job again in this thread, up to the `bound_round` of its `done` event.
pub fn certify(labeling: &Labeling, bound_round: Round) -> Result<Certificate, InputError> {
    Ok(certify_until(labeling, |round, _| round == bound_round)?.expect("the job has got so far"))
}

/// Runs a job in this thread until a round's event `is_enough`, and proves the bound of that round. `None` if it ends first.
pub fn certify_until(
    labeling: &Labeling,
    mut is_enough: impl FnMut(Round, &str) -> bool,
) -> Result<Option<Certificate>, InputError> {
    let certificate = labeling.empty_certificate(labeling.tiling().shape().rect());
    let recorder = Wrapped(Recorder { labeling, certificate: certificate.into() });
    let mut job = Lockstep::new(&recorder);
    for round in 0.. {
        let decision = job.step()?;
        if decision.report.as_ref().is_some_and(|report| is_enough(round, report)) {
            break;
        } else if decision.ending.is_some() {
            return Ok(None);
        }
    }
    Ok(Some(recorder.0.certificate.into_inner().expect("no round panicked")))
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
    fn replay(&self, turn: Turn<'_>, certificate: &mut Certificate) -> Result<Option<Step>, InputError> {
        Ok(self.step(algorithm::Turn::decode(turn), Some(certificate))?.map(algorithm::Step::<Labeling>::encode))
    }
}
