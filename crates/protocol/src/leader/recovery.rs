//! The first leader after `seamline cluster recover` fills the new etcd from the survivors' [mirrors](crate::mirror).
//!
//! 1. It waits for every survivor, and drafts whatever any of them has of jobs and users. Copies of a ledger merge.
//! 2. It marks each unfinished job as recovered, with the last round that the ledger or the shards' replicas hold. The
//!    old cluster may have confirmed later ones, so every status of the job carries that mark from then on.
//! 3. Once all this is committed, it leads. It answers about a job when the replicas' rounds have been judged again.
//!
//! Each step can be repeated, so a leader that dies on the way is simply replaced.

use super::Leader;
use super::job::Job;
use crate::context::Context;
use crate::ledger::{Delta, Recovered};
use crate::view::Place;
use crate::{Bug, JobId, JobState, Refusal, Users};

impl Leader {
    /// Whether the survivors' copies are taken into etcd. At any other time a copy that is ahead of etcd is an alarm.
    pub(super) fn is_recovering(&self) -> bool {
        self.committer.seat.recovering
    }

    /// Drafts what a survivor has kept of some jobs.
    pub(super) fn take_offers(&mut self, cx: &mut Context, place: Place, offers: &[Delta]) {
        for offer in offers {
            let job = self.jobs.entry(offer.job).or_insert_with(|| Job::new(cx, offer.job, offer.nonce));
            if self.peers.up[&place].known(offer.job).adds_to(&job.draft.version()) {
                cx.log(format!("job {}: restoring it from a survivor", offer.job));
                job.draft.apply(offer);
                self.drafted.insert(offer.job);
            }
        }
    }

    /// Drafts the users that a survivor has kept.
    pub fn take_users(&mut self, users: Users) {
        if self.is_recovering() && users.version > self.drafted_users.version {
            self.drafted_users = users;
        }
    }

    /// The survivors that have not been heard yet.
    fn missing_survivors<'a>(&self, cx: &'a Context) -> Vec<&'a str> {
        let survivors = cx.identity.iter().flat_map(|identity| &identity.survivors);
        let is_up = |address| self.peers.places.get(address).is_some_and(|place| self.peers.up.contains_key(place));
        survivors.filter(|address| !is_up(*address)).map(|address| &**address).collect()
    }

    /// What clients are told until the recovery is over.
    pub(super) fn recovery_refusal(&self, cx: &Context) -> Refusal {
        let missing = self.missing_survivors(cx);
        Refusal::Unavailable(match missing.is_empty() {
            true => "the cluster is being recovered".into(),
            false => format!(
                "the cluster is being recovered, and waits for {}; if they are gone too, recover it again",
                missing.join(", ")
            ),
        })
    }

    /// Takes the recovery as far as it can go, and says whether it is over.
    pub(super) fn recover(&mut self, cx: &mut Context) -> bool {
        let has_more = |peer: &super::Peer| {
            !peer.lacking(&self.jobs).is_empty() || peer.users_version > self.drafted_users.version
        };
        let has_heard_all = self.missing_survivors(cx).is_empty() || cx.has_bug(Bug::RecoverWithoutWaiting);
        if !has_heard_all || self.peers.up.values().any(has_more) {
            return false;
        }
        let recoveries = cx.recoveries();
        for (&id, job) in &mut self.jobs {
            let is_marked = job.draft.fate.recovered.is_some_and(|mark| mark.recoveries >= recoveries);
            if job.draft.has_ended() || is_marked {
                continue;
            }
            let shards = job.draft.header.as_ref().map_or(0, |header| header.plan.shards);
            let copies = self.copies.entry(job.draft.run()).or_default();
            let in_replicas = (0..shards).map(|shard| copies.reach(shard)).min().unwrap_or(0);
            let round = in_replicas.max(job.draft.len()).saturating_sub(1);
            cx.log(format!("job {id} is recovered at round {round}"));
            job.draft.fate.recovered = Some(Recovered { recoveries, round });
            self.drafted.insert(id);
        }
        let is_committed = self.drafted.is_empty() && self.users == self.drafted_users;
        self.committer.seat.recovering = !is_committed;
        is_committed
    }

    /// Refuses to speak of a job, or with `None` of all jobs, while rounds that its replicas hold are judged again.
    pub(super) fn check_rebuilt(&self, concerned: Option<JobId>) -> Result<(), Refusal> {
        for (id, job) in self.jobs.iter().filter(|(id, _)| concerned.is_none_or(|concerned| concerned == **id)) {
            let ledger = &job.committed;
            // A job that cannot run, or has to start over, would keep its clients waiting for long.
            let is_at_it = job.state == JobState::Running && !ledger.has_ended() && !ledger.is_rewound();
            if let Some(Recovered { round, .. }) = ledger.fate.recovered
                && is_at_it
                && ledger.len().saturating_sub(1) < round
            {
                return Err(Refusal::Unavailable(format!("job {id} is being rebuilt up to round {round}")));
            }
        }
        Ok(())
    }
}
