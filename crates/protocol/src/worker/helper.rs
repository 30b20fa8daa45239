//! Working for another node. One that has done its share of the frontier round borrows tiles, a tenth of a second's
//! worth at a time, from one that has not.
//!
//! A loan is a copy of a pure function's arguments, so nothing changes hands and nothing can be lost. The lender takes
//! whichever result comes first, and queues the tiles again if none comes soon: that is all there is to backups.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::api::Address;
use crate::compute::loan::Loan;
use crate::job::ledger::Header;
use crate::job::plan::RunId;
use crate::runtime::context::Context;
use crate::transport::message::Message;

const REFUSALS_MAX: usize = 4;

/// The node that we are helping.
pub struct Lender {
    pub run: RunId,
    pub header: Arc<Header>,
    pub address: Address,
    /// When we asked for the loan that has not come yet.
    asked: Option<Duration>,
}

#[derive(Default)]
pub struct Helper {
    pub lender: Option<Lender>,
    /// Loans that wait for a thread. The next is asked for as soon as the last has one.
    pub loans: VecDeque<(Address, Arc<Header>, Loan)>,
    /// The nodes that had nothing to lend within the last heartbeat. The leader may go on naming them for that long.
    refusals: Vec<(Address, Duration)>,
}

impl Helper {
    pub fn serve(&mut self, run: RunId, header: Arc<Header>, address: Address) {
        if self.refusals.len() < REFUSALS_MAX && self.refusals.iter().all(|(refused, _)| *refused != address) {
            self.lender.get_or_insert(Lender { run, header, address, asked: None });
        }
    }

    pub fn ask(&mut self, cx: &mut Context) {
        if let Some(lender) = self.lender.as_mut().filter(|lender| lender.asked.is_none() && self.loans.is_empty()) {
            lender.asked = Some(cx.now);
            cx.send(&lender.address, Message::WantLoan(lender.run));
        }
    }

    /// Takes the lender's answer, and says whether that was the end of its work.
    pub fn take(&mut self, cx: &Context, from: Address, loan: Option<Loan>) -> bool {
        let Some(lender) = self.lender.as_mut().filter(|lender| lender.address == from && lender.asked.is_some())
        else {
            return false;
        };
        lender.asked = None;
        match loan.filter(|loan| loan.of.run == lender.run && loan.of.shard < lender.header.plan.shards) {
            Some(loan) => self.loans.push_back((from, lender.header.clone(), loan)),
            None => self.refusals.extend(self.lender.take().map(|_| (from, cx.now))),
        }
        self.lender.is_none()
    }

    pub fn tick(&mut self, cx: &Context) {
        self.refusals.retain(|&(_, when)| cx.since(when) < cx.config.heartbeat);
        self.lender.take_if(|lender| lender.asked.is_some_and(|asked| cx.since(asked) > cx.config.heartbeat));
    }
}
