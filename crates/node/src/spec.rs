//! A job's spec: all that any node needs in order to make the same program. The protocol carries it unread.

use std::sync::Arc;

use bytes::Bytes;
use seamline_io::Model;
use seamline_model::{Grid, InputError, Program, Tiling};
use seamline_solve::{LabelConfig, Labeling};
use serde::{Deserialize, Serialize};

use crate::api::Input;
use crate::driver::Driver;
use crate::program::Sourced;
use crate::upload::Upload;

#[derive(Serialize, Deserialize)]
pub(crate) struct Spec {
    pub source: Source,
    pub config: LabelConfig,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Source {
    /// A formula, or files that every node can read.
    Shared(Model),
    Uploaded(Upload),
}

/// The driver's [`Opener`](crate::driver::Opener).
pub(crate) fn open(spec: &[u8], driver: &Driver) -> Result<Arc<dyn Program>, InputError> {
    let spec = Spec::decode(spec)?;
    spec.program(spec.grid(driver)?)
}

impl Spec {
    /// Pins the input as it is now. That may take a pass over its files.
    pub fn new(input: Input, config: LabelConfig) -> Result<Spec, InputError> {
        let source = match input {
            Input::Named(name) => Source::Shared(Model::describe(&name)?),
            Input::Described(model) => Source::Shared(model),
            Input::Uploaded(upload) => Source::Uploaded(upload),
        };
        Ok(Spec { source, config })
    }

    pub fn encode(&self) -> Bytes {
        serde_json::to_vec(self).expect("a spec is JSON").into()
    }

    pub fn decode(spec: &[u8]) -> Result<Spec, InputError> {
        serde_json::from_slice(spec).map_err(|error| {
            InputError::Unreadable(format!("a job's spec makes no sense here ({error}); run one version on all nodes"))
        })
    }

    pub fn grid(&self, driver: &Driver) -> Result<Arc<dyn Grid>, InputError> {
        match &self.source {
            Source::Shared(model) => model.open(),
            Source::Uploaded(upload) => upload.open(driver),
        }
    }

    pub fn program(&self, grid: Arc<dyn Grid>) -> Result<Arc<dyn Program>, InputError> {
        let program = Labeling::new(grid, self.config)?.with_isa(seamline_io::chosen_isa()?);
        let (fraction_bits, reading_bytes) = match &self.source {
            Source::Shared(model) => (model.fraction_bits(), 0),
            Source::Uploaded(upload) => (upload.fraction_bits, upload.cache_bytes_per_thread()),
        };
        Ok(Arc::new(Sourced { program, fraction_bits, reading_bytes }))
    }

    /// The tiles of a job that was admitted. Unlike its program they need no input, which may be gone by now.
    pub fn tiling(&self) -> Tiling {
        let shape = match &self.source {
            Source::Shared(model) => model.shape(),
            Source::Uploaded(upload) => upload.shape,
        };
        Tiling::new(shape, self.config.tile).expect("an admitted job has tiles")
    }
}
