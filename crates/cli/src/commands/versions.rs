//! `seamline versions`: what an output has replaced, and the way back.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use seamline_io::Size;
use seamline_node::api::printable;
use seamline_publish::{Kept, Listed, Log};
use serde_json::json;

use crate::failure::Failure;
use crate::terminal;

#[derive(clap::Args)]
pub struct Arguments {
    /// A file or a map that a job has written, at a path or in a store
    #[arg(value_name = "OUT")]
    output: PathBuf,

    /// Publish this version again, in a series with all its dates. What it replaces is kept in turn
    #[arg(long, value_name = "VERSION")]
    restore: Option<String>,

    // For scripts. Off by default, since it selects only the form of the output; no journal entry covers it.
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
}

pub fn run(Arguments { output, restore, json }: Arguments) -> Result<(), Failure> {
    let read = || {
        let log = Log::read(&output)?;
        // Whoever goes back is not held up by the other outputs of the version that is to go.
        let (log, left_out) =
            if restore.is_some() { (log.finish_install()?, Vec::new()) } else { log.finish_commit()? };
        for why in left_out {
            terminal::note(printable(&format!(
                "warning: {} is in place without one of its run's outputs: {why}",
                log.place()
            )));
        }
        let versions =
            log.versions().map_err(|why| Failure::Failed(format!("{} cannot be read: {why}", log.place())))?;
        Ok::<_, Failure>((log, versions))
    };
    for why in seamline_job::finish_run(&Log::read(&output)?) {
        terminal::note(printable(&format!("warning: an output of the same run may not be in place: {why}")));
    }
    let (log, mut versions) = read()?;
    if versions.is_empty() {
        return Err(Failure::BadInput(format!("there is no {}, and no version of it is kept", log.place())));
    }
    if let Some(name) = restore.clone() {
        let Some(wanted) =
            versions.iter().filter(|version| version.name == name).min_by_key(|it| it.kept == Kept::OnlySidecars)
        else {
            let names: Vec<_> = versions.iter().map(|version| &*version.name).collect();
            return Err(Failure::BadInput(format!("{} has no version {name}, only {}", log.place(), names.join(", "))));
        };
        for place in seamline_job::restore(&log, wanted)? {
            terminal::note(printable(&format!(
                "warning: {place} stays, since that run has not written it, and may not fit the restored dates"
            )));
        }
        (_, versions) = read()?;
    }
    if !json {
        terminal::print(row(["VERSION", "WRITTEN (UTC)", "SIZE", "KEPT", "WHERE"]))?;
    }
    versions.iter().try_for_each(|version| terminal::print(if json { as_json(version) } else { in_words(version) }))
}

fn as_json(Listed { name, kept, place, bytes, version }: &Listed) -> String {
    let (time, author) = version.as_ref().map(|it| (it.time, it.author.clone())).unzip();
    let author = author.unwrap_or_default();
    let path = place.to_string();
    json!({"version": name, "kept": kept, "path": path, "bytes": bytes, "time": time, "user": author.user, "job": author.job})
        .to_string()
}

fn in_words(Listed { name, kept, place, bytes, version }: &Listed) -> String {
    let date = |seconds: u64| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.min(u32::MAX.into()));
    let time = version.as_ref().map_or("-".into(), |it| humantime::format_rfc3339_seconds(date(it.time)).to_string());
    let kept = match kept {
        Kept::Current => "current",
        Kept::Previous => "until the next",
        Kept::SetAside => "until removed",
        Kept::OnlySidecars => "only sidecars",
        Kept::OnlyPieces => "only pieces",
    };
    let job = version.iter().find(|it| it.author.user.is_some()).map(|it| format!(", by {}", it.author));
    printable(&row([name, &time, &Size(*bytes).to_string(), kept, &format!("{place}{}", job.unwrap_or_default())]))
}

fn row([name, time, size, kept, place]: [&str; 5]) -> String {
    format!("{name:<10}  {time:<20}  {size:>9}  {kept:<14}  {place}")
}
