//! The native part of the Python package. What a user sees is in `seamline/`, and `seamline/_native.pyi` has the types.
//!
//! | Module | Purpose |
//! |---|---|
//! | `call` | Work on a thread of its own, whose events and result Python reads |
//! | `jobs` | Jobs and clusters, by the same functions as the program's commands |
//! | `outline` | A job's grid, classes and files, for what is drawn on it |
//! | `results` | What a result in memory keeps of its input, and its way into a file |
//! | `loan` | A NumPy array as a raster |
//! | `raster` | The engine's readers and stores |
//! | `file` | Parts of a file, for the shards of `predict` |
//! | `products` | Polygons and counts of finished maps |
//! | `legend`, `vectors` | Its reader of legends, and its way to vector files at URLs |

mod buffer;
mod call;
mod chunk;
mod file;
mod jobs;
mod legend;
mod loan;
mod outline;
mod products;
mod raster;
mod results;
mod vectors;

use std::ffi::OsString;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pyo3::prelude::*;
use seamline_cli::{Failure, with_keywords};
use seamline_node::api::printable_lines;

pyo3::import_exception!(seamline._errors, BadInput);
pyo3::import_exception!(seamline._errors, Failed);
pyo3::import_exception!(seamline._errors, Refused);

static SPEAKS_IN_FLAGS: AtomicBool = AtomicBool::new(false);

/// Each kind of failure is an exception here, as it is an exit code in the program.
fn raise(failure: impl Into<Failure>) -> PyErr {
    let shown = |why: &str| match SPEAKS_IN_FLAGS.load(Relaxed) {
        true => printable_lines(why),
        false => printable_lines(&with_keywords(why)),
    };
    match failure.into() {
        Failure::BadInput(why) => BadInput::new_err(shown(&why)),
        Failure::Failed(why) => Failed::new_err(shown(&why)),
        Failure::Refused(why) => Refused::new_err(shown(&why)),
    }
}

/// Says whether this process runs a command line, whose user knows options as flags. Gives what was said before.
#[pyfunction]
fn speak_in_flags(is_a_command: bool) -> bool {
    SPEAKS_IN_FLAGS.swap(is_a_command, Relaxed)
}

/// Runs the program as the whole process, and gives its exit code. `relaunch` is how to start another like it.
#[pyfunction]
fn main(python: Python<'_>, arguments: Vec<OsString>, relaunch: Vec<OsString>) -> u8 {
    python.detach(|| seamline_cli::main(arguments.into_iter(), Some(relaunch)))
}

/// See [`seamline_cli::begin`].
#[pyfunction]
fn begin(python: Python<'_>, words: Vec<OsString>) -> u8 {
    python.detach(|| seamline_cli::begin(words))
}

/// See [`seamline_cli::arguments_of`].
#[pyfunction]
fn arguments_of(words: Vec<OsString>) -> (Vec<OsString>, std::collections::BTreeMap<String, OsString>) {
    seamline_cli::arguments_of(words)
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{
        arguments_of, begin,
        call::Call,
        chunk::{Chunk, Spares},
        file::{File, decompress, index_checksum},
        jobs::{Cluster, Places, create_credentials, run, written_dates},
        legend::{find_classes, read_legend},
        loan::{Loan, array_axes, array_coding, array_georeference, band_places},
        main,
        outline::{Outline, files_by_date, is_one_image, is_vector, reading_in, scene_to_draw},
        products::{Fleet, Pieces, covered_pixels},
        raster::{Folder, Reader, read_text},
        results::{
            Logs, NewFile, class_counts, class_pixels, classes, evaluate, georeference, is_current, save_raster,
        },
        speak_in_flags,
        vectors::copy_with_sidecars,
    };

    #[pymodule_export]
    #[allow(non_upper_case_globals)]
    const __version__: &str = env!("CARGO_PKG_VERSION");
}
