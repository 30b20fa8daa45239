//! Events in words.

use indicatif::HumanCount;
use seamline_node::api::printable;
use serde_json::Value;

/// The summary of a job, from its `done` event. Only `converged` is a success.
pub fn of_ending(done: &Value) -> String {
    let round = &done["round"];
    let result = match done["disagreement"].as_f64() {
        Some(disagreement) => format!("beliefs that agree within {disagreement:.1e}"),
        None if is_merged(done) => format!("a proven gap of {} after merging", percent(of_map(done, "gap"))),
        None => format!("a proven gap of {}", percent(&done["gap"])),
    };
    let mut lines = vec![match done["status"].as_str() {
        Some("converged") => format!("converged in round {round}, with {result}"),
        Some("stalled") => format!("NOT CONVERGED: stalled in round {round}, with {result}"),
        _ => format!("NOT CONVERGED: stopped in round {round} by --max-rounds, with {result}"),
    }];
    let mut add = |name: &str, value: String| lines.push(format!("  {name:<11} {value}"));
    if let Some(dates) = done["dates"].as_array() {
        add("dates", Vec::from_iter(dates.iter().map(text)).join(", "));
    }
    if let Some(shares) = done.get("shares") {
        add("classes", of_shares(shares));
    }
    if let Some(bound) = done.get("log_z_bound") {
        add("log Z", format!("at most {bound}"));
    } else if let Some(objective) = done["objective"].as_f64() {
        if let Some(scenes) = done.get("scenes") {
            add("scenes", number(scenes));
        }
        add("objective", format!("about {objective:.6} for each annotation, in round {}", done["best_round"]));
        add("gradient", format!("{:.1e}", done["gradient"].as_f64().unwrap_or(f64::NAN)));
    } else {
        add("score", number(of_map(done, "score")));
        add("bound", number(&done["bound"]) + ", which no labeling can exceed");
    }
    if let Some(pixels) = done.get("merged_pixels") {
        let gap = percent(&done["gap"]);
        add("merged", format!("{} pixels of small patches, before which the gap was {gap}", number(pixels)));
    }
    for (report, place) in [(done, ""), (&done["update"], " near the change")] {
        if let Some(patches) = report.get("unmerged_patches").filter(|&patches| patches != 0) {
            let why = "which could join only a class that is ruled out there or may not touch a neighbour";
            add("unmerged", format!("{} small patches{place}, {why}", number(patches)));
        }
    }
    if let Some(update) = done.get("update") {
        let [changed, woken, pixels] =
            ["changed_tiles", "woken_tiles", "changed_pixels"].map(|key| number(&update[key]));
        add("parent", format!("version {}", update["parent"]));
        let gap = update.get("woken_gap").map_or(String::new(), |gap| format!(", with a gap of {}", percent(gap)));
        add("tiles", format!("{changed} have changed, and {woken} woke{gap}"));
        let [top, left, height, width] = ["top", "left", "height", "width"].map(|key| &update["extent"][key]);
        let place =
            if top.is_null() { String::new() } else { format!(", all in the window {top},{left},{height}x{width}") };
        match update.get("changed_pixels") {
            Some(_) => add("new labels", pixels + &place),
            None if top.is_null() => {}
            None => add("woken", format!("the window {top},{left},{height}x{width}")),
        }
        if !update["first_undone"].is_null() {
            add("undone", format!("pins of the parent, in {} of its tiles", number(&update["undone_tiles"])));
        }
    }
    if let Some(tile) = done.get("worst_tile") {
        add("worst tile", format!("gap {}, at row {} and column {}", percent(&tile["gap"]), tile["top"], tile["left"]));
    }
    if let Some(retired) = done.get("retired") {
        let (tiles, gap) = (number(&retired["tiles"]), percent(&retired["gap"]));
        add("retired", format!("{gap} of gap is left in tiles that stopped improving, {tiles} in all"));
    }
    if let Some(share) = done["unfamiliar"].as_f64() {
        add("unfamiliar", format!("about {:.0}% of the image is unlike the annotated ground", 100.0 * share));
    }
    if let Some(codes) = done.get("never_predicted") {
        add("left out", format!("the classes with the codes {codes} are not annotated, so no map will have them"));
    }
    if let Some(kind) = done["read_as"].as_str() {
        add("read as", format!("{kind}; all this is true of the input at that precision"));
    }
    if let Some(quantum) = done["quantum"].as_f64() {
        let step = if quantum < 1.0 { format!("1/{}", 1.0 / quantum) } else { quantum.to_string() };
        add("rounding", format!("to multiples of {step}, which all this allows for"));
    }
    if let Some(seconds) = done["stats"]["seconds"].as_f64() {
        let core_hours = done["stats"]["core_seconds"].as_f64().map(|seconds| seconds / 3600.0);
        let work =
            core_hours.filter(|&hours| hours >= 0.01).map(|hours| format!(", and {hours:.2} core-hours of work"));
        add("time", format!("{seconds:.2} s{}", work.unwrap_or_default()));
    }
    if let [Some(reads), Some(writes)] = ["reads", "writes"].map(|kind| done["stats"]["requests"][kind].as_u64()) {
        add("requests", format!("{reads} reads and {writes} writes or listings, until the last round"));
    }
    add("digest", text(&done["digest"]));
    if let Some(warning) = done["warning"].as_str() {
        add("warning", warning.to_owned());
    }
    if let Some(hint) = done["hint"].as_str() {
        add("hint", hint.to_owned());
    }
    lines.extend(done.get("validation").into_iter().flat_map(of_validation));
    lines.join("\n")
}

fn is_merged(event: &Value) -> bool {
    event.get("written_gap").is_some()
}

/// The `gap` or the `score` of the map that is written. The solver's own are from before small patches were merged.
pub fn of_map<'a>(event: &'a Value, figure: &str) -> &'a Value {
    event.get(format!("written_{figure}")).unwrap_or(&event[figure])
}

/// The commonest classes of a map.
fn of_shares(shares: &Value) -> String {
    const SHOWN_MAX: usize = 8;
    let classes = shares["classes"].as_array().map_or(&[][..], Vec::as_slice);
    let entry = |class: &Value| format!("{} {:.1}%", text(&class[0]), 100.0 * class[1].as_f64().unwrap_or(0.0));
    let mut entries: Vec<_> = classes.iter().take(SHOWN_MAX).map(entry).collect();
    entries.extend((classes.len() > SHOWN_MAX).then(|| format!("and {} more", classes.len() - SHOWN_MAX)));
    entries.extend(classes.is_empty().then(|| "no pixel has data".into()));
    entries.extend((shares["is_sampled"] == true).then(|| "going by a sample".into()));
    entries.join(", ")
}

/// How held-out annotations were labeled: in all, and for each class that occurs or was predicted.
fn of_validation(scores: &Value) -> Vec<String> {
    let share = |value: &Value| value.as_f64().map_or_else(|| "-".to_owned(), |share| format!("{share:.3}"));
    let name = |class: usize| scores["class_names"][class].as_str().map_or_else(|| format!("class {class}"), printable);
    let names = (0..scores["class_iou"].as_array().map_or(0, Vec::len)).map(name);
    let width = names.map(|name| name.chars().count()).fold(11, usize::max);
    let line = |name: &str, [count, accuracy, iou]: [String; 3]| {
        format!("  {name:<width$} {count:>13} {accuracy:>9} {iou:>6}")
    };
    let row =
        |name: &str, [count, accuracy, iou]: [&Value; 3]| line(name, [number(count), share(accuracy), share(iou)]);
    let mut lines = vec![line("held out", ["annotated", "recall", "IoU"].map(str::to_owned))];
    let classes =
        (0..scores["class_iou"].as_array().map_or(0, Vec::len)).filter(|&i| !scores["class_iou"][i].is_null());
    let by_class = |i: usize| ["class_pixels", "class_accuracy", "class_iou"].map(|key| &scores[key][i]);
    lines.extend(classes.map(|i| row(&name(i), by_class(i))));
    lines.push(row("all", ["pixels", "accuracy", "mean_iou"].map(|key| &scores[key])));
    if let Some(network) = scores.get("network") {
        lines.push(row("the network", ["pixels", "accuracy", "mean_iou"].map(|key| &network[key])));
        if ["accuracy", "mean_iou"].iter().any(|key| scores[key].as_f64() < network[key].as_f64()) {
            lines.push("  THE NETWORK ALONE DOES BETTER on these scenes; annotate more ground like theirs".into());
        }
    }
    lines
}

/// Where a job stands after a round, in a few words.
pub fn standing(event: &Value) -> String {
    match (event["objective"].as_f64(), event["disagreement"].as_f64()) {
        (Some(objective), _) => format!("objective {objective:.5}"),
        (None, Some(disagreement)) => format!("beliefs agree within {disagreement:.1e}"),
        _ if event["event"] == "merging" && !is_merged(event) => {
            format!("merging small patches in {} tiles", number(&event["tiles_left"]))
        }
        (None, None) => format!("gap {}", percent(of_map(event, "gap"))),
    }
}

/// What to tell a person of an event before the last, if anything. Rounds show in the progress bar, and a bad
/// ending as the command's error.
pub fn of_news(event: &Value) -> Option<String> {
    let name = event["event"]
        .as_str()
        .filter(|name| !["round", "merging", "publishing", "failed", "cancelled"].contains(name))?;
    let details = event.as_object()?.iter().filter(|(key, _)| *key != "event");
    let details: Vec<String> = details
        .map(|(key, value)| if key == "reason" { text(value) } else { format!("{key} {}", text(value)) })
        .collect();
    Some(if details.is_empty() { name.to_owned() } else { format!("{name}: {}", details.join(", ")) })
}

/// A gap to three significant digits.
pub fn percent(gap: &Value) -> String {
    match gap.as_f64().map(|gap| 100.0 * gap) {
        None => "unknown size".to_owned(),
        Some(0.0) => "0%".to_owned(),
        Some(percent) => format!("{percent:.*}%", (2.0 - percent.log10().floor()).max(0.0) as usize),
    }
}

pub fn number(value: &Value) -> String {
    match value.as_i64() {
        Some(whole) => format!("{}{}", if whole < 0 { "-" } else { "" }, HumanCount(whole.unsigned_abs())),
        None => value.to_string(),
    }
}

fn text(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), printable)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn summary(status: &str) -> String {
        let done = json!({
            "event": "done", "status": status, "round": 7, "bound": -9120, "score": -1_009_137, "gap": 0.000_431_2,
            "digest": "c0ffee", "worst_tile": {"top": 256, "left": 512, "gap": 0.0125}, "stats": {"seconds": 1.234},
        });
        of_ending(&done)
    }

    #[test]
    fn a_summary_names_the_worst_tile() {
        let expected = "\
converged in round 7, with a proven gap of 0.0431%
  score       -1,009,137
  bound       -9,120, which no labeling can exceed
  worst tile  gap 1.25%, at row 256 and column 512
  time        1.23 s
  digest      c0ffee";
        assert_eq!(summary("converged"), expected);
    }

    #[test]
    fn the_gap_of_a_merged_map_comes_before_the_solvers() {
        let done = json!({
            "status": "converged", "round": 7, "bound": 100, "score": 99, "gap": 0.0005, "digest": "c0ffee",
            "written_score": 40, "written_gap": 0.03, "merged_pixels": 1200, "unmerged_patches": 3,
        });
        let summary = of_ending(&done);
        assert!(
            summary.starts_with("converged in round 7, with a proven gap of 3.00% after merging\n  score       40\n")
        );
        assert!(
            summary.contains("before which the gap was 0.0500%") && summary.contains("unmerged    3 small patches")
        );
        assert_eq!(standing(&done), "gap 3.00%");
    }

    #[test]
    fn no_other_ending_looks_like_success() {
        assert!(summary("stalled").starts_with("NOT CONVERGED: stalled"));
        assert!(summary("round_limit").starts_with("NOT CONVERGED: stopped in round 7 by --max-rounds"));
    }

    #[test]
    fn any_other_event_is_told_with_its_details() {
        assert_eq!(of_news(&json!({"event": "paused", "reason": "2 are up"})).unwrap(), "paused: 2 are up");
        assert_eq!(of_news(&json!({"event": "submitted", "job": "ab12"})).unwrap(), "submitted: job ab12");
        assert_eq!(of_news(&json!({"event": "resumed"})).unwrap(), "resumed");
        assert_eq!(of_news(&json!({"event": "round", "round": 1})), None);
    }
}
