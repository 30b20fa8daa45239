//! `--update`: plans it, and tells the user what they might not expect.

use seamline_job::{Beginning, Model, Planned, plan_update};

use super::JobOptions;
use crate::failure::Failure;
use crate::frontend::Frontend;

impl JobOptions {
    /// The settings and the blobs of the job's request. An update starts from the version in the logs that it has read.
    pub(super) fn plan(
        &self,
        beginning: Option<&Beginning>,
        model: &mut Model,
        frontend: &mut impl Frontend,
    ) -> Result<Planned, Failure> {
        let Some(beginning) = beginning.filter(|_| self.files.update) else {
            return Ok(Planned { settings: self.settings.clone(), ..Planned::default() });
        };
        let planned = plan_update::<Failure>(beginning, model, &self.settings, self.threads())?;
        if let Some(first) = planned.undone_pins.first() {
            frontend.warn(&format!(
                "this undoes corrections: in {} of its tiles, the first at row {} and column {}, the map has pins that are \
                 now gone or of another class. If they are somebody else's, give the pins of both and update again",
                planned.undone_pins.len(),
                first.top,
                first.left
            ));
        }
        if planned.is_outdated {
            frontend.warn(
                "the input's fractions are now rounded in another way than the map's, so every tile is solved again",
            );
        }
        Ok(planned)
    }
}
