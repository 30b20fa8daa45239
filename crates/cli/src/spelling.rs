//! The engine's messages name options by their flags. Python's users know them as keywords.

use clap::Command;

/// Spells the options that a message names as keywords: `--max-rounds` becomes `max_rounds=`.
///
/// Only the options of a job are respelled, and none within backticks, which hold commands to run in a shell.
pub fn with_keywords(message: &str) -> String {
    let program = crate::interface();
    let jobs = ["label", "marginals", "learn"].into_iter().filter_map(|goal| program.find_subcommand(goal));
    let options: Vec<_> = jobs.flat_map(Command::get_arguments).collect();
    let mut parts = message.split("--");
    let mut respelled = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let flag_end = part.find(|c: char| !c.is_ascii_lowercase() && c != '-').unwrap_or(part.len());
        let (flag, rest) = part.split_at(flag_end);
        let starts_word = respelled.is_empty() || respelled.ends_with([' ', '(']);
        let is_command = respelled.matches('`').count() % 2 == 1;
        match options.iter().find(|option| option.get_long() == Some(flag)) {
            Some(_) if flag == "bands" && starts_word && !is_command => respelled += &with_list_of_bands(rest),
            Some(option) if starts_word && !is_command => respelled += &format!("{}={rest}", option.get_id()),
            _ => respelled += &format!("--{part}"),
        }
    }
    respelled.replace("= logits", "=\"logits\"").replace("= probabilities", "=\"probabilities\"")
}

/// The keyword for bands, with any list that begins the `rest` of a message as its text.
fn with_list_of_bands(rest: &str) -> String {
    let list = rest.split(' ').nth(1).unwrap_or_default().trim_end_matches([',', ';']);
    match rest.strip_prefix(' ').filter(|_| list.starts_with(|first: char| first.is_ascii_digit())) {
        Some(rest) => format!("bands=\"{list}\"{}", &rest[list.len()..]),
        None => format!("bands={rest}"),
    }
}

#[cfg(test)]
mod tests {
    use super::with_keywords;

    #[test]
    fn only_the_options_of_a_job_are_respelled() {
        assert_eq!(with_keywords("say --scores logits, or --max-rounds"), "say scores=\"logits\", or max_rounds=");
        assert_eq!(with_keywords("give --bands 3-5,7, or no --bands"), "give bands=\"3-5,7\", or no bands=");
        for kept in ["run `seamline jobs --cluster DIR`", "use rio warp --dst-crs", "/data/a--tile is missing"] {
            assert_eq!(with_keywords(kept), kept);
        }
    }
}
