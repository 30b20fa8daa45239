//! The arbiter in the store. It is slow, and a request that has failed may take effect long after.

use bytes::Bytes;
use seamline_protocol::{ArbiterStep, Attestation, Input};

use super::bucket::Outage;
use super::{Cluster, Event, Local};
use crate::agenda::{MILLI, SECOND};

/// One request in so many fails.
const FAILURE_ODDS: usize = 50;

/// The arbiter.
#[derive(Default)]
pub struct Arbiter {
    content: Option<Bytes>,
    /// No request reaches it.
    pub is_down: bool,
}

impl<A> Cluster<A> {
    pub(super) fn attest(&mut self, host: usize, number: u64, attestation: Attestation) {
        let (life, delay) = (self.process(host).life, self.dice.among(10 * MILLI..=120 * MILLI));
        let is_down = self.arbiter.is_down || self.bucket.outage == Some(Outage::CutOff(host));
        if !is_down && self.dice.below(FAILURE_ODDS) > 0 {
            return self.agenda.after(delay, Event::Attestation { attestation, host, waiting: Some((life, number)) });
        }
        let error = Input::Ruling(number, Err("the store is out of reach".into()));
        self.schedule(host, self.now() + delay, Local::Input(error));
        if !is_down {
            let late = self.dice.scale(MILLI..=15 * SECOND);
            self.agenda.after(late, Event::Attestation { attestation, host, waiting: None });
        }
    }

    pub(super) fn rule(&mut self, attestation: &Attestation, host: usize, waiting: Option<(u64, u64)>) {
        if let Some(pause) = self.refuse_if_busy(host, waiting) {
            return self.agenda.after(pause, Event::Attestation { attestation: attestation.clone(), host, waiting });
        }
        let ruling = match attestation.step(self.arbiter.content.as_deref()) {
            ArbiterStep::Write(content, ruling) => {
                self.arbiter.content = Some(content);
                ruling
            }
            ArbiterStep::Answer(ruling) => ruling,
            ArbiterStep::Damaged => return self.breach(host, "the arbiter has what no leader can read"),
        };
        if let Some((life, number)) = waiting {
            let what = Local::Input(Input::Ruling(number, Ok(ruling)));
            self.agenda.after(10 * MILLI, Event::Local { host, life, what });
        }
    }
}
