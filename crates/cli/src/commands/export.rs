//! `seamline export`: real files from a built-in model, or the form that is fastest to read from any other.

use std::fs;
use std::num::NonZero;
use std::path::PathBuf;

use indicatif::HumanDuration;
use seamline_job::{Goal, Reading, Settings};

use super::{describe, open_grid, threads_or_all};
use crate::failure::Failure;
use crate::reminder::Reminder;
use crate::terminal;

#[derive(clap::Args)]
pub struct Arguments {
    /// Any model that `label` takes. A window of the mosaic is mosaic:HxW,seed=S,top=Y,left=X
    model: String,

    /// The folder to write, which holds no model yet
    #[arg(short, long, value_name = "FOLDER")]
    output: PathBuf,

    /// The most variables in a chunk of a region graph
    #[arg(long, value_name = "SIZE", value_parser = clap::value_parser!(u64).range(1..))]
    tile: Option<u64>,

    /// Threads to use [default: all cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,

    #[command(flatten, next_help_heading = "How to read the model")]
    reading: Reading,
}

pub fn run(arguments: Arguments) -> Result<(), Failure> {
    super::check_is_no_url(&arguments.output)?;
    let settings = Settings::from_iter(arguments.tile.map(|tile| ("tile".into(), tile.into())));
    let doing = format!("reading {} and writing {}", arguments.model, arguments.output.display());
    let _exporting = Reminder::on_terminal(doing);
    let reading = Reading { is_for_export: true, ..arguments.reading };
    let model = describe(&arguments.model, &reading, Goal::Label, &settings)?;
    let (opened, folder) = (model.open()?, &arguments.output);
    let existed = folder.exists();
    fs::create_dir_all(folder).map_err(|error| {
        Failure::BadInput(format!("{} cannot be made: {error}; name a folder that you may write to", folder.display()))
    })?;

    let pixels = opened.grid().map_or(0, |grid| grid.shape().pixels());
    let bar =
        terminal::progress_bar(opened.graph().map_or(pixels, |graph| graph.header().variables)).with_prefix("writing");
    let progress = |pixels| {
        bar.inc(pixels);
        bar.set_message(format!("about {} left", HumanDuration(bar.eta())));
    };
    let written = match opened.graph() {
        Some(graph) => seamline_io::graph::export(&**graph, folder, &progress),
        None => open_grid(&model, "export")
            .and_then(|grid| seamline_io::export(&*grid, folder, threads_or_all(arguments.threads), &progress)),
    };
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
