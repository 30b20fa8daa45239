//! The line in which programs wait to be opened.
//!
//! Each opening takes a thread in the node and another in its child, with memory that no plan counts. So a node that comes to
//! hundreds of jobs at once opens a few at a time. One whose input hangs must hold up no other, so it gives its place to two.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::api::JobId;
use crate::runtime::context::Context;
use crate::runtime::driver::Output;

const AT_ONCE: usize = 8;

#[derive(Default)]
pub struct Openings {
    waiting: VecDeque<(JobId, Output)>,
    /// When each of those began that are with the driver.
    under_way: BTreeMap<JobId, Duration>,
}

impl Openings {
    pub fn add(&mut self, cx: &mut Context, job: JobId, opening: Output) {
        self.waiting.push_back((job, opening));
        self.go_on(cx);
    }

    /// A job has been opened, or closed.
    pub fn end(&mut self, job: JobId) {
        self.under_way.remove(&job);
        self.waiting.retain(|(other, _)| *other != job);
    }

    pub fn go_on(&mut self, cx: &mut Context) {
        let stalled = self.under_way.values().filter(|&&began| cx.since(began) > 2 * cx.config.heartbeat).count();
        while self.under_way.len() < AT_ONCE + 2 * stalled
            && let Some((job, opening)) = self.waiting.pop_front()
        {
            self.under_way.insert(job, cx.now);
            cx.outputs.push_back(opening);
        }
        self.waiting.shrink_to(2 * self.waiting.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{Config, Mode, Profile};

    /// TC4.
    #[test]
    fn few_programs_are_opened_at_a_time_unless_they_hang() {
        let mut cx = Context::new(Config::new(Profile::default(), Mode::Cluster { replicas: 3 }, 1));
        let mut openings = Openings::default();
        for job in (0..1000).map(JobId) {
            openings.add(&mut cx, job, Output::Open { job, spec: Default::default(), is_unpinned: false });
        }
        openings.end(JobId(0));
        openings.go_on(&mut cx);
        assert_eq!(cx.outputs.len(), AT_ONCE + 1);

        while cx.outputs.len() < 1000 {
            cx.now += cx.config.heartbeat / 5;
            openings.go_on(&mut cx);
        }
        assert!(cx.now < 2 * cx.config.failure_timeout, "{:?}", cx.now);
    }
}
