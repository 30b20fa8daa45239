//! `seamline export`: real files from the mosaic, or the form that is fastest to read from any other folder.

use std::fs;
use std::num::NonZero;
use std::path::PathBuf;

use indicatif::HumanDuration;
use seamline_job::{Goal, Reading, Settings};

use super::{describe, open_grid, threads_or_all};
use crate::failure::Failure;
use crate::terminal;

#[derive(clap::Args)]
pub struct Arguments {
    /// A model folder, or mosaic:HxW,seed=S[,noise=N][,top=Y][,left=X]
    model: String,

    /// The folder to write, which holds no model yet
    #[arg(short, long, value_name = "FOLDER")]
    output: PathBuf,

    /// Threads to use [default: all cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,

    #[command(flatten, next_help_heading = "How to read the model")]
    reading: Reading,
}

pub fn run(arguments: Arguments) -> Result<(), Failure> {
    let model = describe(&arguments.model, &arguments.reading, Goal::Label, &Settings::new())?;
    let (grid, folder) = (open_grid(&model, "export")?, &arguments.output);
    let existed = folder.exists();
    fs::create_dir_all(folder).map_err(|error| {
        Failure::BadInput(format!("{} cannot be made: {error}; name a folder that you may write to", folder.display()))
    })?;

    let bar = terminal::progress_bar(grid.shape().pixels()).with_prefix("writing");
    let progress = |pixels| {
        bar.inc(pixels);
        bar.set_message(format!("about {} left", HumanDuration(bar.eta())));
    };
    let written = seamline_io::export::<Failure>(&*grid, folder, threads_or_all(arguments.threads), &progress);
    drop(bar);
    if written.is_err() && !existed {
        let _ = fs::remove_dir(folder);
    }
    written?;
    match model.about().fraction_bits {
        None => terminal::print(format_args!("wrote {}", folder.display())),
        Some(bits) => terminal::print(format_args!("wrote {}, in units of 1/{}", folder.display(), 1u64 << bits)),
    }
}
