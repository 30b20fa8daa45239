//! What the core nodes that are down may bring back. Nothing is called lost while one of them may have it.
//!
//! A node counts until it has been down for [so long](crate::Config::absence_kept) that it is no member any more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::api::{Address, JobId, Member};
use crate::job::view::View;
use crate::runtime::context::Context;

pub struct Absentees {
    /// The jobs of which each had copies when this leader gave it up. One that this leader has never heard may have any.
    held: BTreeMap<Address, BTreeSet<JobId>>,
    /// How many core members the last leader had, until as many are known again. No view outlasts a restart of all nodes.
    inherited_count: u32,
    began: Duration,
}

fn core(view: &View) -> impl Iterator<Item = &Member> {
    view.members.iter().filter(|member| member.profile.role.is_core())
}

impl Absentees {
    pub fn new(cx: &Context, inherited_count: u32) -> Absentees {
        Absentees { held: BTreeMap::new(), inherited_count, began: cx.now }
    }

    pub fn note(&mut self, address: Address, held: BTreeSet<JobId>) {
        self.held.insert(address, held);
    }

    /// A node is back, or is no member any more.
    pub fn forget(&mut self, address: &Address) {
        self.held.remove(address);
    }

    pub fn tick(&mut self, cx: &Context, view: &View) {
        if self.inherited_count > 0
            && (core(view).count() as u32 >= self.inherited_count || cx.since(self.began) > cx.config.absence_kept)
        {
            self.inherited_count = 0;
        }
    }

    /// The count that the next leader inherits.
    pub fn core_members(&self, view: &View) -> u32 {
        self.inherited_count.max(core(view).filter(|member| !member.is_leaving).count() as u32)
    }

    /// Whether every core member has joined this leader, also those that only the last one has known.
    pub fn are_all_back(&self, view: &View, has_joined: impl Fn(&Member) -> bool) -> bool {
        core(view).count() as u32 >= self.inherited_count
            && core(view).all(|member| has_joined(member) || member.is_leaving)
    }

    pub fn may_hold(&self, view: &View, job: JobId) -> bool {
        let mut absent = core(view).filter(|member| !member.up && !member.is_leaving);
        self.inherited_count > 0
            || absent.any(|member| self.held.get(&member.profile.address).is_none_or(|jobs| jobs.contains(&job)))
    }
}
