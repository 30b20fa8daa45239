//! Writing a job's result to files.

use seamline_job::{Beginning, Destination, Prepared, Written};
use seamline_model::Rect;
use seamline_node::Client;
use seamline_node::api::{BestView, JobId, Window};
use serde::{Deserialize, Serialize};

use crate::failure::Failure;
use crate::frontend::Frontend;
use crate::reminder::Reminder;

/// A result that has been written.
#[derive(Serialize, Deserialize)]
pub struct Answer {
    /// The names of its files, for people.
    pub files: String,
    /// The very file that OUT was.
    #[serde(default)]
    pub written: Written,
    /// Its round, and what is known of its job and its model.
    pub best: BestView,
    /// The part of the grid that was written, if not all.
    pub window: Option<Rect>,
}

/// Writes the best answer that a job has saved so far, or a window of it. `beginning` is taken once the job is found.
pub fn fetch(
    beginning: &mut Option<Beginning>,
    client: &Client,
    job: JobId,
    mut to: Destination,
    window: Option<Window>,
    frontend: &mut impl Frontend,
) -> Result<Answer, Failure> {
    let _writing = Reminder::new(frontend.notes(), format!("fetching and writing {}", to.path.display()));
    frontend.while_writing(&to.clone(), |frontend| {
        let mut in_place = None;
        let claim = |best: &BestView| {
            if best.model.map.dates.is_some() {
                // Only now is it known what its maps are called.
                to = to.clone().for_model(&best.model);
                to.make_folders();
            }
            to.window = window.map(|window| window.within(&best.model)).transpose()?;
            in_place = to.holds_update(&best.task, best.report_for_files())?;
            if in_place.is_some() {
                return Err(Failure::Failed("the update has been written already".into()));
            }
            to.check_not_updated(&client.step_of(&best.status), best.answer())?;
            let beginning = beginning.take().unwrap_or_else(|| Beginning::now(&to));
            let mut draft = to.draft(beginning, &best.task, &best.model)?;
            let only_map = Destination { confidence: None, trust_map: None, ..to.clone() };
            if let Some((_, map)) =
                only_map.holds_update(&best.task, best.report_for_files())?.filter(|_| only_map != to)
            {
                draft.keep_map(map);
            }
            Ok::<_, Failure>(draft)
        };
        let filled = client.write(job, claim, |done| frontend.step("writing", done));
        if let Some((files, written)) = in_place {
            return Ok(Answer { files, written, best: client.best(job)?, window: None });
        }
        let (best, draft) = filled?;
        if !best.model.map.min_pixels.is_empty() && best.report.get("written_digest").is_none() {
            frontend.warn("the job has not merged its small patches yet, so this map still has them");
        }
        let prepared = client.with_confidence(job, |nodes| draft.prepare_with(best.report_for_files(), Some(nodes)))?;
        let (files, written) = publish(prepared, frontend)?;
        Ok(Answer { files, written, best, window: to.window })
    })
}

/// Puts some files in place, unless the frontend has interrupted. Gives their names.
pub fn publish(prepared: Prepared, frontend: &impl Frontend) -> Result<(String, Written), Failure> {
    frontend.catch_up();
    frontend.interrupt().check()?;
    Ok(prepared.commit_and_identify()?)
}
