//! Ends a job that has read a file which was edited under its old size and time. See [`Contents`].

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use seamline_io::{ContentGuard, Contents, Names};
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
    let mut names = BTreeSet::new();
    let mut add = |name: &Path| {
        // Any other name is a URL.
        if name.is_absolute() && names.len() <= Contents::NAMES_MAX {
            names.extend(with_masks(name));
        }
        Ok(())
    };
    inputs.for_each_name(&mut add)?;
    model.files().iter().try_for_each(|name| add(name))?;
    let is_window = reading.map.window.is_some() || reading.map.bbox.is_some();
    let bytes_max = if is_window { HASHED_BYTES_OF_A_WINDOW_MAX } else { HASHED_BYTES_MAX };
    let description = serde_json::to_vec(model).expect("a model is JSON");
    Contents::take(inputs.has_all_names().then(|| Vec::from_iter(names)), bytes_max, &description)
}

/// The names of all of a model's files. A large mosaic's are in its manifests, which are read only if they are asked for.
pub(crate) fn names_of(model: Option<&Model>) -> Names {
    let (inputs, files) = model.map(|model| (model.about().inputs, model.files())).unwrap_or_default();
    Box::new(move |visit| {
        let mut add = |name: &Path| {
            with_masks(name).iter().for_each(|name| visit(name));
            Ok(())
        };
        files.iter().try_for_each(|name| add(name))?;
        inputs.for_each_name(&mut add)?;
        let mut manifests = inputs.manifests().iter().filter(|_| !inputs.has_all_names());
        manifests.try_for_each(|manifest| manifest.for_each_mosaic_file(&mut add))
    })
}

/// A raster's mask may lie beside it.
fn with_masks(name: &Path) -> [PathBuf; 3] {
    let mask = |ending| PathBuf::from(format!("{}.{ending}", name.display()));
    [name.to_owned(), mask("msk"), mask("MSK")]
}
