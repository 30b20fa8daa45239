//! Where models come from and where results go, but for rasters: `.npy` files, region graphs, and the built-in
//! workloads.
//!
//! A [`Folder`] or a [`Mosaic`] is a small description that is made once, checks its input, and can be sent to other
//! machines. Each of them opens it as a [`Grid`] and reads only the rectangles that it needs.

#![deny(unsafe_code)]

mod absence;
pub mod access;
pub mod ahead;
mod blob;
mod folder;
pub mod graph;
mod landmarks;
pub mod memory;
mod mosaic;
mod npy;
mod output;
mod per_process;
pub mod pulse;
mod scenes;
mod size;
pub mod spare_disk;
pub mod text;
pub mod unpinned;

use std::sync::Arc;

use seamline_model::{Grid, InputError, Isa};

pub use blob::full_path;
pub use blob::{Blob, ContentGuard, Contents, Directory, Files, Names, ReadLog, Witness, allow_many_files, changed};
pub use folder::{Fingerprint, Folder, Purpose, Scale};
pub use mosaic::Mosaic;
pub use npy::Element;
pub use output::{
    BeliefFile, CertificateFile, CodeTable, Finished, GraphLabelFile, GraphMarginalFile, LabelFile, OutputError,
    Staged, TEMPORARY_PREFIX, colour, export, names,
};
pub use per_process::{PerProcess, is_forked};
pub use scenes::{ArrayFile, ArrayImage, Codes, Parcels, annotated, guided};
pub use size::Size;

/// Describes and opens a folder or a mosaic in one step.
///
/// ```
/// let grid = seamline_io::open("mosaic:200000x200000,seed=7").unwrap();
/// assert_eq!(grid.shape().pixels(), 40_000_000_000);
/// ```
pub fn open(model: &str) -> Result<Arc<dyn Grid>, InputError> {
    if model.starts_with("mosaic:") {
        return model.parse::<Mosaic>()?.open();
    }
    let folder = Folder::find(model, Purpose::default())?;
    folder.open(&Directory::new(&folder.path))
}

/// The instruction set that the variable `SEAMLINE_ISA` names, or else the fastest that this processor has.
pub fn chosen_isa() -> Result<Isa, InputError> {
    // Unset by default, since any other choice gives the same bits more slowly: a pixel of the mosaic took 27 ns with
    // AVX-512, 74 with AVX2 and 944 with `plain`. Set it to check those bits, or if you suspect a kernel. See
    // journal/making-the-mosaic.md.
    match std::env::var("SEAMLINE_ISA") {
        Ok(name) if !name.is_empty() => name.parse().map_err(|why| InputError::Invalid(format!("SEAMLINE_ISA: {why}"))),
        _ => Ok(Isa::best()),
    }
}
