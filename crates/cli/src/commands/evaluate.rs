//! `seamline evaluate`: how well maps match their annotations.

use std::num::NonZero;

use seamline_io::CodeTable;
use seamline_learn::{ClassScores, Scores};
use seamline_model::{InputError, UNLABELED};

use super::threads_or_all;
use crate::failure::Failure;
use crate::reminder::Reminder;
use crate::terminal;

/// The confusions that the summary lists. The JSON has the whole matrix.
const CONFUSIONS_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// A map and its annotations, as .npy arrays or rasters of class codes. 255 or no data means unlabeled. The counts
    /// of several pairs are pooled
    #[arg(value_names = ["MAP", "TRUTH"], num_args = 2.., required = true)]
    files: Vec<String>,

    /// Names the classes. Pixels that are annotated only with a group are left out
    #[arg(long, value_name = "LEGEND.json")]
    legend: Option<String>,

    #[command(flatten)]
    grid: seamline_job::GridChoice,

    // Off by default, since such annotations are nearly always a mask of two classes, against which any map without the
    // second is all right. Turn it on if class 0 is really all that is annotated. See journal/refusing-by-look.md.
    /// Take the annotations as they are, even if they hold only 0 and 255
    #[arg(long)]
    trust_input: bool,

    // For scripts. Off by default, since it selects only the form of the output; no journal entry covers it.
    /// Print one JSON object, with the confusion matrix
    #[arg(long)]
    json: bool,

    /// Threads to use [default: all cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
}

pub fn run(arguments: Arguments) -> Result<(), Failure> {
    let (pairs, []) = arguments.files.as_chunks() else {
        return Err(Failure::BadInput("the last map has no annotations; give the files in pairs, MAP TRUTH".into()));
    };
    let _reading = Reminder::on_terminal("reading the maps and their annotations");
    let scores = seamline_job::evaluate(
        pairs,
        arguments.legend.as_deref(),
        &arguments.grid,
        threads_or_all(arguments.threads),
        arguments.trust_input,
    );
    let scores = scores.map_err(|error| match error {
        InputError::Unreadable(why) => Failure::BadInput(why),
        error => error.into(),
    })?;
    terminal::print(if arguments.json { serde_json::json!(scores).to_string() } else { summary(&scores) })
}

fn summary(scores: &Scores) -> String {
    let share = |value: Option<f64>| value.map_or("-".into(), |value| format!("{value:.3}"));
    let mut lines = vec![
        format!("accuracy    {} over {} annotated pixels", share(scores.accuracy), scores.annotated_pixels),
        format!("mean IoU    {}", share(scores.mean_iou)),
        format!("boundary F  {:.3}", scores.boundary_f),
        format!("patches     {:.0} in a megapixel", scores.patches),
        format!("boxiness    {:.3}", scores.boxiness),
        format!("\n{:>12}  {:>5}  {:>9}  {:>6}  CLASS", "PIXELS", "IOU", "PRECISION", "RECALL"),
    ];
    for class in &scores.classes {
        let (precision, recall) = (share(class.precision), share(class.recall));
        lines.push(format!("{:>12}  {:.3}  {precision:>9}  {recall:>6}  {}", class.pixels, class.iou, name(class)));
    }

    let mut confusions = Vec::new();
    for (truth, row) in scores.classes.iter().zip(&scores.confusion) {
        let wrong = scores.classes.iter().zip(row).filter(|&(label, &pixels)| label.value != truth.value && pixels > 0);
        confusions.extend(wrong.map(|(label, &pixels)| (pixels, truth, label)));
    }
    confusions.sort_by_key(|&(pixels, ..)| std::cmp::Reverse(pixels));
    if !confusions.is_empty() {
        lines.push(format!("\n{:>12}  COMMONEST MISTAKES", "PIXELS"));
    }
    for (pixels, truth, label) in confusions.into_iter().take(CONFUSIONS_SHOWN) {
        lines.push(format!("{pixels:>12}  {} labeled as {}", name(truth), name(label)));
    }
    lines.join("\n")
}

fn name(class: &ClassScores) -> String {
    match &class.name {
        Some(name) => name.clone(),
        None if [UNLABELED.into(), CodeTable::WIDE_NODATA].contains(&class.value) => "no data".into(),
        None => format!("class {}", class.value),
    }
}
