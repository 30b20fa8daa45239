//! Ends a job that has read a file which was edited under its old size and time. See [`Contents`].

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use seamline_io::{ContentGuard, Contents};
use seamline_model::{InputError, Program, Step, Turn};

use crate::{Model, Reading};

/// A submission reads so much of its input at most. That takes a third of a second from memory.
const HASHED_BYTES_MAX: u64 = 1 << 30;
/// The same for a job on a window, which may itself read far less.
const HASHED_BYTES_OF_A_WINDOW_MAX: u64 = 64 << 20;

pub(crate) struct Guarded {
    pub program: Arc<dyn Program>,
    pub guard: Arc<ContentGuard>,
}

impl seamline_model::Wrapper for Guarded {
    fn inner(&self) -> &dyn Program {
        &*self.program
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        let step = self.program.advance(turn);
        self.guard.check().and(step)
    }
}

/// The bytes that a model's files on disks have now.
pub(crate) fn contents_of(model: &Model, reading: &Reading) -> Result<Contents, InputError> {
    let inputs = model.about().inputs;
    if !inputs.has_all_names() {
        return Ok(Contents::default());
    }
    let mut names = BTreeSet::new();
    let mut add = |name: &Path| {
        // Any other name is a URL.
        if name.is_absolute() && names.len() <= Contents::NAMES_MAX {
            names.insert(name.to_owned());
            // A raster's mask may lie beside it.
            names.extend(["msk", "MSK"].map(|ending| PathBuf::from(format!("{}.{ending}", name.display()))));
        }
        Ok(())
    };
    inputs.for_each_name(&mut add)?;
    model.files().iter().try_for_each(|name| add(name))?;
    let is_window = reading.map.window.is_some() || reading.map.bbox.is_some();
    let bytes_max = if is_window { HASHED_BYTES_OF_A_WINDOW_MAX } else { HASHED_BYTES_MAX };
    let description = serde_json::to_vec(model).expect("a model is JSON");
    Contents::take(Vec::from_iter(names), bytes_max, &description)
}
