//! Runs each node's importer, and holds it to deleting nothing that has not been imported.

use std::collections::BTreeSet;

use seamline_model::Round;
use seamline_protocol::{DiskOp, DiskReply, Epoch, Holding, Input, JobId, JobState, Records, audit, audit_mirror};

use super::{Cluster, Local, Notice};
use crate::agenda::Micros;
use crate::disk::Ailment;
use crate::importer::{Answer, Call, Importer};
use crate::store::pairs;

/// The importers' requests have tickets from this one on.
pub const FIRST_TICKET: u64 = 1 << 63;

impl<A> Cluster<A> {
    /// Starts the importer of a node that has just taken in its identity.
    pub(super) fn start_importer(&mut self, host: usize, epoch: Epoch) {
        if self.hosts[host].disk.epoch() != Some(epoch) {
            return;
        }
        let (mut records, mut reports) = (self.process(host).node.former_records(), Vec::new());
        for values in self.hosts[host].disk.former_members.iter().map(|data| pairs(data.content())) {
            let logged = Records::of_etcd(&values);
            reports.push(logged.reports_among(values));
            records.push(logged);
        }
        self.trace(format_args!("n{host} starts its importer, with {} sources beside its files", records.len()));
        self.process(host).importer = Some(Importer::new(epoch, records, reports));
        self.resume_importer(host, 0, None);
    }

    /// Runs a node's importer until it waits again, if it was waiting for this ticket.
    pub(super) fn resume_importer(&mut self, host: usize, ticket: u64, answer: Option<Answer>) {
        let Some(mut importer) = self.process(host).importer.take_if(|it| it.ticket == ticket) else { return };
        let Some(call) = importer.resume(answer) else { return };
        self.import_tickets += 1;
        let (now, ticket) = (self.now(), FIRST_TICKET + self.import_tickets);
        importer.ticket = ticket;
        self.process(host).importer = Some(importer);
        let (delay, answer) = match call {
            Call::Ask(request) => {
                self.trace(format_args!("n{host}'s importer asks {request:?}"));
                return self.give(host, Input::Request(ticket, *request));
            }
            Call::Disk(op) => (self.disk_time(host, &op), Answer::Disk(self.use_disk_to_import(host, op))),
            Call::Sleep(time) => (time.as_micros() as Micros, Answer::Done),
            Call::RemoveLogs => {
                self.hosts[host].disk.former_members.clear();
                (0, Answer::Done)
            }
        };
        self.schedule(host, now + delay, Local::Import(ticket, answer));
    }

    fn use_disk_to_import(&mut self, host: usize, op: DiskOp) -> Result<DiskReply, String> {
        if self.hosts[host].disk.ailment == Some(Ailment::Hung) {
            return Err("the disk does not answer".into());
        }
        let is_checked = &mut self.process(host).importer.as_mut().expect("it has asked").are_records_checked;
        *is_checked &= op != DiskOp::List;
        if let DiskOp::Delete(file) = &op {
            let records = if std::mem::replace(is_checked, true) { Ok(()) } else { self.check_records(host) };
            self.notices.push_back(Notice::Did(host, super::Deed::Deleted));
            self.trace(format_args!("n{host} has imported {file}"));
            self.chronicle.reach("a former segment is imported");
            if let Err(loss) = records.and_then(|()| self.check_results(host, file)) {
                self.notices.push_back(Notice::NotImported(format!("n{host} deletes {file}, and {loss}")));
            }
        }
        self.hosts[host].disk.apply(op, &mut self.dice)
    }

    /// The host's present segments must have the users and the jobs of its former ones, with their ends and their cancels.
    fn check_records(&mut self, host: usize) -> Result<(), String> {
        let disk = &self.hosts[host].disk;
        let mut mirrors = disk.mirrors();
        mirrors.retain(|&epoch, _| Some(epoch) != disk.epoch());
        let (jobs, users) =
            audit_mirror(disk.originals().chain(disk.durable()).filter(|(name, _)| !disk.is_former(name)));
        let with_twins = |job: JobId| jobs.iter().filter(move |it| it.job == job || it.twin_of == Some(job));
        for (former_jobs, former_users) in mirrors.into_values() {
            if former_users > users {
                return Err(format!("has only {users} of {former_users} changes of the users"));
            }
            for former in former_jobs.iter().filter(|it| !self.may_be_forgotten(it.job, it.saved_round)) {
                let (job, round) = (former.job, former.saved_round);
                let now = jobs.iter().find(|it| it.job == job).map(|it| &it.state);
                let has_its_end = with_twins(job).any(|it| it.state.has_ended() && it.saved_round == round);
                let lacks_the_end = former.state.has_ended() && round > 0 && !has_its_end;
                if lacks_the_end || now.is_none_or(|now| former.state == JobState::Cancelled && !now.has_ended()) {
                    return Err(format!("job {job}, which was {:?} in round {round}, is {now:?}", former.state));
                }
            }
        }
        let with_a_twin: BTreeSet<JobId> = jobs.iter().filter_map(|status| status.twin_of).collect();
        if !with_a_twin.is_empty() {
            let moved = audit(disk.durable()).into_iter().filter(|held| with_a_twin.contains(&held.job));
            self.notices.push_back(Notice::GivenToTwins(host, moved.collect()));
            self.chronicle.reach("a job has a twin");
        }
        Ok(())
    }

    /// Each result in a former segment must have been saved again, under the id of its job or of the twin with its end.
    fn check_results(&self, host: usize, file: &str) -> Result<(), String> {
        let disk = &self.hosts[host].disk;
        let held = audit(disk.durable().filter(|(name, _)| *name == file));
        for result in held.iter().filter(|it| it.has_result && it.shard != seamline_protocol::RESCUED_SHARD) {
            let Holding { job, shard, through, .. } = *result;
            let is_saved = [job, job.twin(through + 1)].iter().any(|&job| disk.has_had_result(job, shard, through));
            if !is_saved && !self.may_be_forgotten(job, through) {
                return Err(format!("has not saved {result:?} again"));
            }
        }
        Ok(())
    }

    fn may_be_forgotten(&self, job: JobId, last: Round) -> bool {
        self.forgetting.contains(&job) || self.forgetting.contains(&job.twin(last + 1))
    }
}
