//! A command's place in the order of writers. It is taken first of all, since to open a model or to reach a cluster may
//! take hours, and the result of a command that begins meanwhile must stay.

use std::path::Path;

use seamline_io::leftovers::Leftovers;
use seamline_io::{OutputError, Staged, Ticket};
use seamline_raster::{Output, Sight, real_name};

use super::{Destination, is_raster, is_url};

/// What a command has at its outputs before it can [claim](Destination::claim) them. To drop it is to take that back.
#[derive(Default)]
pub struct Beginning {
    /// Its attempts at the rasters, of whose contents nothing is known yet.
    pub(super) rasters: Vec<Output>,
    /// The rasters in stores at which it has only looked so far.
    unmarked: Vec<(Output, Sight)>,
    /// The place of a plain file.
    pub(super) ticket: Option<Ticket>,
    /// What earlier writers had left.
    pub(super) leftovers: Vec<Leftovers>,
    /// Why a store has taken no marker. That is told at the claim, after any fault of the model's.
    pub(super) refusal: Option<OutputError>,
    /// Why it has no place otherwise. The claim may know a better reason.
    pub(super) failure: Option<OutputError>,
}

impl Beginning {
    /// `before_marking` is given what takes it back, for a process that ends without dropping it. An output that cannot be
    /// written gets no place, and is refused at the claim even if it can be written by then.
    pub fn now(to: &Destination, before_marking: impl FnOnce(Box<dyn FnOnce() + Send>)) -> Beginning {
        Beginning::new(to, before_marking, |_| None)
    }

    /// The same for a command that has yet to open its model. It writes nothing into a store until its claim, when its input
    /// is pinned and may no longer be refused. It gives way to any writer that has come there by then.
    pub fn before_opening(to: &Destination, before_marking: impl FnOnce(Box<dyn FnOnce() + Send>)) -> Beginning {
        Beginning::new(to, before_marking, Output::sight)
    }

    fn new(
        to: &Destination,
        before_marking: impl FnOnce(Box<dyn FnOnce() + Send>),
        look_instead: fn(&Output) -> Option<Sight>,
    ) -> Beginning {
        let mut beginning = Beginning::default();
        // First, so that a folder which appears meanwhile cannot leave an output with neither a place nor a failure.
        beginning.failure = to.paths().filter(|path| !is_url(path)).find_map(|path| {
            let beside = real_name(path).unwrap_or_else(|_| path.into()).with_file_name("probe.zarr-new");
            let why = || format!("{} could not be written when the command began; run it again", path.display());
            Staged::create_unordered(&beside, 0).err().map(|_| OutputError::Unusable(why()))
        });
        let placeholder = |path: &Path| Output::placeholder(path.to_str().filter(|_| is_raster(path))?);
        let rasters: Vec<_> = to.paths().filter_map(placeholder).collect();
        let withdrawn = rasters.clone();
        before_marking(Box::new(move || withdraw(&withdrawn)));
        if !is_url(&to.path) && seamline_raster::Format::of(&to.path.to_string_lossy()).is_none() {
            beginning.ticket = Ticket::take(&to.path);
        }
        let local_paths = to.paths().filter(|path| !is_url(path)).filter_map(|path| real_name(path).ok());
        beginning.leftovers = local_paths.filter_map(|path| Leftovers::find(&path, "").ok()).collect();
        for output in rasters {
            match look_instead(&output) {
                Some(sight) => beginning.unmarked.push((output, sight)),
                None if beginning.mark(output) => {}
                None => break,
            }
        }
        beginning
    }

    /// Takes the places at which it had only looked.
    pub(super) fn mark_the_rest(&mut self) {
        for (output, sight) in std::mem::take(&mut self.unmarked) {
            if let Err(failure) = output.check_unchanged_since(&sight) {
                self.failure.get_or_insert(failure);
            }
            if self.refusal.is_some() || self.failure.is_some() || !self.mark(output) {
                break;
            }
        }
    }

    /// Says whether that has worked.
    fn mark(&mut self, mut output: Output) -> bool {
        match output.mark_unchecked() {
            Ok(()) => {
                self.rasters.push(output);
                return true;
            }
            Err(refusal @ OutputError::Unusable(_)) => self.refusal = Some(refusal),
            // A later writer may have removed its folder, so it must not take another place.
            Err(failure) => {
                self.failure = Some(failure);
                self.rasters.push(output);
            }
        }
        false
    }
}

pub(super) fn withdraw(rasters: &[Output]) {
    for output in rasters {
        // If this fails too, the next writer of that output clears up.
        let _ = output.abandon();
    }
}

impl Drop for Beginning {
    fn drop(&mut self) {
        withdraw(&self.rasters);
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::{Draft, Goal, Model, Reading, Task};

    /// F95. A later command may have written there meanwhile.
    #[test]
    fn a_command_takes_no_place_in_a_folder_that_was_made_after_it_began() {
        let settings = Default::default();
        let model = Model::describe("mosaic:8x8", &Reading::default(), Goal::Label, &settings).unwrap();
        let (task, model) = (Task::checked(Goal::Label, &settings, &model).unwrap(), model.about());
        for name in ["a.tif", "a.vrt", "a.zarr", "a.npy"] {
            let folder = tempfile::tempdir().unwrap();
            let to = Destination { path: folder.path().join("new").join(name), ..Destination::default() };
            let early = Beginning::now(&to, drop);
            std::fs::create_dir(folder.path().join("new")).unwrap();
            assert!(to.claim_since(early, &task, &model).is_err(), "{name}");
            assert!(to.claim_since(Beginning::now(&to, drop), &task, &model).is_ok(), "{name}");
        }
    }

    /// F78. A fetch starts again when its round has been superseded. Another command has begun before that, or has not.
    #[test]
    fn a_draft_that_follows_another_keeps_its_place() {
        let settings = Default::default();
        let model = Model::describe("mosaic:8x8", &Reading::default(), Goal::Label, &settings).unwrap();
        let (task, model) = (Task::checked(Goal::Label, &settings, &model).unwrap(), model.about());
        let publish = |mut draft: Draft| {
            draft.begin()?;
            draft.paint_whole(&[0; 64])?;
            draft.prepare(&json!({}))?.commit()
        };
        for name in ["a.tif", "a.vrt", "a.zarr"] {
            for (has_later_begun, has_later_ended) in [(false, false), (true, false), (true, true)] {
                let folder = tempfile::tempdir().unwrap();
                let to = Destination { path: folder.path().join(name), ..Destination::default() };
                let begin = || to.claim_since(Beginning::now(&to, drop), &task, &model).unwrap();
                let mut first = begin();
                first.begin().unwrap();
                let mut later = has_later_begun.then(begin);
                later.take_if(|_| has_later_ended).map(publish).transpose().unwrap();
                let mut second = to.claim(&task, &model).unwrap();
                let outcome = second.follow(first).and_then(|()| publish(second));
                assert_eq!(outcome.is_err(), has_later_begun, "{name}");
                later.map(publish).transpose().unwrap();
                assert!(to.path.exists());
            }
        }
    }
}
