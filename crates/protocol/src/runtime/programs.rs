//! The programs of the jobs that a node works on, opened by the driver when first needed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use seamline_model::{InputError, Program};

use crate::api::{JobId, Outline};
use crate::job::ledger::Header;
use crate::runtime::context::Context;
use crate::runtime::driver::Output;
use crate::runtime::world::World;

struct Opened {
    outline: Outline,
    program: Option<Arc<dyn Program>>,
    /// What went wrong, and when. It stands until the program opens again.
    error: Option<(InputError, Duration)>,
    opening: bool,
}

#[derive(Default)]
pub struct Programs {
    jobs: BTreeMap<JobId, Opened>,
    /// Whether the leader has to be told of an error, or of its end.
    pub changed: bool,
}

impl Programs {
    pub fn get(&mut self, cx: &mut Context, job: JobId, header: &Header) -> Option<Arc<dyn Program>> {
        let opened = self.jobs.entry(job).or_insert_with(|| {
            cx.outputs.push_back(Output::Open(job, header.submission.spec.clone()));
            Opened {
                outline: Outline { sample: None, ..header.plan.outline },
                program: None,
                error: None,
                opening: true,
            }
        });
        opened.program.clone()
    }

    pub fn opened(&mut self, cx: &mut Context, job: JobId, outcome: Result<Arc<dyn Program>, InputError>) {
        let Some(opened) = self.jobs.get_mut(&job) else { return };
        opened.opening = false;
        match outcome {
            Ok(program) if Outline::of(&*program) == opened.outline => {
                self.changed |= opened.error.take().is_some();
                opened.program = Some(program);
            }
            Ok(_) => self.fail(cx, job, InputError::Changed("the input no longer has the size that it had".into())),
            Err(error) => self.fail(cx, job, error),
        }
    }

    pub fn fail(&mut self, cx: &mut Context, job: JobId, error: InputError) {
        let Some(opened) = self.jobs.get_mut(&job) else { return };
        if opened.error.as_ref().is_none_or(|(known, _)| matches!(known, InputError::Unreadable(_))) {
            cx.log(format!("job {job}: {error}"));
            (opened.program, opened.error) = (None, Some((error, cx.now)));
            self.changed = true;
        }
    }

    pub fn errors(&self) -> Vec<(JobId, InputError)> {
        self.jobs.iter().filter_map(|(&job, opened)| Some((job, opened.error.as_ref()?.0.clone()))).collect()
    }

    /// Closes the programs that nothing needs, and tries again those that could not be read.
    pub fn tick(&mut self, cx: &mut Context, world: &World) {
        self.jobs.retain(|&job, opened| {
            let Some(ledger) = world.ledger(job) else { return true };
            let is_remade = || ledger.is_rewound() || world.view.slots(ledger.run()).iter().any(|slot| slot.lost);
            let Some(header) = ledger.header.as_ref().filter(|_| !ledger.has_ended() || is_remade()) else {
                return false;
            };
            if let Some((InputError::Unreadable(_), when)) = opened.error
                && !opened.opening
                && cx.since(when) > cx.config.failure_timeout
            {
                cx.outputs.push_back(Output::Open(job, header.submission.spec.clone()));
                opened.opening = true;
            }
            true
        });
    }
}
