//! `--update`: plans it, and tells the user what they might not expect.

use std::cell::Cell;

use seamline_job::{
    Beginning, Change, Focus, InPlace, Model, Planned, Reading, UpdateRequest, plan_series_update, plan_update,
};
use seamline_model::Rect;
use seamline_node::Client;
use seamline_node::api::{BestView, JobId, State};

use super::JobOptions;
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

    /// Whether it is an update that may have been run before.
    pub(super) fn may_repeat_an_update(&self) -> bool {
        let has_name = match self.on.cluster {
            Some(_) => self.on.key.is_some(),
            None => self.alone().state.as_deref().is_some_and(Client::may_hold_a_job),
        };
        self.files.update && !self.dry_run && has_name
    }

    /// The plan of the job of its key or its state folder, if the outputs' logs have that job's commit. To plan it anew would
    /// give another job, since a later map would be the parent. Whether the command is still the same, its submission tells.
    pub(super) fn earlier_plan(&self, client: &Client, reading: &Reading) -> Result<Option<(Model, Planned)>, Failure> {
        let earlier = client.earlier_job(self.on.key.as_deref())?;
        let earlier = earlier.filter(|job| matches!(job.state, State::Publishing | State::Done));
        let Some((job, to)) = earlier.zip(self.files.destination()) else { return Ok(None) };
        if !to.knows(&client.step_of(&job))? {
            return Ok(None);
        }
        let best = client.best(job.job.parse().map_err(Failure::Failed)?)?;
        let describe = |focus| self.describe_within(focus, reading);
        let again = best.task.plan_again(&best.model, (&self.settings, &self.files.changed), describe)?;
        if again.is_some() && self.files.certificate.is_some() {
            return Err(Failure::BadInput(
                "this update has published its map already, and a repeat makes no certificate; leave out --certificate, \
                 or run it without that --key or --state"
                    .into(),
            ));
        }
        Ok(again.map(|(model, settings)| (model, Planned { settings, ..Planned::default() })))
    }

    fn describe_within(&self, focus: Option<Focus>, reading: &Reading) -> Result<Model, Failure> {
        let mut reading = reading.clone();
        reading.map.focus = focus;
        describe(&self.files.model, &reading, self.goal, &self.settings)
    }

    /// The job's model, and the settings and the blobs of its request. An update starts from the version in the logs that it has read.
    pub(super) fn plan(&self, beginning: Option<&Beginning>, reading: &Reading) -> Result<(Model, Planned), Failure> {
        let JobOptions { files, settings, .. } = self;
        let last_focus = Cell::new(None);
        let with_focus = |focus| {
            last_focus.set(focus);
            self.describe_within(focus, reading)
        };
        let Some(beginning) = beginning.filter(|_| files.update) else {
            return Ok((with_focus(None)?, Planned { settings: settings.clone(), ..Planned::default() }));
        };
        if reading.series.is_series() {
            return plan_series_update(beginning, settings, with_focus(None)?, self.threads());
        }
        let needs_whole_model = [&files.confidence, &files.trust_map, &files.certificate].iter().any(|it| it.is_some());
        let (changes, threads) = (&files.changed, self.threads());
        let (model, mut planned) =
            plan_update(UpdateRequest { beginning, settings, changes, needs_whole_model, threads }, with_focus)?;
        Change::note(changes, last_focus.get(), &mut planned.settings);
        Ok((model, planned))
    }
}

/// The answer of a repeated job whose files have been left as they were.
pub(super) fn answer_in_place(in_place: InPlace, best: BestView, frontend: &mut impl Frontend) -> Answer {
    let InPlace { files, written, replaced } = in_place;
    for place in replaced {
        frontend.notes()(&format!(
            "{place} has been updated or replaced since this job wrote it, and is left as it is"
        ));
    }
    Answer { files, written, best, window: None }
}

/// Tells what an update that is about to run does beyond what was asked.
pub(super) fn warn_of(planned: &Planned, frontend: &mut impl Frontend) {
    if let (tiles, Some(Rect { top, left, .. })) = (planned.undone_pins.len(), planned.undone_pins.first()) {
        frontend.warn(&format!(
            "this undoes corrections: in {tiles} of its tiles, the first at row {top} and column {left}, the map has pins that \
             are now gone or of another class. If they are somebody else's, give the pins of both and update again"
        ));
    }
    if planned.lacks_versions && !planned.is_outdated {
        frontend.notes()(
            "the map does not record the versions of its input's files as this build reads them, so all of the input is read",
        );
    }
    if planned.is_outdated {
        frontend.warn(
            "this job rounds its input or merges patches in another way than the map's, so every tile is solved again",
        );
    }
}
