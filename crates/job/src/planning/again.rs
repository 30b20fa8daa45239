//! What an update keeps of its command, so that the command can be repeated when the map has moved on.

use serde_json::json;

use super::Change;
use crate::update::{ASKED, Asked, UPDATE};
use crate::{About, Focus, Model, Settings, Task};

fn hash_of(changes: &[Change]) -> Option<String> {
    let words = std::collections::BTreeSet::from_iter(changes.iter().map(|change| format!("{change:?}")));
    (!words.is_empty()).then(|| format!("{:.32}", blake3::hash(json!(words).to_string().as_bytes()).to_hex()))
}

impl Change {
    /// Notes these in the settings of their update, with the focus of its model.
    pub fn note(changes: &[Change], focus: Option<Focus>, settings: &mut Settings) {
        let asked = hash_of(changes).map(|changes| Asked { changes, focus: focus.map(|focus| focus.rect) });
        settings.extend(asked.map(|asked| (ASKED.into(), json!(asked))));
    }
}

impl Task {
    /// The model and the settings of a command that takes this update's plan for its own. They make the very same job
    /// only if the command is the same. There are none if it names other changes, or if this is no update.
    pub fn plan_again<E>(
        &self,
        about: &About,
        (settings, changes): (&Settings, &[Change]),
        describe: impl FnOnce(Option<Focus>) -> Result<Model, E>,
    ) -> Result<Option<(Model, Settings)>, E> {
        let mut settings = settings.clone();
        settings.entry("tile").or_insert(self.tile().into());
        match self {
            Task::UpdateGrid(update) => {
                let asked = update.asked.as_ref();
                // An earlier release has not noted what was named.
                if asked.map(|asked| &asked.changes) != hash_of(changes).as_ref()
                    || (update.is_named && asked.is_none())
                {
                    return Ok(None);
                }
                let calibration = about.map.calibration;
                let focus =
                    asked.and_then(|asked| asked.focus).map(|rect| Focus { rect, calibration: Some(calibration) });
                let mut model = describe(focus)?;
                model.calibrate(calibration);
                Ok(Some((model, update.with_its_plan(settings))))
            }
            Task::UpdateSeries(update) => {
                let mut model = describe(None)?;
                model.calibrate_dates(&about.map.calibrations);
                settings.insert(UPDATE.into(), json!(update.plan));
                Ok(Some((model, settings)))
            }
            _ => Ok(None),
        }
    }
}
