//! `--update`: plans it, and tells the user what they might not expect.

use seamline_job::{Beginning, InPlace, Model, Planned, Reading, Task, UpdateRequest, plan_series_update, plan_update};
use seamline_node::Client;
use seamline_node::api::{BestView, Error, JobId};
use serde_json::json;

use super::{JobOptions, Outcome};
use crate::commands::describe;
use crate::commands::results::Answer;
use crate::failure::Failure;
use crate::frontend::Frontend;

impl JobOptions {
    /// The job of its key or its state folder, if that has a result.
    pub(super) fn finished_job(&self, client: &Client) -> Result<Option<(JobId, BestView)>, Failure> {
        let earlier = client.earlier_job(self.on.key.as_deref())?;
        let finished = earlier.filter(|it| it.done.as_ref().is_some_and(|it| it["event"] == "done"));
        let Some(job) = finished.and_then(|it| it.job.parse().ok()) else { return Ok(None) };
        Ok(Some((job, client.best(job)?)))
    }

    /// Reports the job of its key or its state folder again, if that is the update whose map is at OUT, or one that this
    /// map descends from. To plan it anew would give another job, since that map would be the parent.
    pub(super) fn repeat_update(
        &self,
        client: &Client,
        (model, task): (&Model, &Task),
        Planned { settings, has_same_inputs, .. }: &Planned,
        frontend: &mut impl Frontend,
    ) -> Result<Option<Outcome>, Failure> {
        let Some(to) = self.files.destination().filter(|_| self.files.update && !self.dry_run) else { return Ok(None) };
        let Some((job, best)) = self.finished_job(client)? else { return Ok(None) };
        let Some(earlier) = best.task.in_place_of(settings.clone()) else { return Ok(None) };
        // A node that has published an upload could note nothing of its files, but the cluster knows them by a hash.
        let is_known_to_the_cluster = || match client.submit(&self.request(model, &earlier)) {
            Err(Error::Invalid(_) | Error::Unreadable(_) | Error::NotFound(_)) => Ok(false),
            submitted => submitted.map(|it| it == job),
        };
        if best.task.afresh() != task.afresh() {
            return Ok(None);
        }
        let in_place = match to.holds_update(&best.task, best.report_for_files())? {
            Some((files, written)) => Some(InPlace { files, written, is_updated: false }),
            None => to.holds_answer(&best.task, &best.model, best.report_for_files())?,
        };
        let Some(in_place) = in_place else { return Ok(None) };
        // The plan compares the inputs with those of the map at OUT, which says nothing of an earlier update's. That of a series
        // compares nothing.
        let is_repeat = match in_place.is_updated || task.series_config().is_some() {
            true => is_known_to_the_cluster()?,
            false => *has_same_inputs || (self.on.cluster.is_some() && is_known_to_the_cluster()?),
        };
        if !is_repeat {
            return Ok(None);
        }
        if self.files.certificate.is_some() {
            return Err(Failure::BadInput(
                "this update has published its map already, and a repeat makes no certificate; leave out --certificate, \
                 or run it without that --key or --state"
                    .into(),
            ));
        }
        if self.on.cluster.is_some() {
            frontend.event(&json!({"event": "submitted", "job": job.to_string()}))?;
        }
        if self.on.detach {
            return Ok(Some(Outcome::Detached(job.to_string())));
        }
        let done = super::follow(client, job, frontend)?;
        to.check_ending(&done).map_err(Failure::Failed)?;
        frontend.event(&done)?;
        Ok(Some(Outcome::Finished(answer_in_place(in_place, best, frontend).into())))
    }

    /// The job's model, and the settings and the blobs of its request. An update starts from the version in the logs that it has read.
    pub(super) fn plan(&self, beginning: Option<&Beginning>, reading: &Reading) -> Result<(Model, Planned), Failure> {
        let JobOptions { files, settings, .. } = self;
        let with_focus = |focus| {
            let mut reading = reading.clone();
            reading.map.focus = focus;
            describe(&files.model, &reading, self.goal, settings)
        };
        let Some(beginning) = beginning.filter(|_| files.update) else {
            return Ok((with_focus(None)?, Planned { settings: settings.clone(), ..Planned::default() }));
        };
        if reading.series.is_series() {
            return plan_series_update(beginning, settings, with_focus(None)?);
        }
        let needs_whole_model = [&files.confidence, &files.trust_map, &files.certificate].iter().any(|it| it.is_some());
        let (changes, threads) = (&files.changed, self.threads());
        plan_update(UpdateRequest { beginning, settings, changes, needs_whole_model, threads }, with_focus)
    }
}

/// The answer of a repeated job whose files have been left as they were.
pub(super) fn answer_in_place(in_place: InPlace, best: BestView, frontend: &mut impl Frontend) -> Answer {
    let InPlace { files, written, is_updated } = in_place;
    if is_updated {
        frontend.notes()(&format!("{} has been updated since this job wrote it, and is left as it is", written.place));
    }
    Answer { files, written, best, window: None }
}

fn warn_of_undone_pins(tiles: u64, [top, left]: [u64; 2], frontend: &mut impl Frontend) {
    frontend.warn(&format!(
        "this undoes corrections: in {tiles} of its tiles, the first at row {top} and column {left}, the map has pins that \
         are now gone or of another class. If they are somebody else's, give the pins of both and update again"
    ));
}

/// Tells of the pins that the update of a series undoes, which only its tiles can find.
pub(super) fn warn_after(task: &Task, done: &serde_json::Value, frontend: &mut impl Frontend) {
    let update = &done["update"];
    if let (Task::UpdateSeries(_), Some(tiles @ 1..)) = (task, update["undone_tiles"].as_u64()) {
        let first = ["top", "left"].map(|key| update["first_undone"][key].as_u64().unwrap_or(0));
        warn_of_undone_pins(tiles, first, frontend);
    }
}

/// Tells what an update that is about to run does beyond what was asked.
pub(super) fn warn_of(planned: &Planned, frontend: &mut impl Frontend) {
    if let Some(first) = planned.undone_pins.first() {
        warn_of_undone_pins(planned.undone_pins.len() as u64, [first.top, first.left], frontend);
    }
    if planned.lacks_versions && !planned.is_outdated {
        frontend.notes()("the map does not record the versions of its input's files, so all of the input is read");
    }
    if planned.is_outdated {
        frontend.warn(
            "this job rounds its input or merges patches in another way than the map's, so every tile is solved again",
        );
    }
}
